// Disks fail and old pieces rot while one job goes on saving. The real protocol, in simulation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::HasSubstr;

/// A save reads eight small sets again, and a job here has at most 16.
constexpr int kSavesToMendRot = 5;

int schedules() {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  return wanted != nullptr ? std::atoi(wanted) : 150;
}

/// One job with kept arrays and a series.
class Decay {
 public:
  Decay(int seed, int machines) : schedule(seed, machines, 0), site(schedule.site()) {
    JobPlan& plan = schedule.plan;
    plan.ranks = machines + site.below(machines);
    plan.shared_out = true;
    plan.keep_rate = 0.3;
    plan.has_series = true;
    plan.most_parts = 12;
    plan.saves = 24;
  }

  void begin(int saves) {
    job = &schedule.launch();
    await_saves(saves);
  }

  void await_saves(int saves) {
    for (; saves > 0; --saves) {
      const auto before = job->newest() ? job->newest()->id() : SetId{};
      site.run_until(
          [&] { return job->over() || (job->newest() && job->newest()->id() != before); });
    }
  }

  /// Anywhere in the next save, or between two.
  void break_a_disk() {
    const auto disks = schedule.judge().working(*job);
    const int machine = disks[site.below(disks.size())];
    const auto kind = Breakdown(1 + site.below(3));
    schedule.at_call(*job, site.below(40 * schedule.plan.ranks), [=, this](int /*caller*/) {
      site.note(fmt::format("breakdown of kind {} at {}", static_cast<int>(kind), machine));
      site.machines[machine].break_down(kind, site.now_s());
    });
    site.run_until([&] { return job->over() || site.machines[machine].broke_s < HUGE_VAL; });
  }

  /// A piece or a list that an earlier save wrote.
  std::string old_file() {
    auto files = schedule.judge().good_copies(job->newest().value(), schedule.plan.machines);
    std::erase_if(files, [&](const auto& file) {
      return parse_set_prefix(file.first) == job->newest()->id();
    });
    return std::next(files.begin(), site.below(files.size()))->first;
  }

  void rot_one_copy() {
    const std::string name = old_file();
    std::vector<int> holders = schedule.judge().working(*job);
    std::erase_if(holders,
                  [&](int m) { return !site.machines[m].disk.durable_files().contains(name); });
    site.note(name + " rots");
    site.machines[holders[site.below(holders.size())]].disk.damage(name);
    schedule.judge().damaged(name, kSavesToMendRot);
  }

  void rot_all_copies(const std::string& name, int saves = std::numeric_limits<int>::max()) {
    for (Volume& volume : site.machines) volume.disk.damage(name);
    schedule.judge().ruined(name, saves);
  }

  Schedule schedule;
  Site& site;
  Job* job = nullptr;
};

/// Each loss alone is within the promise, and the next comes only once a save has had its chance.
void lose_copies_in_turn(Decay& decay, int machines) {
  Schedule& schedule = decay.schedule;
  decay.begin(2);
  for (int spare = (machines - 1) / 2 - 1, saves = 16; saves > 0;) {
    const bool breaks = spare > 0 && decay.site.chance(0.6);
    breaks ? decay.break_a_disk() : decay.rot_one_copy();
    spare -= breaks ? 1 : 0;
    const int wait = breaks ? 2 : kSavesToMendRot;
    decay.await_saves(wait);
    saves -= wait + 1;
  }
  if (decay.job->over()) throw Violation{"the job ended early: " + decay.job->failure()};

  const SetId saved = decay.job->newest().value().id();
  schedule.crash(Crash::kill, 0);
  schedule.plan.machines = schedule.judge().working(*decay.job);
  schedule.plan.ranks = static_cast<int>(schedule.plan.machines.size());
  schedule.plan.settings.vote = 1;
  schedule.plan.saves = 0;
  schedule.wipe(schedule.plan.machines[decay.site.below(schedule.plan.ranks)]);
  const Job& next = schedule.run();
  if (!next.finished()) throw Violation{"the restart fails: " + next.failure()};
  if (next.newest().value().id() < saved) throw Violation{set_name(saved) + " was lost"};
}

TEST(Decay, LossesThatComeInTurnCostNothing) {
  for (int seed = 0; seed < schedules(); ++seed) {
    const int machines = 5 + seed % 5;
    Decay decay(seed, machines);
    const std::string found =
        verdict(decay.schedule, [&] { lose_copies_in_turn(decay, machines); });
    EXPECT_EQ(found, "") << "seed " << seed;
  }
}

