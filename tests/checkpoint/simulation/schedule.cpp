#include "schedule.hpp"

#include <algorithm>
#include <numeric>

namespace sbx::checkpoint::simulation {
namespace {

bool has_failed_with(const Job& job, const char* words) {
  return job.failure().find(words) != std::string::npos;
}

}  // namespace

Schedule::Schedule(std::uint64_t seed, int machines, int spares, Bug bug)
    : site_(seed, machines + spares, bug), judge_(site_) {
  plan.machines.resize(machines);
  std::iota(plan.machines.begin(), plan.machines.end(), 0);
  plan.ranks = machines;
  plan.settings = {.fingerprint = "toy", .has_out = true, .deadline_s = 20, .holder_wait_s = 1};
}

Job& Schedule::launch() {
  Job& job = jobs_.emplace_back(site_, plan, judge_);
  judge_.launched(job);
  return job;
}

void Schedule::await(Job& job) {
  site_.run_until([&] { return job.over(); });
  if (!job.over()) throw Violation{"a job hangs"};
}

Job& Schedule::run() {
  Job& job = launch();
  await(job);
  return job;
}

void Schedule::at_call(Job& job, int number, std::function<void(int)> fault) {
  job.before_call = [number, fault = std::move(fault)](int machine, Disk::Call) mutable {
    if (number-- == 0) fault(machine);
  };
}

void Schedule::crash(Crash kind, int machine) {
  site_.note(fmt::format("crash of kind {} at {}", static_cast<int>(kind), machine));
  for (Job& job : jobs_) job.kill();
  if (kind == Crash::power_of_one) site_.machines[machine].disk.lose_power(site_.random);
  if (kind != Crash::power_of_all) return;
  for (Volume& volume : site_.machines) volume.disk.lose_power(site_.random);
  site_.shared.disk.lose_power(site_.random);
}

void Schedule::wipe(int machine) {
  site_.machines[machine].disk.wipe();
  judge_.harmed(machine);
}

/// Machines with no trace of the run cannot know that it exists, so no rule can stop them.
bool Schedule::remembers_the_run(const std::vector<int>& machines) const {
  const auto has_roster = [&](int machine) {
    return std::ranges::count(site_.machines[machine].disk.file_names(), kRosterName) > 0;
  };
  return data_losses_ <= 1 && std::ranges::count_if(machines, has_roster) > data_losses_;
}

/// Mostly the machines of last time, or those with one replaced. Sometimes any that ran before,
/// which may be the other half of a split.
void Schedule::choose_machines() {
  plan.settings.vote = 0;
  plan.ranks = static_cast<int>(plan.machines.size());
  if (judge_.machines().empty()) return;
  auto& machines = plan.machines = judge_.machines();
  const auto add_one = [&] {
    const int other = site_.below(site_.machines.size());
    if (std::ranges::count(machines, other) == 0) machines.push_back(other);
  };
  const auto drop_one = [&] {
    if (machines.size() > 2) machines.erase(machines.begin() + site_.below(machines.size()));
  };
  const bool wild = site_.chance(0.3);
  if (wild) machines = judge_.history()[site_.below(judge_.history().size())];
  for (int changes = site_.below(wild ? 6 : 2); changes > 0; --changes) drop_one();
  if (wild && !remembers_the_run(machines)) machines = judge_.machines();
  for (int changes = site_.below(wild ? 6 : 2); changes > 0; --changes) add_one();
  plan.ranks = static_cast<int>(machines.size()) + site_.below(2 * machines.size());
  // A launcher has its own majority, and has stopped the old ranks.
  if (!wild && site_.chance(0.3)) {
    crash(Crash::kill, 0);
    plan.settings.vote = ++votes_;
  }
}

void Schedule::harm_disks() {
  while (site_.chance(0.3)) {
    const int machine = site_.below(site_.machines.size());
    Volume& volume = site_.machines[machine];
    const int harm = site_.below(5);
    site_.note(fmt::format("harm of kind {} to {}", harm, machine));
    judge_.harmed(machine);
    if (harm <= 1) crash(Crash::kill, machine);
    if (harm <= 1) ++data_losses_;
    if (harm == 0) wipe(machine);
    if (harm == 1) volume.disk.corrupt(site_.random);
    has_rotted_ |= harm == 1;
    if (harm == 2) volume.full = true;
    if (harm == 2 && volume.disk.file_names().empty()) filled_when_new_.insert(machine);
    if (harm <= 1) lost_data_.insert(machine);
    if (harm == 3) volume.failure_rate = site_.uniform(0, 0.1);
    if (harm == 4) volume.hung_until_s = site_.now_s() + site_.uniform(0, 15);
  }
  for (int machine = 0; slow_rate > 0 && machine < std::ssize(site_.machines); ++machine) {
    if (!site_.chance(slow_rate)) continue;
    site_.note(fmt::format("the disk of {} turns slow", machine));
    site_.machines[machine].delay_s = site_.uniform(0.2, 3);
    judge_.harmed(machine);
  }
  if (site_.chance(0.05)) {
    site_.shared.failure_rate = 0.03;
    judge_.shared_harmed();
  }
}

void Schedule::harm_network() {
  site_.loss_rate = site_.chance(0.15) ? 0.005 : 0;
  site_.late_rate = site_.chance(0.15) ? 0.01 : 0;
  site_.repeat_rate = site_.chance(0.3) ? 0.1 : 0;
  if (site_.chance(0.05)) site_.cut = site_.below(site_.machines.size());
}

void Schedule::heal() {
  site_.loss_rate = site_.late_rate = site_.repeat_rate = site_.shared.failure_rate = 0;
  site_.cut = 0;
  for (Volume& volume : site_.machines) {
    volume.failure_rate = volume.delay_s = 0;
    volume.full = false;
  }
}

/// Returns at the job's end, or earlier, so that the next starts beside it.
void Schedule::run_faulty_job() {
  heal();
  choose_machines();
  if (site_.chance(0.5)) harm_disks();
  if (site_.chance(0.5)) harm_network();
  plan.saves = 1 + site_.below(6);
  if (changes_copies)
    plan.settings.copies = 1 + site_.below(std::min<std::size_t>(plan.machines.size(), 3));
  Job& job = launch();
  const int call = site_.below(site_.chance(0.5) ? 60 * plan.ranks : 200 * plan.ranks);
  const int fault = site_.below(10);
  if (fault < 3) {
    at_call(job, call, [this, fault](int machine) { crash(Crash(fault), machine); });
  } else if (fault < 5) {
    // It wakes between a check and a write, after it has been replaced.
    at_call(job, call, [this, &job](int /*machine*/) {
      job.note("is paused");
      job.pause();
      if (jobs_.size() < 12) run_faulty_job();
      job.resume();
    });
  }
  site_.run_for(site_.uniform(0, 3));
  if (site_.chance(0.5)) harm_disks();
  if (site_.chance(0.5)) harm_network();
  if (fault < 7) site_.run_until([&] { return job.over(); });
}

/// The operator starts the job on both parts of a split.
void Schedule::run_split() {
  std::array<std::vector<int>, 2> parts;
  std::size_t turn = 0;
  for (const int machine : judge_.machines()) {
    turn += site_.chance(0.5) ? 1 : 0;
    parts[turn % 2].push_back(machine);
  }
  plan.settings.vote = 0;
  for (const auto& part : parts) {
    if (part.size() < 2 || !remembers_the_run(part)) continue;
    plan.machines = part;
    plan.settings.copies = std::min(plan.settings.copies, 2);
    plan.ranks = static_cast<int>(part.size());
    launch();
    site_.run_for(site_.uniform(0, 0.5));
  }
}

void Schedule::run_last_job() {
  for (Job& job : jobs_) await(job);
  crash(Crash::kill, 0);
  heal();
  site_.run_for(20);
  plan.machines.resize(site_.machines.size());
  std::iota(plan.machines.begin(), plan.machines.end(), 0);
  plan.ranks = static_cast<int>(plan.machines.size());
  plan.settings.vote = 0;
  plan.saves = 2;
  plan.keep_rate = plan.stall_rate = 0;
  judge_.owe_furthest(plan.machines);
  // Two wiped disks may leave too few that remember the run, and the operator must then vouch.
  // A disk that has been full from its first start looks the same as a wiped one.
  const auto blank = std::ranges::count_if(filled_when_new_, [&](int machine) {
    return !lost_data_.contains(machine) && site_.machines[machine].disk.file_names().empty();
  });
  const bool may_have_forgotten = data_losses_ > 0 && data_losses_ + blank >= 2;
  if (const Job& first = run(); may_have_forgotten && has_failed_with(first, "SBX_FORCE_START")) {
    if (first.changes() > 0) throw Violation{"a start with no majority changed a store"};
    plan.settings.forced = true;
    run();
  }
  const Job& job = jobs_.back();
  if (has_failed_with(job, "was saved, but")) {
    // Only reading every piece shows damage, and that needs the claim.
    if (job.changes() > 0 && !has_rotted_) throw Violation{"a refused start changed a store"};
    return;
  }
  if (!job.finished()) throw Violation{"with no fault left, a job fails: " + job.failure()};

  const Manifest& newest = job.newest().value();
  for (const Volume& machine : site_.machines) {
    for (const std::string& name : machine.disk.file_names()) {
      const auto set = parse_set_prefix(name);
      if (!set || set == newest.parent || std::ranges::count(newest.sets, set, &PieceSet::id) > 0)
        continue;
      if (const auto& anchor = job.anchor();
          anchor && std::ranges::count(anchor->sets, set, &PieceSet::id) > 0)
        continue;
      throw Violation{name + " was never deleted"};
    }
  }
}

void Schedule::run_random() {
  plan.shared_out = site_.chance(0.3);
  plan.settings.has_archive = site_.chance(0.25);
  plan.keep_rate = site_.chance(0.3) ? 0.3 : 0;
  plan.padding_bytes = site_.chance(0.005) ? kSegmentBytes + 100 : 0;
  for (int jobs = 2 + site_.below(5); jobs > 0; --jobs) {
    run_faulty_job();
    if (site_.chance(0.1)) run_split();
  }
  run_last_job();
}

std::string verdict(Schedule& schedule, const std::function<void()>& history) {
  try {
    history();
  } catch (const Violation& violation) {
    return violation.what + "\n" + schedule.site().story;
  }
  return "";
}

}  // namespace sbx::checkpoint::simulation
