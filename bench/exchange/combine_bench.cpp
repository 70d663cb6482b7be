// Asks whether a machine's small blocks should be combined: times an all-to-all with one message
// for each pair of ranks, and with one for each pair of machines. Every machine has RANKS ranks.
// usage: combine_bench RANKS BLOCK_BYTES...
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "comm/wait.hpp"

namespace {

using sbx::comm::Communicator;

/// Sends `bytes` to each rank of `to`, and receives as many from each of `from`.
void swap(const Communicator& comm, const std::vector<int>& to, const std::vector<int>& from,
          std::size_t bytes) {
  const std::vector<std::byte> out(bytes);
  std::vector<std::byte> in(bytes * from.size());
  std::vector<sbx::comm::Request> requests;
  requests.reserve(to.size() + from.size());
  for (std::size_t i = 0; i < from.size(); ++i) {
    requests.push_back(comm.receive(std::span(in).subspan(i * bytes, bytes), from[i], 0));
  }
  for (const int peer : to) requests.push_back(comm.send(out, peer, 0));
  for (auto& request : requests) request.wait();
}

double median_ms(const Communicator& comm, const std::function<void()>& exchange) {
  std::vector<double> times;
  comm.barrier();
  for (int i = 0; i < 31; ++i) {
    const double start = MPI_Wtime();
    exchange();
    times.push_back(1e3 * (MPI_Wtime() - start));
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

void compare(const Communicator& comm, int ranks, std::size_t bytes) {
  const int size = comm.size();
  const int seat = comm.rank() % ranks;
  std::vector<int> everyone;
  std::vector<int> neighbours;
  std::vector<int> ahead;
  std::vector<int> behind;
  for (int shift = 1; shift < size; ++shift) everyone.push_back((comm.rank() + shift) % size);
  for (int shift = 1; shift < ranks; ++shift) {
    neighbours.push_back(comm.rank() - seat + (seat + shift) % ranks);
  }
  // The ranks of a machine share the other machines out among themselves.
  for (int distance = 1 + seat; distance < size / ranks; distance += ranks) {
    ahead.push_back((comm.rank() + distance * ranks) % size);
    behind.push_back((comm.rank() + size - distance * ranks) % size);
  }
  const double direct = median_ms(comm, [&] { swap(comm, everyone, everyone, bytes); });
  const double combined = median_ms(comm, [&] {
    swap(comm, neighbours, neighbours, bytes * size / ranks);
    swap(comm, ahead, behind, bytes * ranks * ranks);
    swap(comm, neighbours, neighbours, bytes * size / ranks);
  });
  if (comm.rank() == 0) {
    fmt::print("{} bytes: direct {:.2f} ms, combined {:.2f} ms\n", bytes, direct, combined);
  }
}

}  // namespace

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  {
    const Communicator comm(MPI_COMM_WORLD);
    for (int i = 2; i < argc; ++i) compare(comm, std::stoi(argv[1]), std::stoull(argv[i]));
  }
  MPI_Finalize();
}
