#include "health/benchmark.hpp"

#include <algorithm>

#include "base/stopwatch.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"

namespace sbx::run::health {
namespace {

/// Two periods of a control group's quota.
constexpr double kSpin_s = 0.2;
constexpr double kStream_s = 0.1;
/// Enough that one of them meets a loss rate of a few percent, which a stream would ride out.
constexpr int kPings = 64;
/// A ping that takes longer was lost and sent again, and not just late for a busy processor.
constexpr double kLostPing_s = 0.1;
constexpr std::size_t kFirstBurstBytes = 32 << 10;
constexpr std::size_t kLastBurstBytes = 64 << 20;
constexpr std::size_t kMessageBytes = 512 << 10;

/// Rounds a second of a chain of dependent multiplications. That follows the clock and this rank's
/// share of a core, and differs little between healthy processors.
double spin() {
  const base::Stopwatch watch;
  volatile std::uint64_t result = 1;
  double rounds = 0;
  for (; watch.seconds() < kSpin_s; ++rounds) {
    std::uint64_t value = result;
    for (int i = 0; i < 10'000; ++i) value = value * value + 1;
    result = value;
  }
  return rounds / watch.seconds();
}

struct Link {
  double bytes_per_s = 0;
  double round_trip_s = 0;
};

/// Sends ever longer bursts, so that a link of any speed takes about the same time.
Link stream_to(const comm::Communicator& comm, int peer) {
  const std::vector<std::byte> zeros(kMessageBytes);
  const auto burst = [&](std::size_t bytes) {
    const base::Stopwatch watch;
    std::vector<comm::Request> sends;
    for (std::size_t sent = 0; sent < bytes; sent += kMessageBytes) {
      sends.push_back(comm.send(std::span(zeros).first(std::min(bytes, kMessageBytes)), peer, 0));
    }
    // The peer takes one message at a time, so this one is done when all have arrived.
    comm.send_synchronous(std::span(zeros).first(1), peer, 0).wait();
    for (comm::Request& send : sends) send.wait();
    return watch.seconds();
  };
  burst(0);  // It may have to connect.
  double seconds = 0;
  double round_trip_s = HUGE_VAL;
  const base::Stopwatch watch;
  for (int ping = 0; ping == 0 || (ping < kPings && watch.seconds() < kLostPing_s); ++ping) {
    const double took_s = burst(0);
    if (took_s > kLostPing_s) seconds = took_s;
    round_trip_s = std::min(round_trip_s, took_s);
  }
  double bytes = 0;
  for (std::size_t next = kFirstBurstBytes;
       bytes == 0 || (seconds < kStream_s && next <= kLastBurstBytes); next *= 2) {
    seconds += burst(next);
    bytes += static_cast<double>(next);
  }
  comm.send_synchronous({}, peer, 0).wait();
  return {bytes / seconds, round_trip_s};
}

/// Streams to one rank while taking another's stream, which ends with an empty message.
Link stream_between(const comm::Communicator& comm, int from, int to) {
  std::vector<std::byte> buffer(kMessageBytes);
  comm::Request receive = comm.receive(buffer, from, 0);
  bool ended = false;
  const comm::Hook sink([&] {
    if (ended || !receive.test()) return false;
    ended = receive.received_bytes() == 0;
    if (!ended) receive = comm.receive(buffer, from, 0);
    return true;
  });
  const Link link = stream_to(comm, to);
  comm::wait_until([&] { return ended; });
  return link;
}

}  // namespace

Benchmark::Benchmark(const comm::Communicator& comm)
    : comm_(comm::Communicator::borrow(comm.get())) {
  const std::vector<int> machine_of = comm::machine_of_each_rank(comm_);
  for (int rank = 0; rank < comm_.size(); ++rank) {
    if (machine_of[rank] == machines()) first_ranks_.push_back(rank);
    rank_counts_.resize(first_ranks_.size());
    ++rank_counts_[machine_of[rank]];
  }
  own_ = machine_of[comm_.rank()];
}

std::vector<Speeds> Benchmark::run() {
  comm_.barrier();
  const std::vector<double> spins = sum_by_machine(spin());
  const int count = machines();
  std::vector<Speeds> speeds(count);
  for (int m = 0; m < count; ++m) speeds[m] = {rank_counts_[m], spins[m] / rank_counts_[m], 0};
  if (count < 3) return speeds;  // Two machines have one link.

  // A slow link is slow with both partners. They change, so two sick ones cannot frame a third.
  const int shift = 1 + runs_++ % std::min(3, (count - 1) / 2);
  const auto [up, up_s] = ring(shift);
  const auto [down, down_s] = ring(count - shift);
  for (int m = 0; m < count; ++m) {
    const double out = std::max(up[m], down[m]);
    const double in = std::max(up[(m + count - shift) % count], down[(m + shift) % count]);
    speeds[m].link_bytes_per_s = std::min(out, in);
    speeds[m].round_trip_s = std::min(up_s[m], down_s[m]);
  }
  return speeds;
}

std::array<std::vector<double>, 2> Benchmark::ring(int shift) const {
  const auto partner = [this](int offset) { return first_ranks_[(own_ + offset) % machines()]; };
  const bool takes_part = comm_.rank() == first_ranks_[own_];
  const Link own =
      takes_part ? stream_between(comm_, partner(machines() - shift), partner(shift)) : Link{};
  return {sum_by_machine(own.bytes_per_s), sum_by_machine(own.round_trip_s)};
}

std::vector<double> Benchmark::sum_by_machine(double value) const {
  std::vector<double> sums(machines());
  sums[own_] = value;
  comm_.start_all_reduce(std::span(sums), MPI_SUM).wait();
  return sums;
}

std::string Benchmark::name_of(int machine) const {
  return comm_.broadcast(comm::machine_name(), first_ranks_[machine]);
}

}  // namespace sbx::run::health
