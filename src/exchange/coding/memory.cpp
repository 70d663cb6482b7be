#include "exchange/coding/memory.hpp"

#include <algorithm>

namespace sbx::exchange {
namespace {

/// More history than this for each value saves no bits.
constexpr double kMostUsefulRate = 16;

struct Share {
  double bytes = 0;
  Demand demand;
};

template <class Rate>
double least_of(std::span<const Share> shares, const Rate& rate) {
  return std::clamp(rate(std::ranges::min(shares, {}, rate)), 0.0, kMostUsefulRate);
}

double rate_of(double bytes, double values) { return values > 0 ? bytes / values : HUGE_VAL; }

}  // namespace

MemoryRates share_memory(const comm::Communicator& comm, double allowance_bytes, Demand demand,
                         std::span<const int> pools) {
  const auto of_ranks = comm.all_gather(Share{allowance_bytes, demand});
  std::vector<Share> pooled(of_ranks.size());
  for (std::size_t rank = 0; rank < of_ranks.size(); ++rank) {
    Share& pool = pooled[pools.empty() ? rank : pools[rank]];
    pool.bytes += of_ranks[rank].bytes;
    pool.demand.far += of_ranks[rank].demand.far;
    pool.demand.near += of_ranks[rank].demand.near;
  }
  const double far =
      least_of(pooled, [](const Share& one) { return rate_of(one.bytes, one.demand.far); });
  const double near = least_of(pooled, [far](const Share& one) {
    return rate_of(one.bytes - far * one.demand.far, one.demand.near);
  });
  return {far, near, std::ranges::min(of_ranks, {}, &Share::bytes).bytes};
}

}  // namespace sbx::exchange
