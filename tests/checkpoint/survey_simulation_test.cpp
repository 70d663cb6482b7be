// Several runs in one store, which jobs finish, cut short and skip while their archives fail. After
// each 75 the machines are wiped, and every run must come back as far as it was saved.
#include <gtest/gtest.h>

#include "simulation/schedule.hpp"
#include "store/unarchived.hpp"

namespace sbx::checkpoint::simulation {
namespace {

/// A machine's own disk, with the shared one at /archive.
class Mounts final : public FileSystem {
 public:
  Mounts(Site& site, int machine) : site_(site), machine_(machine) {}

  std::vector<std::string> list(const Path& folder) override { return at(folder).list(folder); }
  Buffer read(const Path& file, std::int64_t offset, std::int64_t count) override {
    return at(file).read(file, offset, count);
  }
  void write_and_sync(const Path& file, std::int64_t offset,
                      std::span<const std::byte> bytes) override {
    if (site_.shared.full)
      throw std::system_error(std::make_error_code(std::errc::no_space_on_device));
    at(file).write_and_sync(file, offset, bytes);
  }
  void append(const Path& file, std::span<const std::byte> bytes, bool sync) override {
    at(file).append(file, bytes, sync);
  }
  void make_folder(const Path& folder) override { at(folder).make_folder(folder); }
  void sync_folder(const Path& folder) override { at(folder).sync_folder(folder); }
  void rename(const Path& from, const Path& to) override { at(from).rename(from, to); }
  void link(const Path& file, const Path& name) override { at(file).link(file, name); }
  void remove(const Path& path) override { at(path).remove(path); }

 private:
  Disk& at(const Path& path) {
    if (!path.native().starts_with("/archive")) return site_.machines[machine_].disk;
    if (site_.chance(site_.shared.failure_rate))
      throw std::system_error(std::make_error_code(std::errc::io_error));
    return site_.shared.disk;
  }

  Site& site_;
  int machine_;
};

class Survey final : Observer {
 public:
  explicit Survey(int seed) : schedule(seed, 2 + seed % 4, 0) {
    JobPlan& plan = schedule.plan;
    plan.settings.has_archive = plan.has_series = plan.records_end = true;
    plan.settings.has_out = false;
    plan.keep_rate = 0.5;
    site_.shared.disk.make_folder("/archive");
    site_.shared.disk.sync_folder("/");
  }

  void run() {
    for (int jobs = 0; jobs < 5; ++jobs) {
      site_.shared.full = site_.chance(0.3);
      site_.shared.failure_rate = site_.chance(0.3) ? 0.05 : 0;
      for (int shot = 0; shot < kShots; ++shot) {
        if (site_.chance(0.5)) shoot(shot, 1 + site_.below(2), site_.chance(0.25));
      }
      if (site_.chance(0.5)) purge(site_.below(kShots));
      if (site_.chance(0.6)) heal();
      stop();
    }
  }

  Schedule schedule;
  int wipes = 0;
  int failed_stops = 0;

 private:
  static constexpr int kShots = 3;
  struct Shot {
    std::int64_t saved_step = 0;
    bool is_on_machines = false;  ///< All of it, since its last start has ended there.
    bool is_cut_short = false;
  };

  static Path archive_of(int shot) { return fmt::format("/archive/{}", shot); }

  const Job& shoot(int shot, int saves, bool is_killed) {
    site_.note(fmt::format("shot {}", shot));
    JobPlan plan = schedule.plan;
    plan.roots.paths = {fmt::format("/a/store/runs/{}", shot), "", archive_of(shot)};
    plan.settings.archive = archive_of(shot);
    plan.saves = saves;
    open_ = &shots_[shot];
    Job& job = jobs_.emplace_back(site_, plan, static_cast<Observer&>(*this));
    if (is_killed) schedule.at_call(job, site_.below(400), [&job](int) { job.kill(); });
    schedule.await(job);
    job.kill();
    open_->is_on_machines = job.finished();
    open_->is_cut_short = !job.finished();
    return job;
  }

  void purge(int shot) {
    Disk& disk = site_.shared.disk;
    const auto owner = Store(disk, archive_of(shot)).owner();
    if (!owner || !shots_[shot].is_on_machines) return;
    const Path folder = archive_of(shot) / kCheckpointsFolder / folder_name(*owner);
    for (const std::string& name : disk.list(folder)) {
      if (name == kRosterName || !site_.chance(0.3)) continue;
      site_.note("harm to " + (folder / name).string());
      site_.chance(0.5) ? disk.damage(name) : disk.remove(folder / name);
    }
  }

  void heal() {
    site_.shared.full = false;
    site_.shared.failure_rate = 0;
  }

  /// As the nodes make the test: once each, in any order.
  std::string test_stores() {
    std::vector<int> machines = schedule.plan.machines;
    std::ranges::shuffle(machines, site_.random);
    std::vector<base::StoreFindings> all;
    base::ArchiveDoubts doubts;
    for (const int machine : machines) {
      all.push_back(mend_and_test_archives(
          {.stores = {"/a/store"}, .files = std::make_shared<Mounts>(site_, machine)}));
      doubts.add(all.back(), std::to_string(machine));
    }
    for (const auto& found : all) doubts.settle_by(found);
    return doubts.verdict(0, schedule.plan.settings.copies);
  }

  void stop() {
    const std::string lack = test_stores();
    site_.note(lack.empty() ? "the stop gives 75" : lack);
    if (!lack.empty()) {
      ++failed_stops;
      if (site_.shared.faulty(site_.now_s()) || std::ranges::any_of(shots_, &Shot::is_cut_short))
        return;
      throw Violation{"a stop has failed that could have archived all"};
    }
    ++wipes;
    heal();
    site_.shared.disk.lose_power(site_.random);
    wipe();
    for (int shot = 0; shot < kShots; ++shot) {
      if (shots_[shot].saved_step == 0) continue;
      const Job& job = shoot(shot, 0, false);
      if (!job.finished() || !job.newest() || job.newest()->id().step < shots_[shot].saved_step)
        throw Violation{fmt::format("the wipe has lost saves of shot {}. {}", shot, job.failure())};
    }
    // The next job then has those only in their archives.
    if (site_.chance(0.5)) wipe();
  }

  void wipe() {
    for (Volume& machine : site_.machines) machine.disk.wipe();
    for (Shot& shot : shots_) shot = {shot.saved_step};
  }

  void started(const Job& /*job*/) override {}
  void saved(const Job& job, double /*begun_s*/) override {
    open_->saved_step = job.newest()->id().step;
  }
  void recalled(const Job& /*job*/, const SetId& part, bool found) override {
    if (!found && !site_.shared.faulty(site_.now_s())) throw Violation{set_name(part) + " is lost"};
  }
  void archived(const Job& /*job*/) override {}
  void finished(const Job& /*job*/) override {}
  void refused(const Job& /*job*/, const Error& /*error*/) override {}

  Site& site_ = schedule.site();
  std::list<Job> jobs_;
  std::array<Shot, kShots> shots_{};
  Shot* open_ = nullptr;
};

TEST(Surveys, LoseNothingByAWipeAfterEach75) {
  int wipes = 0;
  int failed_stops = 0;
  for (int seed = 0; seed < 120; ++seed) {
    Survey survey(seed);
    EXPECT_EQ(verdict(survey.schedule, [&] { survey.run(); }), "") << "seed " << seed;
    wipes += survey.wipes;
    failed_stops += survey.failed_stops;
  }
  EXPECT_GT(wipes, 300);
  EXPECT_GT(failed_stops, 30);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