/// The file may be erased or replaced in time, and a list is written again from memory.
TEST(Decay, AJobEndsWellOnlyIfAllThatItListsCanBeRead) {
  int refusals = 0;
  for (int seed = 0; seed < schedules(); ++seed) {
    Decay decay(seed, 3 + seed % 4);
    decay.schedule.plan.saves = 8;
    const auto history = [&] {
      decay.begin(1 + seed % 8);
      decay.rot_all_copies(decay.old_file());
      decay.schedule.await(*decay.job);
    };
    EXPECT_EQ(verdict(decay.schedule, history), "") << "seed " << seed;
    refusals += decay.job->finished() ? 0 : 1;
  }
  EXPECT_GT(refusals, schedules() / 2);
}

TEST(Decay, AKeptArrayWithNoGoodCopyFailsTheSaves) {
  Decay decay(1, 4);
  decay.schedule.plan.saves = 1;
  decay.schedule.plan.keep_rate = 1;
  const SetId kept = decay.schedule.run().newest().value().sets.at(1).id;
  decay.schedule.plan.keep_rate = 0;
  decay.schedule.plan.saves = 20;
  const auto history = [&] {
    decay.begin(2);
    decay.rot_all_copies(piece_name({kept, 1}), kSavesToMendRot);
    decay.schedule.await(*decay.job);
  };
  EXPECT_EQ(verdict(decay.schedule, history), "");
  EXPECT_THAT(decay.job->failure(), HasSubstr("3 checkpoints in a row"));
  EXPECT_THAT(decay.job->failure(), HasSubstr("has no good copy left"));
}

TEST(Decay, TheArchiveMakesUpForAllCopies) {
  Decay decay(1, 4);
  decay.schedule.plan.settings.has_archive = true;
  decay.schedule.plan.most_parts = 100;
  const auto history = [&] {
    decay.begin(1);
    const std::string name = piece_name({decay.job->newest()->parts().at(0).set, 0});
    decay.site.run_until([&] { return decay.site.shared.disk.durable_files().contains(name); });
    decay.rot_all_copies(name, kSavesToMendRot);
    decay.schedule.await(*decay.job);
  };
  EXPECT_EQ(verdict(decay.schedule, history), "");
  EXPECT_EQ(decay.job->failure(), "");
}

TEST(Decay, TheLastGoodCopyIsTakenFromADiskThatCanOnlyBeRead) {
  Decay decay(1, 5);
  const auto history = [&] {
    decay.begin(3);
    const std::string name = piece_name({decay.job->newest()->parts().at(2).set, 0});
    for (int m = 1; m < 5; ++m) decay.site.machines[m].disk.damage(name);
    // The third save is committed, but has yet to be reported.
    decay.schedule.judge().damaged(name, 1);
    decay.site.machines[0].break_down(Breakdown::read_only, decay.site.now_s());
    decay.schedule.await(*decay.job);
  };
  EXPECT_EQ(verdict(decay.schedule, history), "");
  EXPECT_EQ(decay.job->failure(), "");
}

/// Eight parts a save would take over 12 saves.
TEST(Decay, ADiskThatHasDamagedALongSeriesIsMendedWithinFourSaves) {
  Decay decay(1, 4);
  decay.schedule.plan.ranks = 4;
  decay.schedule.plan.keep_rate = 0;
  decay.schedule.plan.most_parts = decay.schedule.plan.saves = 108;
  const auto history = [&] {
    decay.begin(100);
    Disk& disk = decay.site.machines[2].disk;
    for (const std::string& name : disk.file_names()) {
      if (!parse_piece_name(name)) continue;
      disk.damage(name);
      decay.schedule.judge().damaged(name, 4);
    }
    decay.schedule.await(*decay.job);
  };
  EXPECT_EQ(verdict(decay.schedule, history), "");
}

TEST(Decay, AFullDiskKeepsItsCopies) {
  Decay decay(1, 4);
  decay.begin(3);
  const SetId part = decay.job->newest()->parts().at(0).set;
  const auto before = decay.schedule.judge().good_copies(part, {0, 1, 2, 3});
  decay.site.machines[2].full = true;
  decay.await_saves(4);
  EXPECT_EQ(decay.schedule.judge().good_copies(part, {0, 1, 2, 3}), before);
}

TEST(Decay, ASaveReadsNoMoreAsTheSeriesGrows) {
  Decay decay(1, 4);
  decay.schedule.plan.keep_rate = 0;
  decay.schedule.plan.most_parts = decay.schedule.plan.saves = 100;
  const auto reads_in_ten_saves = [&] {
    const std::int64_t before = decay.job->reads();
    decay.await_saves(10);
    return static_cast<double>(decay.job->reads() - before);
  };
  decay.begin(10);
  const double early = reads_in_ten_saves();
  decay.await_saves(40);
  EXPECT_LT(reads_in_ten_saves(), 1.2 * early);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
