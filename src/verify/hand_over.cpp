#include "verify/hand_over.hpp"

#include <algorithm>
#include <cstdint>
#include <deque>
#include <span>

#include "base/checksum.hpp"

namespace sbx::run {
namespace {

constexpr int kHeadTag = 9;
constexpr int kBodyTag = 10;
constexpr std::size_t kMostBytes = std::size_t{1} << 28;

struct Head {
  std::uint64_t size = 0;
  std::uint64_t checksum = 0;
  std::uint64_t inverted_size = 0;
};

template <class Byte>
void for_each_chunk(std::span<Byte> bytes, const auto& work) {
  for (std::size_t done = 0; done < bytes.size(); done += kMostBytes)
    work(bytes.subspan(done, std::min(kMostBytes, bytes.size() - done)));
}

}  // namespace

Messages hand_over(const comm::Communicator& comm, const Messages& outgoing) {
  std::vector<int> senders(comm.size());
  for (const auto& [rank, bytes] : outgoing) senders.at(rank) = 1;
  comm.start_all_reduce(std::span(senders), MPI_SUM).wait();
  std::deque<Head> heads;
  std::vector<comm::Request> sends;
  for (const auto& [rank, bytes] : outgoing) {
    heads.push_back({bytes.size(), base::checksum(bytes), ~bytes.size()});
    sends.push_back(comm.send(std::as_bytes(std::span(&heads.back(), 1)), rank, kHeadTag));
    for_each_chunk(std::span(bytes),
                   [&, to = rank](auto chunk) { sends.push_back(comm.send(chunk, to, kBodyTag)); });
  }
  const auto require = [](bool is_whole) {
    if (is_whole) return;
    throw Error(Exit::halted,
                "a test state was damaged on its way between two ranks; check the network");
  };
  Messages incoming;
  for (int i = 0; i < senders[comm.rank()]; ++i) {
    const auto [rank, head] = comm.receive_all<Head>(MPI_ANY_SOURCE, kHeadTag);
    require(head.at(0).size == ~head[0].inverted_size);
    auto& bytes = incoming[rank];
    bytes.resize(head[0].size);
    for_each_chunk(std::span(bytes),
                   [&, from = rank](auto chunk) { comm.receive(chunk, from, kBodyTag).wait(); });
    require(base::checksum(bytes) == head[0].checksum);
  }
  for (comm::Request& send : sends) send.wait();
  return incoming;
}

}  // namespace sbx::run
