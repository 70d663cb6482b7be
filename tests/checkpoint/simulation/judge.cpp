#include "judge.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::checkpoint::simulation {
namespace {

/// Another checkpoint will do if it is further, or as far and no older.
bool makes_up_for(const SetId& restored, const SetId& owed) {
  return std::pair(restored.step, restored) >= std::pair(owed.step, owed);
}

}  // namespace

void Judge::owe_furthest(const std::vector<int>& machines) {
  std::map<SetId, Manifest> manifests;
  for (const int machine : machines) {
    for (const auto& [name, data] : site_.machines[machine].disk.durable_files()) {
      const auto id = parse_manifest_name(name);
      if (!id || !ever_saved_.contains(*id) || manifests.contains(*id)) continue;
      if (auto manifest = unseal_if_whole<Manifest>(*data); manifest && manifest->id() == id)
        manifests.emplace(*id, std::move(*manifest));
    }
  }
  const auto is_there = [](const auto& file) { return file.second > 0; };
  for (const auto& [id, manifest] : manifests) {
    if (furthest_ && makes_up_for(*furthest_, id)) continue;
    if (std::ranges::all_of(good_copies(manifest, machines), is_there)) furthest_ = id;
  }
}

// A job may be replaced between a save and its report.
void Judge::launched(const Job& job) {
  last_launched_ = &job;
  is_calm_ &= job.plan().stall_rate == 0;
  std::map<SetId, std::size_t> copies;
  for (const int machine : job.plan().machines) {
    for (const auto& [name, data] : site_.machines[machine].disk.durable_files()) {
      const auto id = parse_manifest_name(name);
      if (id && 2 * ++copies[*id] > job.plan().machines.size()) ever_saved_.insert(*id);
    }
  }
}

void Judge::harmed(int machine) {
  harmed_.insert(machine);
  is_calm_ = false;
}

void Judge::shared_harmed() {
  archived_.reset();
  shared_healthy_ = false;
}

std::set<SetId> Judge::owed_to(const Job& job) const {
  const auto& here = job.plan().machines;
  const auto lost = std::ranges::count_if(machines_, [&](int machine) {
    return harmed_.contains(machine) || std::ranges::count(here, machine) == 0;
  });
  std::set<SetId> owed;
  if (lost <= (copies_ > 1 ? 1 : 0) && confirmed_) owed.insert(*confirmed_);
  if (lost >= 2 && archived_) owed.insert(*archived_);
  if (lost == 2 && parent_) owed.insert(*parent_);
  if (furthest_) owed.insert(*furthest_);
  return owed;
}

void Judge::confirm(const Job& job) {
  // A successor may rightly have deleted it by now.
  if (&job == last_launched_) check_durable(job);
  // Three copies need three disks that work.
  const auto& here = job.plan().machines;
  const auto harmed = std::ranges::count_if(here, [&](int m) { return harmed_.contains(m); });
  copies_ = job.plan().settings.copies;
  const bool enough = copies_ > 1 && here.size() >= 4 &&
                      std::min<int>(job.working_machines(), std::ssize(here) - harmed) >= 3;
  // After a save the judge knows the parent itself, and need not take the manifest's word.
  parent_ = enough ? std::max(confirmed_, job.newest().value().parent) : std::nullopt;
  confirmed_ = job.newest().value().id();
  ever_saved_.insert(*confirmed_);
  std::erase_if(harmed_, [&](int m) { return !site_.machines[m].faulty(site_.now_s()); });
}

std::vector<int> Judge::working(const Job& job) const {
  std::vector<int> disks = job.plan().machines;
  std::erase_if(disks, [&](int machine) {
    const Volume& volume = site_.machines[machine];
    return volume.broke_s <= job.launched_s() ||
           (volume.breakdown != Breakdown::none &&
            !volume.disk.durable_files().contains(manifest_name(job.newest().value().id())));
  });
  return disks;
}

std::size_t Judge::least(const std::string& name, std::size_t promised) const {
  const auto grace = grace_.find(name);
  return grace != grace_.end() && grace->second.saves > 0 ? grace->second.copies : promised;
}

/// Promise 1, straight from the disks.
void Judge::check_durable(const Job& job) const {
  const Manifest& manifest = job.newest().value();
  const std::vector<int> disks = working(job);
  const std::size_t manifests = std::ranges::count_if(disks, [&](int machine) {
    return site_.machines[machine].disk.durable_files().contains(manifest_name(manifest.id()));
  });
  if (2 * manifests <= job.plan().machines.size()) {
    throw Violation{"a checkpoint counted before a majority had its manifest"};
  }
  for (const PieceSet& set : manifest.sets) {
    for (const auto& [name, copies] : good_copies(set, disks)) {
      if (copies < least(name, job.plan().settings.copies))
        throw Violation{name + " counted with too few copies"};
    }
  }
  check_parts(job, disks);
  check_racks(job);
}

