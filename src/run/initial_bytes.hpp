// Takes the client's `Bytes` back to step 0. A `load` may add to what is there, as for an image
// that is summed over the ranks, so sbx must look whether they did go back.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "record/client_data.hpp"

namespace sbx::run {

class InitialBytes {
 public:
  /// Before the restore. The `items` must outlive this.
  InitialBytes(std::span<const ClientData> items, checkpoint::Checkpointer& checkpointer);

  /// Loads them as they were. Not collective.
  void put_back();
  void put_images_back() const;
  /// All but those.
  void put_bytes_back() const;
  /// Before a first pass takes its first step, since the client may have added to them by then.
  void note_first_step();
  /// Before a later pass does, since the client may have put them back itself. Returns the name of
  /// one that still holds what the last pass left, if any does on this rank.
  [[nodiscard]] std::string left_over();

 private:
  struct Entry {
    const ClientData* item;
    checkpoint::ScratchCopy initial;
    std::uint64_t digest;
    std::optional<std::uint64_t> digest_at_first_step{};
    bool is_back = true;
  };

  static void put_back(const Entry& entry);

  std::vector<Entry> entries_;
};

}  // namespace sbx::run
