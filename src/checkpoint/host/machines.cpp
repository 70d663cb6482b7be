#include "checkpoint/host/machines.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <map>

#include "base/environment.hpp"
#include "checkpoint/host/disk_thread.hpp"
#include "checkpoint/host/transport.hpp"
#include "comm/gather.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"
#include "store/dealing.hpp"
#include "store/watched_files.hpp"

namespace sbx::checkpoint {
namespace {

struct Address {
  std::string machine;
  std::string rack;
  int member = 0;
  static auto fields(auto& s) { return std::tie(s.machine, s.rack, s.member); }
};

struct Deal {
  std::string machine;
  int keeper = 0;
  std::string store;
  static auto fields(auto& s) { return std::tie(s.machine, s.keeper, s.store); }
};

/// What `look` finds on the disk, which is empty if that fails, as the start will then say. Nothing
/// if it makes no progress for `patience_s`. Time for which the process was paused does not count.
template <class Look, class Result = std::invoke_result_t<Look, FileSystem&>>
std::optional<Result> look_at_disk(double patience_s, Look look) {
  using Clock = std::chrono::steady_clock;
  const auto has_moved = std::make_shared<std::atomic<bool>>();
  const auto task = std::make_shared<std::packaged_task<Result(FileSystem&)>>(std::move(look));
  auto result = task->get_future();
  const auto is_done = [&] {
    return result.wait_for(Clock::duration()) == std::future_status::ready;
  };
  DiskThread disk;
  disk.submit([task, has_moved](FileSystem& files) {
    WatchedFiles watched(files, *has_moved);
    (*task)(watched);
  });
  double waited_s = 0;
  auto looked = Clock::now();
  comm::wait_until([&] {
    const auto now = Clock::now();
    const std::chrono::duration<double> gap = now - std::exchange(looked, now);
    waited_s += std::min(gap.count(), patience_s / 20);
    if (has_moved->exchange(false)) {
      waited_s = 0;
      pulse::working();
    }
    return is_done() || waited_s >= patience_s;
  });
  if (!is_done()) return std::nullopt;
  try {
    return result.get();
  } catch (const std::exception&) {
    return Result();
  }
}

/// To go on without the stores of absent machines would pass over their checkpoint.
void require_answers(const comm::Communicator& comm, bool has_answered) {
  if (comm.all_reduce(has_answered ? 1 : 0, MPI_MIN) == 1) return;
  throw Error(Exit::halted,
              "the output folder's disk did not answer in time, so its stores could not be read. "
              "Give the command again, or raise SBX_DISK_PATIENCE_S");
}

std::optional<std::vector<Deal>> deals_for(const std::vector<Machine>& machines,
                                           const Environment& environment) {
  if (machines.empty() || environment.settings.shares_stores) return std::vector<Deal>();
  std::vector<std::string> own(machines.size());
  std::ranges::transform(machines, own.begin(), store_name, &Machine::name);
  const Path folder = environment.roots[Place::machine].parent_path();
  const auto dealt = look_at_disk(environment.disk_patience_s, [=](FileSystem& files) {
    return deal_stores(files, folder, own);
  });
  if (!dealt) return std::nullopt;
  std::vector<Deal> deals;
  for (std::size_t m = 0; m < dealt->size(); ++m) {
    if (!(*dealt)[m].empty())
      deals.push_back({machines[m].name, machines[m].ranks.front(), (*dealt)[m]});
  }
  return deals;
}

}  // namespace

std::vector<Machine> gather_machines(const comm::Communicator& comm) {
  const Buffer own =
      to_bytes(Address{comm::machine_name(), base::environment_text("SBX_RACK"), pulse::member()});
  std::vector<Machine> machines;
  std::map<std::string, std::size_t> numbers;
  int rank = 0;
  comm::gather(comm, own, 0, Transport::kTag + 1, [&](std::span<const std::byte> bytes) {
    const auto address = from_bytes<Address>(bytes, "list of machines");
    const auto [entry, is_new] = numbers.try_emplace(address.machine, machines.size());
    if (is_new) machines.push_back({address.machine, address.rack, {}, address.member});
    machines[entry->second].ranks.push_back(rank++);
  });
  return machines;
}

Roots find_roots(const comm::Communicator& comm, const std::vector<Machine>& machines,
                 const Environment& environment) {
  const auto found = deals_for(machines, environment);
  require_answers(comm, found.has_value());
  Buffer bytes = to_bytes(found.value());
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
  std::optional<bool> takes = false;
  if (is_dealt && deal->keeper == comm.rank()) {
    takes = look_at_disk(environment.disk_patience_s,
                         [=](FileSystem& files) { return supersedes(files, dealt, own); });
    taken[deal - deals.begin()] = takes.value_or(false) ? 1 : 0;
  }
  require_answers(comm, takes.has_value());
  comm.start_all_reduce(std::span(taken), MPI_MAX).wait();
  if (is_dealt && taken[deal - deals.begin()] == 1) own = dealt;
  return roots;
}

}  // namespace sbx::checkpoint
