#include "exchange/coding/memory.hpp"

#include <algorithm>
#include <cmath>

namespace sbx::exchange {
namespace {

/// More history than this for each value saves no bits.
constexpr double kMostUsefulRate = 16;
constexpr double kLeastPairRate = 2;

double common_rate(const comm::Communicator& comm, double bytes, double values) {
  const double mine = values > 0 ? bytes / values : kMostUsefulRate;
  return comm.all_reduce(std::clamp(mine, 0.0, kMostUsefulRate), MPI_MIN);
}

}  // namespace

MemoryRates share_memory(const comm::Communicator& comm, double allowance_bytes, Demand demand) {
  const double far = common_rate(comm, allowance_bytes, demand.far);
  return {far, common_rate(comm, allowance_bytes - far * demand.far, demand.near)};
}

double rate_for_pair(double rate, std::int64_t place) {
  const double share = 2 * rate / kLeastPairRate;
  if (share >= 1) return 2 * rate;
  const auto paid_before = [share](std::int64_t n) {
    return std::floor(static_cast<double>(n) * share);
  };
  return paid_before(place + 1) > paid_before(place) ? kLeastPairRate : 0;
}

}  // namespace sbx::exchange
