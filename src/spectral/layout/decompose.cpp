// The choice of a decomposition for a run, with the links as they are.
#include <algorithm>
#include <chrono>
#include <cstddef>
#include <numeric>
#include <vector>

#include "base/arithmetic.hpp"
#include "comm/machines.hpp"
#include "sbx/decomposition.hpp"

namespace sbx {
namespace {

/// For each rank. Both layouts were as quick at 200 MB/s, and slabs were quicker at 1,000.
constexpr double kFastBytesPerSecond = 300e6;
/// Small enough to be sent without a handshake.
constexpr int kMessageBytes = 48'000;
constexpr int kMessages = 5;
constexpr int kTrials = 4;

/// The slowest rank's time to send `kMessages` of `bytes` each, and to receive as many.
double shift_s(const comm::Communicator& comm, int to, int from, int bytes) {
  const std::vector<std::byte> message(bytes);
  std::vector<std::byte> received(bytes);
  std::vector<comm::Request> sends(kMessages);
  comm.barrier();
  const auto start = std::chrono::steady_clock::now();
  for (auto& send : sends) send = comm.send(message, to, 0);
  for (int i = 0; i < kMessages; ++i) comm.receive(received, from, 0).wait();
  for (auto& send : sends) send.wait();
  const std::chrono::duration<double> time = std::chrono::steady_clock::now() - start;
  return comm.all_reduce(time.count(), MPI_MAX);
}

/// Whether the links are so fast that the codec's thick blocks are not worth an extra exchange.
bool network_is_fast(const comm::Communicator& comm, std::span<const int> machines) {
  // In machine order, a shift by one machine's ranks crosses every link.
  std::vector<int> order(comm.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](int rank) { return machines[rank]; });
  const auto place = std::ranges::find(order, comm.rank()) - order.begin();
  const auto shift = std::ranges::count(machines, 0);
  const int to = order[(place + shift) % comm.size()];
  const int from = order[(place + comm.size() - shift) % comm.size()];

  // The first shift also opens the connections.
  const double latency_s = std::min(
      {shift_s(comm, to, from, 1), shift_s(comm, to, from, 1), shift_s(comm, to, from, 1)});
  const double allowed_s = latency_s + kMessages * kMessageBytes / kFastBytesPerSecond;
  for (int trial = 0; trial < kTrials; ++trial) {
    const double seconds = shift_s(comm, to, from, kMessageBytes);
    if (seconds < allowed_s) return true;
    if (seconds > 5 * allowed_s && trial > 0) break;
  }
  return false;
}

}  // namespace

Decomposition decompose(MPI_Comm comm, const Index3& grid, const Options& run,
                        const DecompositionOptions& options) {
  const base::DefaultArithmetic arithmetic;
  const comm::Communicator own(comm);
  const auto machines = comm::machine_of_each_rank(own);
  const bool exact = run.compress == Compress::off || run.compress == Compress::lossless;
  if (options.method == Method::fft) return {grid, machines, !exact, options};
  if (exact) {
    return {grid, machines, false, {Method::transposes, options.shape, options.message_bytes}};
  }
  Decomposition coded(grid, machines, true, options);
  if (run.compress == Compress::always || coded.method() == Method::edges) return coded;
  // `auto` must never be slower than raw, so on a fast network it takes raw's layout.
  const bool slow = std::ranges::max(machines) > 0 && !network_is_fast(own, machines);
  return slow ? coded : Decomposition(grid, machines, false, options);
}

}  // namespace sbx
