// Series under the real protocol, while the machines that hold them leave, return and decay.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::HasSubstr;

void give_growing_series(Schedule& schedule) {
  schedule.plan.has_series = true;
  schedule.plan.most_parts = std::numeric_limits<std::size_t>::max();
  schedule.judge().allow_missing_frames();
}

/// Any minority may be away at each start, and any copy but a file's last may be damaged.
class Comings {
 public:
  explicit Comings(int seed)
      : schedule(seed, 4 + seed % 4, 0), site_(schedule.site()), all_(schedule.plan.machines) {
    give_growing_series(schedule);
  }

  void run() {
    note_parts(schedule.run());
    for (int jobs = 2 + site_.below(5); jobs > 0; --jobs) {
      while (site_.chance(0.6)) damage_a_copy();
      run_without_some();
    }
    JobPlan& plan = schedule.plan;
    plan.machines = all_;
    plan.ranks = static_cast<int>(all_.size());
    plan.reads_series = true;
    ++plan.settings.vote;
    const Job& last = schedule.run();
    if (!last.finished()) throw Violation{"with every machine back: " + last.failure()};
  }

  Schedule schedule;
  int jobs_that_lacked_frames = 0;

 private:
  void note_parts(const Job& job) {
    if (!job.newest()) return;
    parts_.clear();
    for (const auto& part : job.newest().value().parts()) parts_.push_back(part.set);
  }

  void damage_a_copy() {
    const auto copies = schedule.judge().good_copies(parts_[site_.below(parts_.size())], all_);
    const auto& [name, count] = *std::next(copies.begin(), site_.below(copies.size()));
    if (count < 2) return;
    const int machine = site_.below(all_.size());
    site_.note(fmt::format("{} is damaged, if {} has it", name, machine));
    site_.machines[machine].disk.damage(name);
    schedule.judge().damaged(name);
  }

  void run_without_some() {
    JobPlan& plan = schedule.plan;
    plan.machines = all_;
    for (int away = site_.below((all_.size() + 1) / 2); away > 0; --away) {
      plan.machines.erase(plan.machines.begin() + site_.below(plan.machines.size()));
    }
    plan.ranks = static_cast<int>(plan.machines.size()) + site_.below(4);
    plan.saves = 1 + site_.below(3);
    plan.reads_series = site_.chance(0.5);
    ++plan.settings.vote;
    Job& job = schedule.launch();
    if (site_.chance(0.3)) {
      schedule.at_call(job, site_.below(300 * all_.size()),
                       [this](int machine) { schedule.crash(Crash(site_.below(3)), machine); });
    }
    schedule.await(job);
    note_parts(job);
    jobs_that_lacked_frames += job.failure().find("frames of") != std::string::npos ? 1 : 0;
    const auto is_here = [&](const SetId& part) {
      return schedule.judge().is_readable(part, plan.machines);
    };
    if (job.finished() && plan.reads_series && !std::ranges::all_of(parts_, is_here)) {
      throw Violation{"a job ended well with frames missing"};
    }
  }

  Site& site_;
  std::vector<int> all_;
  std::vector<SetId> parts_;
};

TEST(SeriesSimulation, ASavedFrameOutlastsAbsentAndDamagedHolders) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  int jobs_that_lacked_frames = 0;
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 300); ++seed) {
    Comings history(seed);
    ASSERT_EQ(verdict(history.schedule, [&] { history.run(); }), "") << "seed " << seed;
    jobs_that_lacked_frames += history.jobs_that_lacked_frames;
  }
  fmt::print("{} jobs lacked frames\n", jobs_that_lacked_frames);
  EXPECT_GT(jobs_that_lacked_frames, 0);
}

// In the first, the later branch cannot be read. In the others, the last copy is damaged.
TEST(SeriesSimulation, NoStartTakesUpABranchWhoseFramesALaterOneMayHaveDeleted) {
  for (const int seed : {29, 517, 739}) {
    Comings history(seed);
    EXPECT_EQ(verdict(history.schedule, [&] { history.run(); }), "") << "seed " << seed;
  }
}

TEST(SeriesSimulation, ARunDoesNotEndWellWhileTwoPartnersAreAwayAndDoesOnceTheyAreBack) {
  Schedule schedule(1, 6, 0);
  give_growing_series(schedule);
  schedule.plan.saves = 3;
  schedule.run();
  schedule.plan.machines = {0, 2, 3, 5};
  schedule.plan.reads_series = false;
  EXPECT_THAT(schedule.run().failure(), HasSubstr("Nothing has been deleted"));
  schedule.plan.machines = {0, 1, 2, 3, 4, 5};
  schedule.plan.reads_series = true;
  EXPECT_EQ(schedule.run().failure(), "");
}

TEST(SeriesSimulation, AReadThatMeetsADamagedCopyReplacesIt) {
  Schedule schedule(1, 4, 0);
  give_growing_series(schedule);
  const SetId part = schedule.run().newest().value().parts().at(0).set;
  const std::string name = piece_name({part, 2});
  const auto good = [&] { return schedule.judge().good_copies(part, {0, 1, 2, 3}).at(name); };
  schedule.site().machines[2].disk.damage(name);
  schedule.judge().damaged(name);
  EXPECT_EQ(good(), 1);
  EXPECT_EQ(schedule.run().failure(), "");
  EXPECT_EQ(good(), 2);
}

TEST(SeriesSimulation, APartAddsAFewBytesToAManifestOnAnyNumberOfRanks) {
  Schedule schedule(1, 4, 0);
  give_growing_series(schedule);
  schedule.plan.ranks = 64;
  schedule.plan.saves = 2;
  const auto first = std::ssize(seal(schedule.run().newest().value()));
  schedule.plan.saves = 20;
  EXPECT_LT(std::ssize(seal(schedule.run().newest().value())) - first, 20 * 20);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
