#pragma once

#include <mpi.h>

#include <cstdint>
#include <vector>

namespace bench {

/// Times a run's steps from within, since an `after_step` would cost checksums of the state.
class StepClock {
 public:
  /// From `before_steps`. A second pass books all of the first to its first step.
  void begin(std::int64_t steps_done) {
    first_step_ = steps_done;
    if (times_s_.empty()) times_s_.push_back(MPI_Wtime());
  }
  /// At the end of any step. Of those with the same `steps_done`, the last is the real one.
  void end_step(std::int64_t steps_done) {
    if (times_s_.empty()) return;
    times_s_.resize(steps_done - first_step_ + 1);
    times_s_.push_back(MPI_Wtime());
  }
  /// The time at which the steps began, and then the time at which each ended.
  [[nodiscard]] std::vector<double> times_s(std::int64_t steps_done) const {
    return {times_s_.begin(), times_s_.begin() + steps_done - first_step_ + 1};
  }

 private:
  std::int64_t first_step_ = 0;
  std::vector<double> times_s_;
};

}  // namespace bench
