// A sum over all ranks that is needed only some steps later. All that come between two steps travel
// in one reduction. See journal/no-step-waits-for-a-sum.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::comm {

/// A step waits for its row and its column, so two steps later every rank has joined a sum. The
/// third is for the reduction's hops.
inline constexpr std::int64_t kStepsOfSlack = 3;

/// Every call is made on all ranks alike. One that is dropped never waits.
class LateSum {
 public:
  /// Copies this rank's `shares`, and sends nothing yet. `comm` must outlive it.
  LateSum(const Communicator& comm, std::span<const double> shares);

  /// Starts one reduction for all on `comm` that have not been started.
  static void start_all(const Communicator& comm);

  /// Waits for them, and first calls `start_all` if it must.
  std::span<const double> totals();

 private:
  const Communicator* comm_;
  std::shared_ptr<JoinedSums> joined_;
  std::size_t first_ = 0;
  std::size_t size_;
};

}  // namespace sbx::comm
