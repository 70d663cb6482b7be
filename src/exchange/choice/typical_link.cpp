#include "exchange/choice/typical_link.hpp"

#include <algorithm>
#include <array>

#include "base/stopwatch.hpp"
#include "exchange/transport/parcel.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange {
namespace {

/// The messages of a stream grow until its middle half takes `kLongEnoughS`.
constexpr std::array kMessages{16, 64, 256};
constexpr double kLongEnoughS = 30e-3;
/// On a slower link every job compresses as hard as it can.
constexpr double kSlowSPerByte = 1e-8;

/// Returns the time in which the middle half of the messages came. The first ones may wait for a
/// connection or pass in a shaped link's burst, and the last ones may wait for TCP's timeout.
double stream(const comm::Communicator& comm, int messages, int previous, int next) {
  const std::vector<std::byte> zeros(kParcelBytes);
  std::vector<std::byte> sink(kParcelBytes);
  std::vector<comm::Request> sends(messages);
  for (comm::Request& send : sends) send = comm.send(zeros, next, kRehearsalTag);
  const auto receive = [&](int count) {
    const base::Stopwatch watch;
    for (; count > 0; --count) comm.receive(sink, previous, kRehearsalTag).wait();
    return watch.seconds();
  };
  receive(messages / 4);
  const double seconds = receive(messages / 2);
  receive(messages / 4);
  for (comm::Request& send : sends) send.wait();
  return seconds;
}

}  // namespace

std::vector<int> first_ranks(std::span<const int> machines) {
  std::vector<int> firsts;
  for (int rank = 0; rank < std::ssize(machines); ++rank) {
    if (machines[rank] == std::ssize(firsts)) firsts.push_back(rank);
  }
  return firsts;
}

std::optional<LinkTiming> time_typical_link(const comm::Communicator& comm,
                                            std::span<const int> machines) {
  const base::Stopwatch watch;
  const std::vector<int> firsts = first_ranks(machines);
  const std::size_t count = firsts.size();
  const std::size_t own = machines[comm.rank()];
  const double ranks_a_machine = comm.size() / static_cast<double>(count);
  comm.barrier();
  for (const int messages : kMessages) {
    std::vector<double> seconds(count + 1);  // Each machine's, and then the cost so far.
    if (firsts[own] == comm.rank()) {
      seconds[own] =
          stream(comm, messages, firsts[(own + count - 1) % count], firsts[(own + 1) % count]);
    }
    seconds.back() = watch.seconds();
    comm.start_all_reduce(std::span(seconds), MPI_MAX).wait();
    const auto median = seconds.begin() + std::ssize(firsts) / 2;
    std::nth_element(seconds.begin(), median, seconds.end() - 1);
    if (*median < kLongEnoughS) continue;
    const double s_per_byte = ranks_a_machine * *median / (0.5 * messages * kParcelBytes);
    if (s_per_byte >= kSlowSPerByte) return LinkTiming{s_per_byte, seconds.back()};
    break;
  }
  return std::nullopt;
}

}  // namespace sbx::exchange
