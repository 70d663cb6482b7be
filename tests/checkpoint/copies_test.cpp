// Whether what counts as saved has today's copies, and keeps them. The real protocol, in
// simulation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::HasSubstr;

void give_series(Schedule& schedule, std::optional<int> copies = {}) {
  schedule.plan.has_series = true;
  schedule.plan.series_copies = copies;
  schedule.plan.most_parts = 100;
}

void use_machines(Schedule& schedule, std::vector<int> machines) {
  schedule.plan.ranks = static_cast<int>(machines.size());
  schedule.plan.machines = std::move(machines);
}

/// Of any piece of the job's newest checkpoint, or only of its frames.
std::size_t fewest_copies(Schedule& schedule, const Job& job, bool of_frames = false) {
  auto copies = schedule.judge().good_copies(job.newest().value(), job.plan().machines);
  std::erase_if(copies, [&](const auto& file) {
    const auto piece = parse_piece_name(file.first);
    return !piece || (of_frames && piece->set == job.newest().value().id());
  });
  return std::ranges::min_element(copies, {}, &Judge::Copies::value_type::second)->second;
}

TEST(Copies, AfterADiskHasFailedNoTwoMachinesTakeBothCheckpoints) {
  for (int seed = 0; seed < 12; ++seed) {
    const int machines = 6 + seed % 6;
    const int failing = 1 + seed % 5;
    Schedule schedule(seed, machines, 0);
    Site& site = schedule.site();
    schedule.plan.pause_s = 1;
    Job& job = schedule.launch();
    site.run_until([&] { return job.newest() && job.newest()->parent; });
    site.run_for(0.5);
    site.machines[failing].break_down(Breakdown::dead, site.now_s());
    schedule.await(job);
    const Manifest& newest = job.newest().value();
    std::map<PieceId, std::set<int>> holders;
    for (int m = 0; m < machines; ++m) {
      for (const std::string& name : site.machines[m].disk.file_names()) {
        if (const auto id = parse_piece_name(name); id && m != failing) holders[*id].insert(m);
      }
    }
    for (int pair = 0; pair < machines * machines; ++pair) {
      const std::set lost{pair / machines, pair % machines};
      std::set<SetId> broken;
      for (const auto& [id, held] : holders) {
        if (std::ranges::includes(lost, held)) broken.insert(id.set);
      }
      EXPECT_FALSE(broken.contains(newest.id()) && broken.contains(newest.parent.value())) << seed;
    }
  }
}

TEST(Copies, RandomSchedulesWithRacksHeldCommitsAndChangingCopiesKeepThePromises) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 150); ++seed) {
    Schedule schedule(seed, 3 + seed % 4, 1);
    schedule.plan.racks = std::array{"", "aabbaab", "aaabbcd"}[seed % 3];
    schedule.changes_copies = true;
    schedule.plan.holds_commits = true;
    EXPECT_EQ(verdict(schedule, [&] { schedule.run_random(); }), "") << "seed " << seed;
  }
}

/// The order to delete waits on one rank's disk thread, while the machine's other rank writes.
TEST(Copies, ALatePruneSparesAStateWhoseCommitIsHeld) {
  for (int seed = 0; seed < 12; ++seed) {
    Schedule schedule(seed, 3, 0);
    give_series(schedule);
    schedule.plan.ranks = 6;
    schedule.plan.most_parts = 1;
    schedule.plan.saves = 2;
    schedule.plan.holds_commits = true;
    schedule.plan.stall_rate = 1;
    const auto history = [&] {
      const Job& job = schedule.run();
      schedule.site().run_for(5);
      EXPECT_EQ(job.failure(), "");
      EXPECT_GE(fewest_copies(schedule, job), 2);
      EXPECT_THAT(schedule.site().story, testing::Not(HasSubstr("No such file")));
    };
    EXPECT_EQ(verdict(schedule, history), "") << "seed " << seed;
  }
}

TEST(Copies, EveryCheckpointOutlivesAnyRack) {
  for (const std::string racks : {"aabb", "aaabbcd", "aaaab", "aaaaabbbbccc"}) {
    Schedule schedule(1, static_cast<int>(racks.size()), 0);
    give_series(schedule, 2);
    schedule.plan.racks = racks;
    schedule.plan.keep_rate = 0.5;
    EXPECT_EQ(verdict(schedule, [&] { EXPECT_TRUE(schedule.run().finished()); }), "") << racks;
  }
}

