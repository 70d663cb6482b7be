// The test state of an audit or a verdict that has paused for a save. It waits in the store, so
// that the save has only its own copies in memory.
#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

class HeldState {
 public:
  /// `bytes` are from `State::save`, or empty.
  void hold(checkpoint::Checkpointer& checkpointer, std::vector<std::byte> bytes) {
    parked_.reset();
    if (!bytes.empty()) parked_.emplace(checkpointer.scratch_copy(bytes));
  }
  void drop() { parked_.reset(); }
  /// Gives it back to the solver.
  void release(State& state) {
    state.load(read());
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
    std::vector<std::byte> bytes(parked_ ? parked_->size() : 0);
    if (parked_) parked_->read(bytes);
    return bytes;
  }

  std::optional<checkpoint::ScratchCopy> parked_;
  bool is_saved_ = true;
};

}  // namespace sbx::run
