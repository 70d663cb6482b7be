// Notices, with no help from the solver, that its buffers take turns behind sbx's back. A restart
// would then put the time levels in the wrong places.
#pragma once

#include <cstdint>
#include <vector>

#include "comm/communicator.hpp"
#include "run/state.hpp"

namespace sbx::run {

class SwapWatch {
 public:
  SwapWatch(const comm::Communicator& comm, State& state) : comm_(&comm), state_(&state) {}

  /// Collective. It judges before each checkpoint, and ever more seldom besides. Throws
  /// `Exit::bad_input` if an array changes only in every second or third step, or if one time
  /// level of a pair never does.
  void after_step(bool before_checkpoint);

 private:
  /// A digest of a few values of each array. Not collective.
  [[nodiscard]] std::vector<std::uint64_t> glance() const;
  void judge() const;

  const comm::Communicator* comm_;
  State* state_;
  std::vector<std::uint64_t> last_glance_;
  std::vector<std::uint64_t> changes_;  ///< A bit for each step, the latest lowest.
  std::uint64_t steps_ = 0;
};

}  // namespace sbx::run
