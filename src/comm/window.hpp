// Memory that some ranks of a machine share. See journal/a-machine-as-one-block.md and
// journal/windows-with-no-file.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// A System V segment, in which each of the *mates* has a part. It lies in no file system, so it
/// has room wherever private memory would. Dropping it waits for nobody, and the kernel frees it
/// once the last mate has dropped it or died.
class Window {
 public:
  /// Collective over all of `comm`. Mates give the same ascending ranks, their own among them. It
  /// is all zeros. Nothing on every rank, if any mates cannot share it.
  static std::optional<Window> make(const Communicator& comm, std::span<const int> mates,
                                    std::int64_t own_bytes);

  /// The mates' parts, one after another. Each starts on a page.
  [[nodiscard]] std::span<std::byte> all() const { return all_; }
  [[nodiscard]] std::span<std::byte> own() const { return own_; }

  /// Gives back the pages of this rank's part.
  void release_own() const;
  /// Takes them now, so that they lie near this rank's core. They are then zeros.
  void commit_own() const;
  /// Once all parts are committed.
  void ask_for_huge_pages() const;

 private:
  Window() = default;

  std::shared_ptr<std::byte> segment_;
  std::span<std::byte> all_;
  std::span<std::byte> own_;
};

}  // namespace sbx::comm
