// When a long list of the sources listens for a stop. One step's amplitudes may take as long as a
// step, or far less than the sum over all ranks that hears a stop. So the gaps grow with the lists
// that were made, up to the time of a short step. On many ranks both a sum and a step are longer.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/stopwatch.hpp"
#include "comm/communicator.hpp"

namespace sbx::run {

class ListPace {
 public:
  ListPace(const comm::Communicator& comm, std::int64_t lists) : comm_(&comm), lists_(lists) {}

  /// Call it after each step's list. Collective.
  [[nodiscard]] bool is_time_to_listen() {
    constexpr double kMostFews = 64;
    if (++made_ % kFew != 0) return false;
    if (made_ == kFew && lists_ > 2 * kGrowth * kFew) {
      const double step_s = std::clamp(comm_->size() / 4096.0, 0.03, 0.5);
      const double few_s = comm_->all_reduce(watch_.seconds(), MPI_MAX);
      longest_gap_ *= static_cast<std::int64_t>(std::clamp(step_s / few_s, 1.0, kMostFews));
    }
    if (made_ < next_) return false;
    next_ = made_ + std::min(made_ / kGrowth, longest_gap_);
    return true;
  }

 private:
  static constexpr std::int64_t kFew = 32;
  static constexpr std::int64_t kGrowth = 6;

  const comm::Communicator* comm_;
  std::int64_t lists_;
  base::Stopwatch watch_;
  std::int64_t made_ = 0;
  std::int64_t longest_gap_ = kFew;
  std::int64_t next_ = kFew;
};

}  // namespace sbx::run
