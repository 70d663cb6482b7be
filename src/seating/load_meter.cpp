#include "seating/load_meter.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>

namespace sbx::seating {

Cost busy_share(std::span<const Waits> ranks) {
  auto in_use = ranks[0].cores;
  std::int64_t first = 0;
  std::int64_t end = ranks[0].end;
  double work_s = 1e-9;
  double transport_s = 0;
  for (const Waits& rank : ranks) {
    first = std::max({first, rank.first, rank.end - Waits::kTicks});
    end = std::min(end, rank.end);
    work_s += rank.work_s;
    transport_s += rank.transport_s;
    in_use |= rank.cores;
  }
  const auto cores = static_cast<double>(std::max<std::size_t>(in_use.count(), 1));
  double of_cores = 0;
  std::vector<double> of_rank(ranks.size());
  for (std::int64_t tick = first; tick < end; ++tick) {
    int busy = 0;
    for (std::size_t rank = 0; rank < ranks.size(); ++rank) {
      if (ranks[rank].at[tick % Waits::kTicks]) continue;
      ++busy;
      ++of_rank[rank];
    }
    of_cores += std::min(1.0, static_cast<double>(busy) / cores);
  }
  const double busy = std::max({of_cores, std::ranges::max(of_rank), 1.0});
  // About half of the transport is for each message, and half for its bytes.
  return {busy / static_cast<double>(std::max<std::int64_t>(end - first, 1)),
          0.05 + 0.5 * transport_s / work_s};
}

LoadMeter::LoadMeter(double expected_s)
    : tick_(std::llround(4e9 * expected_s / Waits::kTicks) + 1) {
  waits_.first = waits_.end = tick_of(began_);
  cpu_set_t allowed{};
  const bool is_known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  for (std::size_t core = 0; core < waits_.cores.size(); ++core)
    waits_.cores[core] = !is_known || CPU_ISSET(core, &allowed) != 0;
}

void LoadMeter::note(base::Stage stage, Time from, Time to) {
  const bool waits = stage == base::Stage::wait || stage == base::Stage::sum_wait;
  const double seconds = std::chrono::duration<double>(to - from).count();
  waits_.work_s += waits ? 0 : seconds;
  waits_.transport_s += stage == base::Stage::transport ? seconds : 0;
  const std::int64_t end = tick_of(to);
  for (auto tick = std::max(waits_.end, end - Waits::kTicks); tick < end; ++tick)
    waits_.at[tick % Waits::kTicks] = waits;
  waits_.end = end;
}

Reading LoadMeter::read(const comm::Communicator& comm, std::span<const int> machine_of_rank,
                        std::int64_t steps) const {
  const double step_s = std::chrono::duration<double>(Time::clock::now() - began_).count() /
                        static_cast<double>(steps);
  const std::size_t machines = std::ranges::max(machine_of_rank) + 1;
  const int own = machine_of_rank[comm.rank()];
  const auto keeper =
      static_cast<int>(std::ranges::find(machine_of_rank, own) - machine_of_rank.begin());
  std::vector<Waits> ranks{waits_};
  std::vector<double> sums(2 * machines + 1);
  if (comm.rank() == keeper) {
    for (int rank = keeper + 1; rank < comm.size(); ++rank) {
      if (machine_of_rank[rank] != own) continue;
      comm.receive(std::as_writable_bytes(std::span(&ranks.emplace_back(), 1)), rank, 0).wait();
    }
    const Cost share = busy_share(ranks);
    sums[own] = share.seconds * step_s;
    sums[machines + own] = share.fixed_share;
    sums.back() = step_s / static_cast<double>(machines);
  } else {
    comm.send(std::as_bytes(std::span(ranks)), keeper, 0).wait();
  }
  comm.start_all_reduce(std::span(sums), MPI_SUM).wait();
  Reading reading{sums.back()};
  for (std::size_t m = 0; m < machines; ++m) reading.costs.push_back({sums[m], sums[machines + m]});
  return reading;
}

}  // namespace sbx::seating
