#include "checkpoint/host/machines.hpp"

#include <map>

#include "base/environment.hpp"
#include "checkpoint/host/transport.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"

namespace sbx::checkpoint {
namespace {

struct Address {
  std::string machine;
  std::string rack;
  static auto fields(auto& s) { return std::tie(s.machine, s.rack); }
};

/// Every rank's bytes, one after the other, on rank 0. It goes up a binomial tree, because Open
/// MPI's nonblocking gather would connect rank 0 to every rank.
Buffer gather(const comm::Communicator& comm, Buffer bytes) {
  constexpr int kTag = Transport::kTag + 1;
  for (int span = 1; span < comm.size(); span *= 2) {
    if ((comm.rank() & span) != 0) {
      comm.send(bytes, comm.rank() - span, kTag).wait();
      return {};
    }
    const int child = comm.rank() + span;
    if (child >= comm.size()) continue;
    std::optional<comm::Envelope> message;
    comm::wait_until([&] { return (message = comm.probe(child, kTag)).has_value(); });
    const std::int64_t count = message.value().bytes;
    bytes.resize(bytes.size() + count);
    comm.receive(std::span(bytes).last(count), child, kTag).wait();
  }
  return bytes;
}

}  // namespace

std::vector<Machine> gather_machines(const comm::Communicator& comm) {
  const Buffer all =
      gather(comm, to_bytes(Address{comm::machine_name(), base::environment_text("SBX_RACK")}));
  std::vector<Machine> machines;
  std::map<std::string, std::size_t> numbers;
  base::ByteReader in(all, "list of machines");
  for (int rank = 0; !in.rest().empty(); ++rank) {
    Address address;
    Serial::read(in, address);
    const auto [entry, is_new] = numbers.try_emplace(address.machine, machines.size());
    if (is_new) machines.push_back({address.machine, address.rack, {}});
    machines[entry->second].ranks.push_back(rank);
  }
  return machines;
}

}  // namespace sbx::checkpoint