TEST(Copies, ARestartSpreadsOldCopiesOverTheRacks) {
  Schedule schedule(1, 4, 0);
  give_series(schedule, 2);
  schedule.run();
  schedule.plan.racks = "abab";
  EXPECT_EQ(verdict(schedule, [&] { EXPECT_TRUE(schedule.run().finished()); }), "");
}

TEST(Copies, ARestartRaisesThoseOfOldFramesUnlessTheSeriesAskedForItsOwn) {
  for (const auto asked : {std::optional<int>(), std::optional(1)}) {
    Schedule schedule(1, 1, 3);
    give_series(schedule, asked);
    schedule.plan.settings.copies = 1;
    schedule.run();
    use_machines(schedule, {0, 1, 2, 3});
    schedule.plan.settings.copies = 2;
    schedule.plan.saves = 0;
    const auto history = [&] {
      EXPECT_EQ(fewest_copies(schedule, schedule.run(), true), asked.value_or(3));
    };
    EXPECT_EQ(verdict(schedule, history), "");
  }
}

TEST(Copies, LosingAnyTwoMachinesLosesNoFrame) {
  constexpr int kMachines = 6;
  for (int pair = 0; pair < kMachines * kMachines; ++pair) {
    const auto [a, b] = std::div(pair, kMachines);
    if (a >= b) continue;
    Schedule schedule(pair, kMachines, 0);
    give_series(schedule);
    schedule.run();
    schedule.wipe(a);
    schedule.wipe(b);
    schedule.plan.saves = 0;
    EXPECT_EQ(verdict(schedule, [&] { EXPECT_EQ(schedule.run().failure(), ""); }), "") << pair;
  }
}

TEST(Copies, ASeriesThatAsksForThreeIsNotSavedWithTwo) {
  for (const auto asked : {std::optional<int>(), std::optional(3)}) {
    Schedule schedule(1, 3, 0);
    give_series(schedule, asked);
    Job& job = schedule.launch();
    schedule.site().run_until([&] { return !schedule.judge().machines().empty(); });
    schedule.site().machines[2].full = true;
    EXPECT_EQ(verdict(schedule, [&] { schedule.await(job); }), "");
    EXPECT_EQ(job.newest().has_value(), !asked);
  }
}

TEST(Copies, NothingIsSavedOnFewerMachinesThanCopies) {
  Schedule schedule(1, 1, 0);
  EXPECT_THAT(schedule.run().failure(), HasSubstr("needs 2 machines"));
}

/// Each save makes a kept array and a part, which wait in memory.
TEST(Copies, OnlyFailedSavesCountTowardsAHalt) {
  Schedule schedule(1, 2, 0);
  give_series(schedule);
  schedule.plan.keep_rate = 1;
  schedule.plan.saves = 4;
  Job& job = schedule.launch();
  Site& site = schedule.site();
  site.run_until([&] { return job.newest().has_value(); });
  site.machines[1].full = true;
  const auto has_failed_twice = [&] {
    return site.story.find("FAILED") != site.story.rfind("FAILED");
  };
  site.run_until([&] { return job.over() || has_failed_twice(); });
  site.machines[1].full = false;
  schedule.await(job);
  EXPECT_EQ(job.failure(), "");
}

TEST(Copies, NoSaveFailsForTheRoomThatParkedStatesTake) {
  Schedule schedule(1, 3, 0);
  Job& job = schedule.launch();
  schedule.site().run_until([&] { return job.newest().has_value(); });
  for (Volume& volume : schedule.site().machines) volume.full = volume.full_of_parked = true;
  schedule.await(job);
  EXPECT_EQ(job.failure(), "");
  EXPECT_THAT(schedule.site().story, testing::Not(HasSubstr("FAILED")));
}

TEST(Copies, SavesGoRoundADiskOnWhichOnlySomeRanksCanMakeRoom) {
  Schedule schedule(1, 4, 0);
  schedule.plan.ranks = 8;
  Job& job = schedule.launch();
  schedule.site().run_until([&] { return job.newest().has_value(); });
  Volume& volume = schedule.site().machines[2];
  volume.full = volume.has_lost_parked = true;
  schedule.await(job);
  EXPECT_THAT(schedule.site().story, testing::Not(HasSubstr("FAILED")));
}

