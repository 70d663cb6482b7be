// When ranks are stuck, and when a job gives up, on the simulated cluster.
#include "../sim/running.hpp"

namespace sbx::launch::sim {
namespace {

using testing::HasSubstr;

void crash_on(Running& cluster, MemberId member) {
  const Seating seating(cluster.settings, cluster.last_view());
  const int rank = seating.first_rank(seating.seat_of(member));
  cluster.show(member, {}, {.trouble = Trouble::crash, .exit_code = 1, .rank = rank});
}

TEST(Retries, AStartThatSticksIsTriedAgain) {
  Running cluster(5, 1);
  cluster.program.start = 1s;
  cluster.fail_rank(0, Trouble::crash);
  cluster.cut = [](MemberId from, MemberId to) { return from == 2 && to == 1; };
  cluster.run_for(3s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  ASSERT_TRUE(cluster.run_until_step(65s));
  EXPECT_THAT(cluster.last_view().cause, HasSubstr("outside a Run"));
}

TEST(Retries, ARankThatSleepsForAnHourBeforeItsRunGetsThere) {
  Cluster cluster(3, 0, 1);
  cluster.program.start = 3600s;
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(2 * 3600s));
  EXPECT_EQ(cluster.views().size(), 4);
}

TEST(Retries, SparesAddOnlyOneStartToABugThatRepeats) {
  Running cluster(9, 4);
  cluster.program.fails_at = 45;
  cluster.expect_exits(70, 30s);
  EXPECT_EQ(cluster.views().size(), 6);
}

TEST(Retries, AFailureThatRepeatsEndsTheJobWithItsCause) {
  Running cluster(4);
  cluster.program.fails_at = 45;
  cluster.expect_exits(70, 30s);
  EXPECT_EQ(cluster.views().size(), 5);
  EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("past step 45: a rank failed"));
}

TEST(Retries, FailuresWithProgressBetweenThemNeverEndTheJob) {
  Running cluster(4);
  for (int failure = 0; failure < 100; ++failure) {
    cluster.fail_rank(failure % 4, Trouble::crash);
    cluster.run_for(2s);
  }
  EXPECT_EQ(cluster.views().size(), 101);
}

TEST(Retries, FailuresWithSavesBetweenThemNeverEndTheJob) {
  Running cluster(4);
  cluster.program.save_every = 100'000;
  cluster.run_for(500s);
  for (int failure = 0; failure < 60; ++failure) {
    cluster.fail_rank(failure % 4, Trouble::interference);
    cluster.run_until_step(2s);
    cluster.program.save_every = 5;
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.views().size(), 61);
}

TEST(Retries, ABugInOneRankDrainsNoMachineAndGetsThreeStarts) {
  for (const Trouble trouble : {Trouble::crash, Trouble::bystander}) {
    for (const int rank : {0, 5, 11}) {
      Running cluster(5, 2);
      cluster.program.step = 1000s;
      for (int failure = 0; failure < 3; ++failure) {
        cluster.run_for(4s);
        EXPECT_EQ(cluster.last_view().drained.size(), 0);
        cluster.show(Seating(cluster.settings, cluster.last_view()).member_of_rank(rank), {},
                     {.trouble = trouble, .exit_code = 1, .rank = rank});
      }
      cluster.expect_exits(1, 5s);
      EXPECT_EQ(cluster.views().size(), 3);
    }
  }
}

TEST(Retries, ABugInEveryRankGetsThreeStartsThoughOneMachineIsQuickest) {
  Running cluster(5, 2);
  cluster.program.step = 1000s;
  for (int failure = 0; failure < 3; ++failure) {
    cluster.run_for(4s);
    const std::size_t starts = cluster.views().size();
    for (MemberId member = 0; member < 2 && cluster.views().size() == starts; ++member) {
      cluster.show(member, {}, {.trouble = Trouble::crash, .exit_code = 134, .rank = 4 * member});
      cluster.run_for(1s);
    }
  }
  cluster.expect_exits(134, 5s);
  EXPECT_EQ(cluster.views().size(), 3);
  EXPECT_EQ(cluster.last_view().drained.size(), 0);
}

TEST(Retries, AFaultThatNeighboursShareIsNotTakenForABug) {
  constexpr MemberId kSick = 3;
  Running cluster(9, 0);
  cluster.program.step = 1000s;
  cluster.run_for(4s);
  for (int failure = 0; failure < 3 && cluster.seats().front() < kSick; ++failure) {
    crash_on(cluster, cluster.seats().front());
    cluster.run_for(4s);
  }
  EXPECT_GE(cluster.seats().front(), kSick);
  EXPECT_EQ(cluster.views().size(), 3);
}

TEST(Retries, NoTwoSickMachinesOfFourOrMorePassForABug) {
  for (const auto& [members, spares] : {std::pair(4, 0), {6, 0}, {9, 2}}) {
    for (MemberId other = 1; other < members; ++other) {
      Running cluster(members, spares);
      cluster.program.step = 1000s;
      cluster.run_for(4s);
      const auto is_sick = [&](MemberId member) { return member == 0 || member == other; };
      for (int failure = 0; failure < 3 && is_sick(cluster.seats().front()); ++failure) {
        crash_on(cluster, cluster.seats().front());
        cluster.run_for(4s);
      }
      EXPECT_FALSE(is_sick(cluster.seats().front())) << other << " of " << members;
      EXPECT_TRUE(cluster.alive(1)) << other << " of " << members;
    }
  }
}

TEST(Retries, OnFourMachinesOrMoreABugInOneRankGetsFourStarts) {
  for (const int rank : {0, 5, 23}) {
    Running cluster(8, 2);
    cluster.program.step = 1000s;
    for (int failure = 0; failure < 4; ++failure) {
      cluster.run_for(4s);
      EXPECT_EQ(cluster.last_view().drained.size(), 0);
      cluster.show(Seating(cluster.settings, cluster.last_view()).member_of_rank(rank), {},
                   {.trouble = Trouble::crash, .exit_code = 1, .rank = rank});
    }
    cluster.expect_exits(1, 5s);
    EXPECT_EQ(cluster.views().size(), 4);
  }
}

TEST(Retries, TwoCrashesOnOneMachineDoNotDrainIt) {
  Running cluster(5, 2);
  cluster.program.step = 1000s;
  cluster.run_for(4s);
  for (int failure = 1; failure <= 3; ++failure) {
    crash_on(cluster, 0);
    cluster.run_for(4s);
    EXPECT_EQ(cluster.views().size(), failure + 1);
    EXPECT_EQ(cluster.last_view().active.contains(0), failure < 3);
    EXPECT_EQ(cluster.last_view().drained.size(), failure < 3 ? 0 : 1);
  }
}

TEST(Retries, AMachineWhoseRanksGetOnElsewhereIsDrainedAtARestartWithinItsProbation) {
  for (const Time later : {10s, 310s}) {
    Running cluster(5);
    for (int failure = 0; failure < 2; ++failure) {
      crash_on(cluster, 2);
      cluster.run_for(4s);
    }
    cluster.run_for(later);
    cluster.crash(1);
    cluster.run_for(15s);
    EXPECT_EQ(cluster.views().size(), 4);
    EXPECT_EQ(cluster.last_view().drained.contains(2), later < cluster.settings.probation());
  }
}

TEST(Retries, ABugThatStrikesOneRankNowAndThenDrainsNoMachine) {
  constexpr int kRank = 5;
  Running cluster(5, 2);
  for (int failure = 0; failure < 20; ++failure) {
    cluster.show(Seating(cluster.settings, cluster.last_view()).member_of_rank(kRank), {},
                 {.trouble = Trouble::crash, .exit_code = 1, .rank = kRank});
    cluster.run_for(10s);
    EXPECT_EQ(cluster.last_view().drained.size(), 0);
  }
  EXPECT_EQ(cluster.views().size(), 21);
}

TEST(Retries, ABugThatAlwaysStrikesOneMachineFirstNeverDrainsIt) {
  for (const MemberId quickest : {0, 1, 2}) {
    Running cluster(5, 2);
    cluster.program.step = 1000s;
    cluster.run_for(4s);
    for (int failure = 0; failure < 3; ++failure) {
      const std::size_t starts = cluster.views().size();
      for (int next = 0; next < 3 && cluster.views().size() == starts; ++next) {
        crash_on(cluster, static_cast<MemberId>((quickest + next) % 3));
        cluster.run_for(500ms);
      }
      cluster.run_for(4s);
      EXPECT_TRUE(cluster.last_view().active.contains(quickest));
      EXPECT_EQ(cluster.last_view().drained.size(), 0);
    }
    cluster.expect_exits(1, 5s);
  }
}

TEST(Retries, CrashesThatStayWithMachinesDrainThemOneAfterAnother) {
  Running cluster(7, 4);
  cluster.program.step = 1000s;
  cluster.run_for(4s);
  for (const MemberId sick : {1, 3, 4, 5}) {
    for (int failure = 0; failure < 3; ++failure) {
      const Seating seating(cluster.settings, cluster.last_view());
      const int rank = seating.first_rank(seating.seat_of(sick));
      cluster.show(sick, {}, {.trouble = Trouble::crash, .exit_code = 139, .rank = rank});
      cluster.run_for(4s);
    }
  }
  EXPECT_THAT(cluster.seats(), testing::ElementsAre(0, 6, 2));
}

TEST(Retries, KillsDrainAMachineOnlyIfTheyKeepToItOrItLacksMemory) {
  for (const auto& [machines, kills, lacks_memory, drained] :
       {std::tuple(3, 12, false, 0), {1, 2, false, 1}, {2, 4, true, 2}}) {
    Running cluster(5, 2);
    cluster.program.step = 1000s;
    for (int kill = 0; kill < kills; ++kill) {
      cluster.show(
          kill % machines, {},
          {.trouble = Trouble::interference, .exit_code = 137, .is_out_of_memory = lacks_memory});
      cluster.run_for(2s);
    }
    EXPECT_EQ(cluster.last_view().drained.size(), drained);
  }
}

TEST(Retries, DamagedMessagesDrainTheEndThatTheyShare) {
  for (const bool sends : {true, false}) {
    Running cluster(5, 2);
    for (const MemberId other : {0, 2}) {
      const Seating seating(cluster.settings, cluster.last_view());
      cluster.show(sends ? other : 1,
                   {.damaged_from = seating.first_rank(seating.seat_of(sends ? 1 : other))},
                   {.trouble = Trouble::crash, .exit_code = 70});
      cluster.run_for(2s);
    }
    EXPECT_THAT(cluster.last_view().drained.list(), testing::ElementsAre(1));
  }
}

TEST(Retries, DamageWithinOnePairDrainsNeitherEndWhileThereIsASpare) {
  Running cluster(5, 2);
  const auto damage_from = [&](MemberId sender) {
    const Seating seating(cluster.settings, cluster.last_view());
    cluster.show(1, {.damaged_from = seating.first_rank(seating.seat_of(sender))},
                 {.trouble = Trouble::crash, .exit_code = 70});
    cluster.run_for(2s);
  };
  damage_from(2);
  damage_from(2);
  EXPECT_THAT(cluster.seats(), testing::ElementsAre(0, 1, 3));
  EXPECT_EQ(cluster.last_view().drained.size(), 0);
  damage_from(3);
  EXPECT_THAT(cluster.last_view().drained.list(), testing::ElementsAre(1));
}

TEST(Retries, AStopEndsRanksThatOnlySeemBusy) {
  Running cluster(3);
  cluster.program.step = 100'000s;
  cluster.program.still_saves = 1;
  cluster.run_for(1s);
  cluster.request_stop(0);
  for (int look = 0; look < 125 && !cluster.ending(1); ++look) {
    cluster.show(1, {.in_run = true, .moved = true, .unstopped = {1}});
    cluster.run_for(30s);
  }
  EXPECT_GT(cluster.now(), 3600s);
  cluster.expect_exits(70, 1s);
}

TEST(Retries, AStopLastsAsLongAsItsArchiveIsWritten) {
  Running cluster(3);
  cluster.program.step = 100'000s;
  cluster.program.still_saves = 1;
  cluster.run_for(1s);
  cluster.request_stop(0);
  for (int look = 0; look < 130; ++look) {
    cluster.show(1, {.in_run = true, .moved = true, .unstopped = {1}, .sbx_has_worked = true});
    cluster.run_for(30s);
  }
  for (MemberId member = 0; member < 3; ++member) EXPECT_FALSE(cluster.ending(member));
}

TEST(Retries, AFatalCodeIsNeverRetried) {
  Running cluster(4, 1);
  cluster.program.failure = Trouble::fatal;
  cluster.fail_rank(1, Trouble::fatal);
  cluster.expect_exits(66, 1s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Retries, AStallIsSixtySecondsOrTenSteps) {
  for (const auto& [step, limit] : {std::pair<Time, Time>{100ms, 60s}, {20s, 200s}}) {
    Running cluster(3);
    cluster.program.step = step;
    cluster.run_for(100s);
    cluster.run_until_step(step);
    cluster.program.step = 1000s;
    cluster.run_until_step(step);
    cluster.run_for(limit - 2s);
    EXPECT_EQ(cluster.views().size(), 1);
    cluster.run_for(5s);
    EXPECT_THAT(cluster.last_view().cause, HasSubstr("no progress"));
  }
}

TEST(Retries, AStallIsTenTestStepsHoweverQuickTheRealOnesAre) {
  StallTimer timer(0s, 60s, 0);
  for (int step = 1; step <= 3; ++step) timer.tested(step * 30s, step);
  for (int step = 1; step <= 1000; ++step) timer.reached(100s + step * 1s, step);
  timer.tested(1100s, 4);
  timer.progress(1100s);
  EXPECT_FALSE(timer.stalled(1399s));
  EXPECT_TRUE(timer.stalled(1401s));
}

TEST(Retries, AProgramWithoutAPulseIsNeverStalled) {
  Cluster cluster(3, 0, 1);
  cluster.program.pulses = false;
  cluster.boot_all();
  cluster.run_for(1000s);
  EXPECT_EQ(cluster.views().size(), 1);
}

}  // namespace
}  // namespace sbx::launch::sim
