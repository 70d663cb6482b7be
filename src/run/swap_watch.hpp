// Notices, in a run with no test steps, that its buffers take turns behind sbx's back. A restart
// would then put the time levels in the wrong places.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "comm/communicator.hpp"
#include "record/state.hpp"

namespace sbx::run {

class SwapWatch {
 public:
  SwapWatch(const comm::Communicator& comm, State& state) : comm_(&comm), state_(&state) {}

  /// Collective. It judges before each checkpoint, and ever more seldom besides. Throws
  /// `Exit::bad_input` if an array changes only in every second or third step, or if one time
  /// level of a pair never does.
  void after_step(bool before_checkpoint);

 private:
  static constexpr std::uint64_t kMostSteps = 12;

  struct Sample {
    std::vector<std::uint64_t> samples;
    std::uint64_t digest = 0;
  };
  /// What one step did to one array.
  struct Change {
    std::int64_t samples = 0;
    std::int64_t ranks = 0;  ///< On which it may have changed any value.
  };
  struct Pattern {
    std::uint64_t steps = 0;  ///< A bit for each that changed the array, the latest lowest.
  };

  [[nodiscard]] Sample sample(std::size_t array) const;
  /// Collective. One for each array.
  [[nodiscard]] std::vector<Pattern> patterns() const;
  void judge();

  const comm::Communicator* comm_;
  State* state_;
  std::vector<Sample> last_samples_;
  std::vector<std::array<Change, kMostSteps>> changes_;  ///< The latest step is first.
  std::uint64_t steps_ = 0;
};

}  // namespace sbx::run
