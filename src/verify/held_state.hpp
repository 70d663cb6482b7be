// The test state of an audit or a verdict that has paused for a save. It waits in the store, so
// that the save has only its own copies in memory.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

class HeldState {
 public:
  void hold(checkpoint::Checkpointer& checkpointer, State& state) {
    drop();
    state.for_each([&](auto values, std::size_t /*array*/) {
      parked_.push_back(checkpointer.scratch_copy(std::as_bytes(values)));
    });
  }
  /// `bytes` are from `to_save`.
  void hold(checkpoint::Checkpointer& checkpointer, std::vector<std::byte> bytes) {
    drop();
    if (!bytes.empty()) parked_.push_back(checkpointer.scratch_copy(bytes));
  }
  void drop() { parked_.clear(); }
  /// Gives it back to the solver.
  void release(State& state) {
    if (parked_.size() == 1) {
      state.load(read());
    } else {
      std::size_t next = 0;  // The constants have none.
      state.for_each([&](auto values, std::size_t /*array*/) {
        parked_.at(next++).read(std::as_writable_bytes(values));
      });
    }
    drop();
  }

  /// For a checkpoint. It is empty once the stores have had no room for it.
  [[nodiscard]] std::vector<std::byte> to_save() const {
    return is_saved_ ? read() : std::vector<std::byte>();
  }
  void save_no_more() { is_saved_ = false; }
  [[nodiscard]] bool is_saved() const { return is_saved_; }

 private:
  [[nodiscard]] std::vector<std::byte> read() const {
    std::size_t size = 0;
    for (const auto& part : parked_) size += part.size();
    std::vector<std::byte> bytes(size);
    for (std::span rest(bytes); const auto& part : parked_) {
      part.read(rest.first(part.size()));
      rest = rest.subspan(part.size());
    }
    return bytes;
  }

  std::vector<checkpoint::ScratchCopy> parked_;  ///< One for each array, or one for all.
  bool is_saved_ = true;
};

}  // namespace sbx::run
