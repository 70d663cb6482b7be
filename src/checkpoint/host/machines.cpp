#include "checkpoint/host/machines.hpp"

#include <algorithm>
#include <chrono>
#include <future>
#include <map>

#include "base/environment.hpp"
#include "checkpoint/host/disk_thread.hpp"
#include "checkpoint/host/transport.hpp"
#include "checkpoint/store/dealing.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"

namespace sbx::checkpoint {
namespace {

struct Address {
  std::string machine;
  std::string rack;
  int member = 0;
  static auto fields(auto& s) { return std::tie(s.machine, s.rack, s.member); }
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

struct Deal {
  std::string machine;
  int keeper = 0;
  std::string store;
  static auto fields(auto& s) { return std::tie(s.machine, s.keeper, s.store); }
};

/// What `look` finds on the disk, or nothing if that fails or hangs, as the start will then say.
/// Time for which the process was paused does not count.
template <class Look, class Result = std::invoke_result_t<Look, FileSystem&>>
Result look_at_disk(double patience_s, Look look) {
  using Clock = std::chrono::steady_clock;
  const auto task = std::make_shared<std::packaged_task<Result(FileSystem&)>>(std::move(look));
  auto result = task->get_future();
  const auto is_done = [&] {
    return result.wait_for(Clock::duration()) == std::future_status::ready;
  };
  DiskThread disk;
  disk.submit([task](FileSystem& files) { (*task)(files); });
  double waited_s = 0;
  auto looked = Clock::now();
  comm::wait_until([&] {
    const auto now = Clock::now();
    const std::chrono::duration<double> gap = now - std::exchange(looked, now);
    waited_s += std::min(gap.count(), patience_s / 20);
    return is_done() || waited_s >= patience_s;
  });
  try {
    return is_done() ? result.get() : Result();
  } catch (const std::exception&) {
    return Result();
  }
}

std::vector<Deal> deals_for(const std::vector<Machine>& machines, const Environment& environment) {
  if (machines.empty() || environment.settings.shares_stores) return {};
  std::vector<std::string> own(machines.size());
  std::ranges::transform(machines, own.begin(), store_name, &Machine::name);
  const Path folder = environment.roots[Place::machine].parent_path();
  const auto dealt = look_at_disk(environment.disk_patience_s, [=](FileSystem& files) {
    return deal_stores(files, folder, own);
  });
  std::vector<Deal> deals;
  for (std::size_t m = 0; m < dealt.size(); ++m) {
    if (!dealt[m].empty()) deals.push_back({machines[m].name, machines[m].ranks.front(), dealt[m]});
  }
  return deals;
}

}  // namespace

std::vector<Machine> gather_machines(const comm::Communicator& comm) {
  const Buffer all = gather(
      comm,
      to_bytes(Address{comm::machine_name(), base::environment_text("SBX_RACK"), pulse::member()}));
  std::vector<Machine> machines;
  std::map<std::string, std::size_t> numbers;
  base::ByteReader in(all, "list of machines");
  for (int rank = 0; !in.rest().empty(); ++rank) {
    Address address;
    Serial::read(in, address);
    const auto [entry, is_new] = numbers.try_emplace(address.machine, machines.size());
    if (is_new) machines.push_back({address.machine, address.rack, {}, address.member});
    machines[entry->second].ranks.push_back(rank);
  }
  return machines;
}

Roots find_roots(const comm::Communicator& comm, const std::vector<Machine>& machines,
                 const Environment& environment) {
  Buffer bytes = to_bytes(deals_for(machines, environment));
  comm.broadcast(bytes, 0);
  const auto deals = from_bytes<std::vector<Deal>>(bytes, "list of stores");
  Roots roots = environment.roots;
  if (deals.empty()) return roots;

  Path& own = roots.paths[static_cast<std::size_t>(Place::machine)];
  const auto deal = std::ranges::find(deals, comm::machine_name(), &Deal::machine);
  const bool is_dealt = deal != deals.end() && !environment.settings.shares_stores;
  const Path dealt = is_dealt ? own.parent_path() / deal->store : Path();
  // One rank decides for its machine.
  std::vector<int> taken(deals.size());
  if (is_dealt && deal->keeper == comm.rank()) {
    taken[deal - deals.begin()] = look_at_disk(environment.disk_patience_s, [=](FileSystem& files) {
      return supersedes(files, dealt, own) ? 1 : 0;
    });
  }
  comm.start_all_reduce(std::span(taken), MPI_MAX).wait();
  if (is_dealt && taken[deal - deals.begin()] == 1) own = dealt;
  return roots;
}

}  // namespace sbx::checkpoint
