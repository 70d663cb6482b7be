// Where a run with no test steps keeps its followed arrays. sbx restores them before the program
// knows its step, so a place that depends on the step's number is the wrong one. Only an earlier
// start can show that, and so the checkpoints carry what it saw. See
// journal/bugs/ring-indexed-by-step.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "comm/communicator.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// docs/formats/checkpoint.md has the bytes.
struct StoredRings {
  /// For each array that goes round a ring: where it is after `n` steps, at `n` modulo the ring's
  /// size, in bytes from where it began. Empty for any other.
  std::vector<std::vector<std::uint64_t>> rings;
  std::uint64_t spared_initial_arrays = 0;  ///< See run/for_bindings.hpp.

  static auto fields(auto& s) { return std::tie(s.rings, s.spared_initial_arrays); }
};

class RingBuffers {
 public:
  RingBuffers(const comm::Communicator& comm, State& state) : comm_(&comm), state_(&state) {}

  /// Collective. It is only loaded, unless a run with no test steps follows an array.
  [[nodiscard]] Bytes item(bool is_untested);
  /// After the restore of such a run.
  void begin(std::int64_t steps_done);

  /// Both are collective, and throw `Exit::bad_input` if an array is where the step's number would
  /// put it, and not where the steps since the restore would.
  void after_step(std::int64_t steps_done);
  void before_finish();

  [[nodiscard]] std::uint64_t& spared_initial_arrays() { return stored_.spared_initial_arrays; }

 private:
  struct Track {
    std::vector<std::uint64_t> addresses;  ///< Since the restore, until they come round.
    std::uint64_t restored_digest = 0;
    std::shared_ptr<void> holder;  ///< Lest a new array get the first address.
    bool is_closed = false;
    bool is_broken = false;
  };

  [[nodiscard]] std::uint64_t address_of(std::size_t array) const;
  void note_moved_values(std::span<const std::uint64_t> digests);
  void require_turns_by_steps(bool is_last_chance) const;
  void follow(std::size_t array);
  void lose_track() { tracks_.clear(); }

  const comm::Communicator* comm_;
  State* state_;
  StoredRings stored_;
  bool is_saved_ = false;
  std::vector<Track> tracks_;
  std::int64_t first_step_ = 0;
  std::int64_t steps_ = 0;  ///< Since the restore.
  bool has_moved_values_ = false;
};

}  // namespace sbx::run
