// Memory that some ranks of a machine share. See journal/a-machine-as-one-block.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// One of MPI's shared windows, in which each of the *mates* has a part. Dropping it waits for
/// nobody: the last mate gives its pages back, and a later window takes its place.
class Window {
 public:
  /// Collective over all of `comm`. Mates give the same ascending ranks, their own among them. It
  /// is all zeros. Nothing on every rank, if any mates share no memory or have too little of it.
  static std::optional<Window> make(const Communicator& comm, std::span<const int> mates,
                                    std::int64_t own_bytes);

  /// The mates' parts, one after another. Each starts on a page.
  [[nodiscard]] std::span<std::byte> all() const { return all_; }
  [[nodiscard]] std::span<std::byte> own() const { return own_; }

  /// Gives back the pages of this rank's part, which nobody may touch until `commit_own`.
  void release_own() const;
  /// Takes them now, since a first touch that found none left would end the process.
  [[nodiscard]] bool commit_own() const;
  /// Once all parts are committed.
  void ask_for_huge_pages() const;

  struct Mapping;

 private:
  Window() = default;

  std::shared_ptr<Mapping> mapping_;
  std::span<std::byte> all_;
  std::span<std::byte> own_;
};

}  // namespace sbx::comm