TEST(Copies, AFirstCheckpointOutlivesAnyTwoMachines) {
  for (const int other : {1, 2, 3, 4}) {
    Schedule schedule(1, 5, 0);
    schedule.plan.saves = 1;
    const SetId first = schedule.run().newest().value().id();
    for (const int machine : {0, other}) schedule.wipe(machine);
    schedule.plan.saves = 0;
    const Job& next = schedule.run();
    ASSERT_EQ(next.failure(), "") << other;
    EXPECT_EQ(next.newest().value().id(), first);
  }
}

/// Each disk holds five pieces. The third save needs room for two more, and then for its manifest.
TEST(Copies, AFirstCheckpointKeepsItsExtraCopyIfNoSaveCouldUseTheRoom) {
  for (const auto& [room, copies_left] : {std::pair(5, 3), {6, 2}, {7, 0}}) {
    Schedule schedule(1, 4, 0);
    schedule.plan.ranks = 4;
    schedule.plan.saves = 5;
    Job& job = schedule.launch();
    Site& site = schedule.site();
    site.run_until([&] { return job.newest() && job.newest()->parent; });
    const std::string name = piece_name({job.newest().value().parent.value(), 0});
    const auto copies = [&] {
      return std::ranges::count_if(site.machines, [&](const Volume& volume) {
        return std::ranges::count(volume.disk.file_names(), name) > 0;
      });
    };
    ASSERT_EQ(copies(), 3);
    for (Volume& volume : site.machines) volume.most_pieces = room;
    schedule.await(job);
    EXPECT_EQ(job.failure().empty(), room == 7) << site.story;
    EXPECT_EQ(copies(), copies_left) << site.story;
  }
}

TEST(Copies, AManifestClaimsNoExtraCopyThatADiskCouldNotTake) {
  Schedule schedule(1, 3, 0);
  give_series(schedule);
  schedule.site().machines[2].most_pieces = 0;
  const Job& job = schedule.run();
  ASSERT_EQ(job.failure(), "");
  EXPECT_EQ(job.newest().value().series.at(0).copies, 2);
}

/// Each disk has room for two copies of all frames and a few states, but not for three.
TEST(Copies, ExtraCopiesOfFramesGiveWayToTheSaves) {
  constexpr int kParts = 20;
  Schedule schedule(1, 3, 0);
  give_series(schedule);
  for (Volume& volume : schedule.site().machines) volume.most_pieces = 2 * kParts + 14;
  const auto history = [&] {
    for (const int saves : {kParts, 0, 1}) {
      schedule.plan.saves = saves;
      const Job& job = schedule.run();
      ASSERT_EQ(job.failure(), "");
      EXPECT_GE(fewest_copies(schedule, job), 2);
    }
  };
  EXPECT_EQ(verdict(schedule, history), "");
  EXPECT_THAT(schedule.site().story, HasSubstr("give up their extra copy"));
  EXPECT_THAT(schedule.site().story, testing::Not(HasSubstr("FAILED")));
}

TEST(Copies, AReadTakesTheArchivesCopyIfTheMachinesHaveNone) {
  Schedule schedule(1, 3, 0);
  give_series(schedule);
  schedule.plan.settings.has_archive = true;
  const std::string name = piece_name({schedule.run().newest().value().parts().at(0).set, 1});
  for (Volume& volume : schedule.site().machines) volume.disk.damage(name);
  schedule.judge().ruined(name, 1);
  EXPECT_EQ(verdict(schedule, [&] { EXPECT_EQ(schedule.run().failure(), ""); }), "");
}

TEST(Copies, ARestartTakesTheLastCopyFromADiskThatCanOnlyBeRead) {
  Schedule schedule(1, 6, 0);
  give_series(schedule, 2);
  schedule.plan.saves = 1;
  const Manifest saved = schedule.run().newest().value();
  const std::vector<int> holders = saved.state().pieces[1].holders;
  schedule.wipe(holders[0]);
  schedule.site().machines[holders[1]].break_down(Breakdown::read_only, schedule.site().now_s());
  schedule.plan.saves = 0;
  const auto history = [&] {
    const Job& job = schedule.run();
    ASSERT_EQ(job.failure(), "");
    EXPECT_EQ(job.newest().value().id(), saved.id());
  };
  EXPECT_EQ(verdict(schedule, history), "");
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
