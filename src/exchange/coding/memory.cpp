#include "exchange/coding/memory.hpp"

#include <algorithm>

namespace sbx::exchange {
namespace {

/// More history than this for each value saves no bits.
constexpr double kMostUsefulRate = 16;

double common_rate(const comm::Communicator& comm, double bytes, double values) {
  const double mine = values > 0 ? bytes / values : kMostUsefulRate;
  return comm.all_reduce(std::clamp(mine, 0.0, kMostUsefulRate), MPI_MIN);
}

}  // namespace

MemoryRates share_memory(const comm::Communicator& comm, double allowance_bytes, Demand demand) {
  const double far = common_rate(comm, allowance_bytes, demand.far);
  return {far, common_rate(comm, allowance_bytes - far * demand.far, demand.near),
          comm.all_reduce(allowance_bytes, MPI_MIN)};
}

}  // namespace sbx::exchange
