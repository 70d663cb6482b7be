#include "checkpoint/host/machines.hpp"

#include <fmt/format.h>
#include <algorithm>

#include <map>
#include <mutex>
#include <set>

#include "base/environment.hpp"
#include "checkpoint/host/transport.hpp"
#include "comm/gather.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"
#include "store/reassignment.hpp"

namespace sbx::checkpoint {
namespace {

struct Address {
  std::string machine;
  std::string rack;
  int member = 0;
  static auto fields(auto& s) { return std::tie(s.machine, s.rack, s.member); }
};

struct Offer {
  std::string machine;
  int keeper = 0;
  std::string store;
  static auto fields(auto& s) { return std::tie(s.machine, s.keeper, s.store); }
};

/// What rank 0 tells the others.
struct News {
  std::int64_t machine_count = 0;
  CallTree tree;
  std::vector<Offer> offers;
  bool is_folder_slow = false;
  static auto fields(auto& s) {
    return std::tie(s.machine_count, s.tree, s.offers, s.is_folder_slow);
  }
};

/// What `look` finds in the output folder, if this rank `looks`, and whether its disk is slow. The
/// first is empty if the disk fails, as the start will then say.
template <class Look, class Result = std::invoke_result_t<Look, FileSystem&>>
std::pair<Result, bool> look_at_folder(World& world, const Environment& environment, bool looks,
                                       Look look) {
  Scheduler scheduler(world);
  Disks disks(world, scheduler, environment.roots, environment.disk_patience_s);
  Result found{};
  try {
    if (looks) {
      auto task = disks.run(kWalkOfFolder, [look](const Store& out) { return look(out.files()); });
      comm::wait_until([&] {
        scheduler.run();
        return task.done();
      });
      found = task.result();
    }
  } catch (const Error&) {
    found = {};
  }
  return {std::move(found), disks.is_slow(Place::out)};
}

// To go on without the stores of absent machines would pass over their checkpoint.
[[noreturn]] void give_up_on_folder() {
  throw Error(Exit::halted,
              "the output folder's disk did not answer in time, so its stores could not be read. "
              "Give the command again, or raise SBX_DISK_PATIENCE_S");
}

/// srun gives ranks the environment of the host that it runs on, and not their own host's.
void settle_racks(std::vector<Machine>& machines) {
  std::set<std::string> racks;
  for (const Machine& machine : machines) racks.insert(machine.rack);
  racks.erase("");
  if (racks.size() != 1 || machines.size() == 1) return;
  static std::once_flag said;
  std::call_once(said, [&] {
    fmt::print(stderr,
               "sbx: SBX_RACK names only the rack \"{}\", so no copy is sure to lie in another. "
               "Set it in each rank's own environment, such as by a script around the rank\n",
               *racks.begin());
  });
  // If the others counted as a second rack, one machine would hold a copy of every piece.
  if (std::ranges::count(machines, *racks.begin(), &Machine::rack) > 1) return;
  for (Machine& machine : machines) machine.rack.clear();
}

/// None except on rank 0.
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
  settle_racks(machines);
  return machines;
}

}  // namespace

JobMachines find_machines(const comm::Communicator& comm, World& world,
                          const Environment& environment) {
  JobMachines job{gather_machines(comm), 0, nullptr, environment.roots};
  const std::vector<Machine>& machines = job.machines;
  Path& own = job.roots.paths[static_cast<std::size_t>(Place::machine)];
  const bool is_in_folder = !environment.settings.shares_stores;
  std::vector<std::string> names(machines.size());
  std::ranges::transform(machines, names.begin(), store_name, &Machine::name);
  const auto [stores, is_slow] = look_at_folder(
      world, environment, is_in_folder && !machines.empty(),
      [=](FileSystem& files) { return reassign_stores(files, own.parent_path(), names); });
  News news{std::ssize(machines), {}, {}, is_slow};
  if (!machines.empty()) news.tree = call_tree(Placement(machines));
  for (std::size_t m = 0; m < stores.size(); ++m) {
    if (!stores[m].empty())
      news.offers.push_back({machines[m].name, machines[m].ranks.front(), stores[m]});
  }
  Buffer bytes = to_bytes(news);
  comm.broadcast(bytes, 0);
  news = from_bytes<News>(bytes, "list of stores");
  if (news.is_folder_slow) give_up_on_folder();
  job.machine_count = news.machine_count;
  job.tree = std::make_shared<CallTree>(std::move(news.tree));
  const std::vector<Offer>& offers = news.offers;
  if (offers.empty()) return job;

  // One rank decides for its machine.
  const auto offer = std::ranges::find(offers, comm::machine_name(), &Offer::machine);
  const bool has_offer = is_in_folder && offer != offers.end();
  const Path offered = has_offer ? own.parent_path() / offer->store : Path();
  const auto [takes, was_slow] =
      look_at_folder(world, environment, has_offer && offer->keeper == comm.rank(),
                     [=](FileSystem& files) { return supersedes(files, offered, own); });
  std::vector<int> taken(offers.size());
  if (takes) taken[offer - offers.begin()] = 1;
  taken.push_back(was_slow ? 1 : 0);
  comm.start_all_reduce(std::span(taken), MPI_MAX).wait();
  if (taken.back() == 1) give_up_on_folder();
  if (has_offer && taken[offer - offers.begin()] == 1) own = offered;
  return job;
}

}  // namespace sbx::checkpoint
