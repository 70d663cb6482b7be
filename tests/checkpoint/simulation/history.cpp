#include "history.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "checkpoint/protocol/anchor.hpp"
#include "store/rescue.hpp"

namespace sbx::checkpoint::simulation {
namespace {

/// For one piece. So a copy of a checkpoint takes several starts.
constexpr double kArchivesWrite_s = 4;
/// The longest that a start with an archive outlives its last save.
constexpr double kLongestLife_s = 30;

}  // namespace

History::History(int seed, int machines, int events)
    : schedule(seed, machines, events), seed_(seed), spares_(events) {
  std::iota(spares_.begin(), spares_.end(), machines);
  plan.has_members = (seed & 1) == 0;
  for (int m = 0; (seed & 2) != 0 && m < machines + events; ++m)
    plan.racks += static_cast<char>('a' + (seed % 3 == 0 ? m / 2 : m) % 3);
  plan.settings.is_large = (seed & 4) != 0;
  plan.settings.has_out = false;
  plan.has_series = true;
  plan.series_copies.reset();
  plan.reads_series = false;
  plan.most_parts = 4;
  plan.keep_rate = 0.3;
  site.shared.write_s = kArchivesWrite_s;
}

void History::finish_a_shot() {
  JobPlan shot = plan_of(kFinishedStore);
  shot.finishes = shot.records_end = true;
  result_ = run(shot).newest();
  saves_.clear();
  check_result();
}

void History::go_on(int saves) {
  JobPlan shot = plan_of(kRunningStore);
  shot.saves = saves;
  if (!has_archive()) {
    run(shot);
    return;
  }
  shot.roots.paths[2] = shot.settings.archive = "/archive";
  shot.settings.has_archive = true;
  shot.hung_after_s = shot.settings.deadline_s = 1000;
  const std::size_t wanted = saves_.size() + saves;
  has_started_ = false;
  Job& job = launch(shot);
  site.run_until([&] { return job.over() || (has_started_ && saves_.size() >= wanted); });
  site.run_for(site.uniform(0, kLongestLife_s));
  job.kill();
  if (!job.failure().empty()) throw Violation{job.failure()};
  if (const auto whole = check_archive()) archived_.insert(*whole);
}

Manifest History::stop_after(int saves) {
  JobPlan shot = plan_of(kRunningStore);
  shot.saves = saves;
  shot.records_end = true;
  const Job& job = run(shot);
  anchor_ = job.anchor();
  return job.newest().value();
}

Job& History::launch_survey(int saves) {
  JobPlan shot = plan_of("/a/store");
  shot.saves = saves;
  shot.tends_others = shot.settings.shares_stores = shot.records_end = true;
  return launch(shot);
}

std::int64_t History::only_tend() {
  JobPlan tending = plan_of("/a/store");
  tending.only_tends = tending.settings.shares_stores = true;
  return run(tending).changes();
}

void History::tend() {
  only_tend();
  check_result();
  // A second look must find nothing to do, or each start would repair.
  if (only_tend() > 0) throw Violation{"a whole shot was repaired"};
}

void History::lose_one() {
  int& seat = plan.machines[site.below(plan.machines.size())];
  const int kind = site.below(4);
  site.note(fmt::format("loss of kind {} of {}", kind, seat));
  if (kind < 3) site.machines[seat].disk.wipe();
  if (kind == 2) return;
  const int gone = std::exchange(seat, take_spare());
  if (kind == 3) spares_.push_back(gone);
}

void History::lose_faster_than_restarts(const std::set<int>& doomed) {
  for (const int machine : doomed) {
    site.machines[machine].disk.wipe();
    *std::ranges::find(plan.machines, machine) = take_spare();
    for (const auto& [name, machines] : holders()) {
      if (machines.size() > 1) continue;
      int taker = *machines.begin();
      while (machines.contains(taker)) taker = plan.machines[site.below(plan.machines.size())];
      const Buffer bytes = *site.machines[*machines.begin()].disk.durable_files().at(name);
      Disk& disk = site.machines[taker].disk;
      Rescue(disk, "/a/store")
          .write({result().id().incarnation.run(), parse_piece_name(name).value()}, 0, bytes, true);
      for (const char* level : {"/", "/a"}) disk.sync_folder(level);
    }
  }
}

int History::take_spare() {
  const bool is_back = spares_.back() < spares_.front() && site.chance(0.5);
  const auto spare = is_back ? spares_.end() - 1 : spares_.begin();
  const int machine = *spare;
  spares_.erase(spare);
  return machine;
}

JobPlan History::plan_of(const char* store) {
  JobPlan own = plan;
  own.roots.paths = {store, "", ""};
  own.ranks = static_cast<int>(own.machines.size()) + seed_ % 5;
  own.settings.vote = ++votes_;
  return own;
}

const Job& History::run(const JobPlan& own) {
  Job& job = launch(own);
  schedule.await(job);
  job.kill();
  if (!job.finished()) throw Violation{job.failure()};
  return job;
}

History::Holders History::holders() const {
  Holders found;
  for (const int machine : plan.machines) {
    for (const auto& file : site.machines[machine].disk.durable_files()) {
      if (file.first.ends_with(".piece")) found[file.first].insert(machine);
    }
  }
  return found;
}

std::vector<std::set<int>> History::harmless_losses() const {
  std::vector<int> list = plan.machines;
  if (plan.has_members) std::ranges::sort(list);
  std::vector<std::set<int>> losses(list.size());
  for (std::size_t first = 0; first < list.size(); ++first) {
    for (std::size_t i = 0; i < list.size(); ++i) {
      const int machine = list[(first + i) % list.size()];
      if (plan.racks.empty() ? 2 * (i + 2) < list.size()
                             : plan.racks[machine] == plan.racks[list[first]])
        losses[first].insert(machine);
    }
  }
  std::erase_if(losses, [&](const auto& loss) { return loss.size() == list.size(); });
  return losses;
}

void History::check(const Manifest& manifest, int copies_of_state, const char* what,
                    bool may_be_behind) {
  Holders found = holders();
  const auto losses = harmless_losses();
  Retention listed;
  retain(listed, manifest);
  for (const SetId& set : listed.pieces) {
    const bool is_state = set == manifest.state().id;
    const bool is_behind = may_be_behind && !is_state;
    const int copies = is_state ? copies_of_state : is_behind ? 2 : copies_of_kept();
    for (int rank = 0; rank < std::ssize(manifest.state().pieces); ++rank) {
      const std::string name = piece_name({set, rank});
      const std::set<int>& machines = found[name];
      const auto takes_it = [&](const auto& loss) { return std::ranges::includes(loss, machines); };
      const char* exposure =
          plan.racks.empty() ? "only neighbours have a piece" : "only one rack has a piece";
      const bool is_short = std::ssize(machines) < copies;
      const bool may_be_exposed = is_behind && plan.racks.empty();
      if (is_short || (!may_be_exposed && std::ranges::any_of(losses, takes_it))) {
        throw Violation{fmt::format("{} of {}: {} lies on {}",
                                    is_short ? "too few copies" : exposure, what, name, machines)};
      }
      if (is_behind) continue;
      ++pieces;
      surplus += std::ssize(machines) - copies;
    }
  }
}

std::optional<SetId> History::check_archive() {
  const auto files = site.shared.disk.durable_files();
  std::set<SetId> states;
  std::optional<SetId> furthest;
  for (const auto& [name, bytes] : files) {
    const auto piece = parse_piece_name(name);
    if (piece && saves_.contains(piece->set)) states.insert(piece->set);
    if (!parse_manifest_name(name)) continue;
    const auto manifest = unseal<Manifest>(*bytes);
    Retention listed;
    retain(listed, manifest);
    for (const SetId& set : listed.pieces) {
      for (int rank = 0; rank < std::ssize(manifest.state().pieces); ++rank) {
        if (!files.contains(piece_name({set, rank}))) throw Violation{name + " lacks a piece"};
      }
    }
    furthest = std::max(furthest.value_or(SetId()), manifest.id());
  }
  if (states.size() > 2) throw Violation{"the archive keeps copies that were given up"};
  return furthest;
}

void History::check_last_resort(const Job& job) {
  const auto is_recent = [this](const SetId& id) {
    return std::distance(saves_.upper_bound(id), saves_.end()) < kSavesPerAnchor;
  };
  if (const auto whole = check_archive(); whole && is_recent(*whole)) return;
  if (!job.anchor() || !is_recent(job.anchor()->id()))
    throw Violation{"neither an anchor nor the archive is under eight saves behind"};
  Manifest anchor = *job.anchor();
  anchor.series.clear();  // The run may have erased those frames since.
  check(anchor, kGroupSize, "the anchor", plan.lasting_bytes > 0);
}

void History::started(const Job& job) {
  has_started_ = true;
  if (!job.newest()) return;
  saves_.insert(job.newest()->id());
  check(*job.newest(), 2, "a restored checkpoint", plan.lasting_bytes > 0);
  on_start(job);
}

void History::finished(const Job& job) {
  if (job.newest()) check(*job.newest(), 2, "the last checkpoint of a job");
}

void History::saved(const Job& job, double /*begun_s*/) {
  const Manifest& newest = job.newest().value();
  saves_.insert(newest.id());
  // A save waits for the copies of a few small sets.
  check(newest, newest.parent ? 2 : copies_of_kept(), "a new checkpoint", plan.lasting_bytes > 0);
  if (plan.settings.is_large) check_last_resort(job);
}

}  // namespace sbx::checkpoint::simulation
