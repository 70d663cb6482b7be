// The test state of an audit or a verdict that has paused for a save. It waits in the store, so
// that the save has only its own copies in memory. Each rank's share says which nodes it has, so a
// restart goes on from it on any boxes. The format is in docs/formats/verdict.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

class HeldState {
 public:
  HeldState(const comm::Communicator& comm, State& state, checkpoint::Checkpointer& checkpointer)
      : comm_(&comm), state_(&state), checkpointer_(&checkpointer) {}

  /// Takes what the arrays hold. Unless it `is_worth_saving`, only this start can go on from it.
  void hold(bool is_worth_saving = true);
  /// During a restore, takes what `to_save` gave on one rank, if anything. The `pause` tells it
  /// from that of another checkpoint, which the restore may have tried first.
  void inherit(std::int64_t pause, std::vector<std::byte> bytes);
  /// The same for the bare values that 0.7 and earlier stored. They serve only on the same boxes.
  void inherit_bare(std::int64_t pause, std::vector<std::byte> values);
  /// Keeps only what is of that `pause`.
  void after_restore(std::int64_t pause);
  void drop() { shares_.clear(); }
  /// Collective. Gives it back to the solver. Returns false if some node's value is missing. The
  /// arrays then hold anything.
  [[nodiscard]] bool release();

  /// For a checkpoint. It is empty once the stores have had no room for it.
  [[nodiscard]] std::vector<std::byte> to_save() const;
  void save_no_more() { has_room_ = false; }
  [[nodiscard]] bool is_saved() const { return has_room_ && is_worth_saving_; }

 private:
  /// Of one array's values, as in `Part`.
  struct Nodes {
    Box box{};
    std::optional<Indices> indices{};
    bool operator==(const Nodes&) const = default;
    static auto fields(auto& s) { return std::tie(s.box, s.indices); }
  };
  /// What one rank held: an entry for each array that changes. Bare values have no `nodes`, and one
  /// copy for all arrays.
  struct Share {
    std::vector<Nodes> nodes;
    std::vector<checkpoint::ScratchCopy> copies;
  };
  struct Inherited {
    std::int64_t pause = 0;
    bool is_bare = false;
    std::vector<std::byte> bytes;
  };

  [[nodiscard]] std::vector<Nodes> own_nodes() const;
  void park(std::span<const std::byte> bytes);
  /// Collective. Fills the `values` of the changing array with this `number` from all ranks'
  /// shares. Returns whether each has come once.
  bool fetch(std::size_t number, const Nodes& own, std::span<std::byte> values,
             std::size_t value_bytes) const;

  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  std::vector<Inherited> inherited_;
  std::vector<Share> shares_;
  bool has_room_ = true;
  bool is_worth_saving_ = true;
};

}  // namespace sbx::run