/// While all disks work, the loss of any one rack leaves a copy of everything.
void Judge::check_racks(const Job& job) const {
  const JobPlan& plan = job.plan();
  if (plan.racks.empty() || plan.settings.copies < 2 || !is_calm_ || frames_may_be_missing_) return;
  for (const char rack : std::set(plan.racks.begin(), plan.racks.end())) {
    std::vector<int> left = plan.machines;
    std::erase_if(left, [&](int machine) { return plan.racks[machine] == rack; });
    if (left.empty()) continue;
    for (const auto& [name, copies] : good_copies(job.newest().value(), left)) {
      if (copies == 0) throw Violation{name + " counted with all its copies in one rack"};
    }
  }
}

Judge::Copies Judge::good_copies(const PieceSet& set, const std::vector<int>& machines) const {
  Copies copies;
  for (const int machine : machines) {
    const auto files = site_.machines[machine].disk.durable_files();
    for (int p = 0; p < std::ssize(set.pieces); ++p) {
      const std::string name = piece_name({set.id, p});
      const auto file = files.find(name);
      copies[name] +=
          file != files.end() && piece_checksum(*file->second) == set.pieces[p].checksum;
    }
  }
  return copies;
}

Judge::Copies Judge::good_copies(const SetId& part, const std::vector<int>& machines) const {
  PieceSet set;
  std::size_t lists = 0;
  for (const int machine : machines) {
    const auto files = site_.machines[machine].disk.durable_files();
    const auto file = files.find(list_name(part));
    const auto list = file == files.end() ? std::nullopt : unseal_if_whole<PartList>(*file->second);
    if (list) set = list->set;
    lists += list ? 1 : 0;
  }
  Copies copies = good_copies(set, machines);
  copies[list_name(part)] = lists;
  return copies;
}

Judge::Copies Judge::good_copies(const Manifest& manifest, const std::vector<int>& machines) const {
  Copies copies;
  for (const PieceSet& set : manifest.sets) copies.merge(good_copies(set, machines));
  for (const auto& part : manifest.parts()) copies.merge(good_copies(part.set, machines));
  return copies;
}

bool Judge::is_readable(const SetId& part, const std::vector<int>& machines) const {
  return std::ranges::all_of(good_copies(part, machines),
                             [](const auto& file) { return file.second > 0; });
}

void Judge::check_parts(const Job& job, const std::vector<int>& disks) const {
  const std::size_t majority = job.plan().machines.size() / 2 + 1;
  for (const auto& part : job.newest().value().parts()) {
    const bool is_inherited = part.set.incarnation != job.incarnation();
    if (frames_may_be_missing_ && is_inherited && !is_readable(part.set, disks)) continue;
    const std::size_t asked =
        part.series->has_own_copies ? part.series->copies : job.plan().settings.copies;
    for (const auto& [name, copies] : good_copies(part.set, disks)) {
      if (copies >= least(name, name == list_name(part.set) ? majority : asked)) continue;
      throw Violation{name + " counted with too few copies"};
    }
  }
}

/// No damage is excused here.
void Judge::finished(const Job& job) {
  if (&job != last_launched_ || !job.newest()) return;
  for (const auto& [name, copies] : good_copies(job.newest().value(), working(job))) {
    if (copies == 0) throw Violation{"a job ended well, but " + name + " cannot be read"};
  }
}

void Judge::recalled(const Job& job, const SetId& part, bool found) {
  if (found || (frames_may_be_missing_ && !is_readable(part, job.plan().machines))) return;
  throw Violation{"a checkpoint's frames were lost"};
}

void Judge::started(const Job& job) {
  // Only a start that overlapped the latest may be older than it: wiped disks restart the numbers.
  if (job.launched_s() < latest_started_s_ && job.incarnation() < latest_->incarnation()) return;
  const auto restored = job.newest() ? std::optional(job.newest()->id()) : std::nullopt;
  for (const SetId& owed : owed_to(job)) {
    if (restored && makes_up_for(*restored, owed)) continue;
    throw Violation{fmt::format("{} was lost", set_name(owed))};
  }
  if (!restored && confirmed_ && job.plan().shared_out && marked_) {
    throw Violation{"a run quietly started again"};
  }
  latest_ = &job;
  latest_started_s_ = site_.now_s();
  machines_ = history_.emplace_back(job.plan().machines);
  confirmed_.reset();
  parent_.reset();
  furthest_.reset();
  if (restored) confirm(job);
}

void Judge::saved(const Job& job, double begun_s) {
  if (&job != latest_ && begun_s > latest_started_s_) {
    throw Violation{"two incarnations both ran"};
  }
  if (&job != latest_) return;
  marked_ |= shared_healthy_;
  confirm(job);
  for (auto& [name, grace] : grace_) --grace.saves;
}

void Judge::archived(const Job& job) {
  if (shared_healthy_) archived_ = std::max(archived_, std::optional(job.newest().value().id()));
}

void Judge::refused(const Job& job, const Error& error) {
  const bool unreadable =
      std::string_view(error.what()).find("was saved, but") != std::string::npos;
  const std::set<SetId> owed = owed_to(job);
  if (unreadable && error.exit() == Exit::bad_input && !owed.empty() && &job == last_launched_) {
    throw Violation{fmt::format("refused although {} should be there", set_name(*owed.rbegin()))};
  }
}

}  // namespace sbx::checkpoint::simulation
