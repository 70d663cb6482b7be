// One story for each rule of membership, on the simulated cluster at the default timeouts.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "launch/membership/verdict.hpp"
#include "sim/cluster.hpp"

namespace sbx::launch::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

/// A cluster whose job has made its first steps.
struct Running : Cluster {
  explicit Running(int members, int spares = 0) : Cluster(members, spares, 1) {
    boot_all();
    EXPECT_TRUE(run_until_step(2s));
    run_for(2s);
  }

  [[nodiscard]] std::vector<MemberId> seats() const {
    const Seating seating(settings, last_view().active);
    std::vector<MemberId> members(seating.seats());
    for (int seat = 0; seat < seating.seats(); ++seat) members[seat] = seating.member(seat);
    return members;
  }

  void expect_exits(int exit_code, Time limit) {
    ASSERT_TRUE(run_until_all_left(limit));
    for (MemberId member = 0; member < settings.size(); ++member) {
      if (ending(member)) {
        EXPECT_EQ(ending(member)->exit_code, exit_code) << member;
      }
    }
  }

  void finish() {
    program.steps = 100;
    expect_exits(0, 15s);
  }
};

TEST(Membership, OneNodeIsItsOwnMajority) {
  Running cluster(1);
  cluster.fail_rank(0, Trouble::crash);
  EXPECT_TRUE(cluster.run_until_step(1s));
  cluster.finish();
}

TEST(Membership, AFirstStartNeedsEveryMember) {
  Cluster cluster(5, 1, 1);
  for (MemberId member = 0; member < 4; ++member) cluster.boot(member);
  EXPECT_FALSE(cluster.run_until_step(100s));
  ASSERT_TRUE(cluster.run_until_all_left(30s));
  EXPECT_THAT(cluster.ending(0)->cause,
              HasSubstr("needs every member: 1 of 5 did not answer (m4)"));
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(1s));
}

TEST(Membership, AFirstStartGetsPastACutLink) {
  Cluster cluster(3, 0, 1);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 3; };
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(30s));
}

TEST(Membership, AnySilentMachineOfSixteenCostsUnderSevenSeconds) {
  for (MemberId victim = 0; victim < 16; ++victim) {
    Running cluster(16);
    cluster.crash(victim);
    EXPECT_TRUE(cluster.run_until_step(7s));
    EXPECT_EQ(cluster.last_view().active.size(), 15);
    EXPECT_EQ(cluster.last_view().cause, fmt::format("m{} went silent", victim));
  }
}

TEST(Membership, ARefusedPortIsNoticedAtOnce) {
  Running cluster(4);
  cluster.crash(0, true);
  EXPECT_TRUE(cluster.run_until_step(2s));
}

TEST(Membership, ASpareTakesTheEmptySeat) {
  Running cluster(6, 2);
  cluster.crash(1);
  ASSERT_TRUE(cluster.run_until_step(7s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 4, 2, 3));
  cluster.finish();
}

TEST(Membership, ANodeThatReturnsWithAnEmptyDiskStandsByAndThenVotes) {
  Running cluster(3);
  cluster.crash(2);
  ASSERT_TRUE(cluster.run_until_step(7s));
  cluster.boot(2, Disk::empty);
  cluster.run_for(10s);
  EXPECT_EQ(cluster.views().size(), 2);
  cluster.crash(0);
  ASSERT_TRUE(cluster.run_until_step(7s));
  EXPECT_THAT(cluster.seats(), ElementsAre(1, 2));
}

TEST(Membership, ANodeThatCannotCatchUpDoesNotVote) {
  Running cluster(3);
  cluster.crash(0);
  cluster.boot(2, Disk::empty);
  EXPECT_FALSE(cluster.run_until_step(60s));
  cluster.boot(0);
  EXPECT_TRUE(cluster.run_until_step(3s));
}

TEST(Membership, AfterAPowerCutAMajorityGoesOnWithoutTheRest) {
  for (const int members : {4, 100}) {
    Running cluster(members);
    for (MemberId member = 0; member < members; ++member) cluster.crash(member);
    for (MemberId member = 1; member < members; ++member) cluster.boot(member);
    EXPECT_TRUE(cluster.run_until_step(15s));
    EXPECT_EQ(cluster.last_view().active.size(), members - 1);
  }
}

TEST(Membership, TheLeaderMayDieAtAnyMomentOfARecovery) {
  for (Time moment = 0ms; moment < 60ms; ++moment) {
    Running cluster(5);
    cluster.fail_rank(3, Trouble::crash);
    cluster.run_for(moment);
    cluster.crash(0);
    EXPECT_TRUE(cluster.run_until_step(8s)) << moment.count();
  }
}

TEST(Membership, NeitherHalfRunsAndBothSayWhy) {
  Running cluster(6);
  cluster.cut = [](MemberId from, MemberId to) { return from / 3 != to / 3; };
  cluster.expect_exits(70, 130s);
  EXPECT_EQ(cluster.views().size(), 1);
  EXPECT_THAT(cluster.ending(5)->cause, HasSubstr("no majority: 3 of 6 did not answer"));
}

TEST(Membership, AMinorityThatReturnsDoesNotStopTheJob) {
  Running cluster(7);
  cluster.cut = [](MemberId from, MemberId to) { return (from < 3) != (to < 3); };
  cluster.run_for(60s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  cluster.run_for(20s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_THAT(cluster.seats(), ElementsAre(3, 4, 5, 6));
}

TEST(Membership, AMachineThatIsOnlyDeafOrOnlyMuteIsLeftOut) {
  for (const bool deaf : {false, true}) {
    Running cluster(5);
    cluster.cut = [deaf](MemberId from, MemberId to) { return (deaf ? to : from) == 0; };
    ASSERT_TRUE(cluster.run_until_step(10s));
    EXPECT_THAT(cluster.seats(), ElementsAre(1, 2, 3, 4));
  }
}

TEST(Membership, ACutThatTheRanksDoNotNeedCostsNothing) {
  Running cluster(16);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 1; };
  cluster.run_for(60s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Membership, ACutBetweenRanksIsFoundThoughTheirNodesAreNotNeighbours) {
  Running cluster(70);
  cluster.cut = [](MemberId from, MemberId to) { return from == 35 && to == 5; };
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_EQ(cluster.last_view().cause, "m5 cannot reach m35");
  EXPECT_EQ(cluster.last_view().active.size(), 69);
}

TEST(Membership, PausingEveryMachineAtOnceCostsNoRestart) {
  Running cluster(5);
  for (MemberId member = 0; member < 5; ++member) cluster.pause(member, 600s + member * 300ms);
  cluster.run_for(620s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Membership, ReplacedRanksThatWakeUpFencedDoNotEndTheJob) {
  Running cluster(3);
  cluster.cut = [](MemberId from, MemberId to) { return from == 0 || to == 0; };
  cluster.pause(0, 20s);
  cluster.run_for(21s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  cluster.run_for(10s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_TRUE(cluster.run_until_step(1s));
}

TEST(Membership, AnIdleHolderIsTakenInWhenTheRestartNeedsIt) {
  Running cluster(5, 1);
  cluster.program.needs = 1;
  cluster.crash(1);
  EXPECT_FALSE(cluster.run_until_step(100s));
  cluster.boot(1);
  ASSERT_TRUE(cluster.run_until_step(2s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Membership, AHolderIsTakenInAtAnyStepButOnlyWhileItIsMissed) {
  for (const Time away : {20s, 40s}) {
    Running cluster(5, 1);
    cluster.program.needs = 1;
    cluster.program.needs_at = 45;
    cluster.program.holder_wait = 30s;
    cluster.crash(1);
    cluster.run_for(away);
    cluster.boot(1);
    cluster.run_for(5s);
    EXPECT_GT(cluster.step(), 45);
    EXPECT_EQ(cluster.last_view().active.contains(1), away < 30s);
  }
}

TEST(Membership, AHolderGetsItsTurnWhereEveryRankHasItsOwnMachine) {
  Cluster cluster(5, 1, 1);
  cluster.settings.ranks = 4;
  cluster.boot_all();
  cluster.run_for(2s);
  cluster.program.needs = 1;
  cluster.crash(1);
  EXPECT_FALSE(cluster.run_until_step(20s));
  cluster.boot(1);
  EXPECT_TRUE(cluster.run_until_step(2s));
}

TEST(Membership, AStartThatSticksIsTriedAgain) {
  Running cluster(5, 1);
  cluster.program.start = 1s;
  cluster.fail_rank(0, Trouble::crash);
  cluster.cut = [](MemberId from, MemberId to) { return from == 2 && to == 1; };
  cluster.run_for(3s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  ASSERT_TRUE(cluster.run_until_step(65s));
  EXPECT_THAT(cluster.last_view().cause, HasSubstr("outside a Run"));
}

TEST(Membership, ACutThatHoldsUpAStartIsFoundThoughTheNodesAreNotNeighbours) {
  Cluster cluster(71, 1, 1);
  cluster.program.start = 1s;
  cluster.cut = [](MemberId from, MemberId to) { return from == 35 && to == 5; };
  cluster.boot_all();
  ASSERT_TRUE(cluster.run_until_step(50s));
  EXPECT_THAT(cluster.last_view().cause, HasSubstr("cannot reach"));
  EXPECT_TRUE(cluster.last_view().active.contains(70));
}

TEST(Membership, ARankThatSleepsForAnHourBeforeItsRunGetsThere) {
  Cluster cluster(3, 0, 1);
  cluster.program.start = 3600s;
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(2 * 3600s));
  EXPECT_EQ(cluster.views().size(), 4);
}

TEST(Membership, AMachineWhoseRanksHangBeforeTheirRunIsReplaced) {
  Cluster cluster(5, 1, 1);
  cluster.program.start = 1s;
  cluster.sick[1] = Ailment::hangs;
  cluster.boot_all();
  ASSERT_TRUE(cluster.run_until_step(400s));
  EXPECT_THAT(cluster.last_view().active.list(), ElementsAre(0, 2, 3, 4));
}

TEST(Membership, SparesThatShareAFaultDoNotEndTheJob) {
  for (const int spares : {3, 5}) {
    Running cluster(6 + spares, spares);
    for (MemberId spare = 6; spare < 6 + spares; ++spare) cluster.sick[spare] = Ailment::crashes;
    cluster.crash(2);
    ASSERT_TRUE(cluster.run_until_step(20s));
    EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 3, 4, 5));
    cluster.finish();
  }
}

TEST(Membership, SparesAddOnlyOneStartToABugThatRepeats) {
  Running cluster(9, 4);
  cluster.program.fails_at = 45;
  cluster.expect_exits(70, 30s);
  EXPECT_EQ(cluster.views().size(), 6);
}

TEST(Membership, AJobKeepsItsIdUntilTheCommandIsGivenAgain) {
  Running cluster(5, 1);
  const JobId first = cluster.last_view().job;
  cluster.boot(0);
  ASSERT_TRUE(cluster.run_until_step(10s));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.last_view().job, first);
  // One idle node lingers, and the others are killed and started again.
  for (const MemberId member : cluster.seats()) cluster.boot(member);
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_NE(cluster.last_view().job, first);
}

TEST(Membership, AFailureThatRepeatsEndsTheJobWithItsCause) {
  Running cluster(4);
  cluster.program.fails_at = 45;
  cluster.expect_exits(70, 30s);
  EXPECT_EQ(cluster.views().size(), 5);
  EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("past step 45: a rank failed"));
}

TEST(Membership, FailuresWithProgressBetweenThemNeverEndTheJob) {
  Running cluster(4);
  for (int failure = 0; failure < 100; ++failure) {
    cluster.fail_rank(failure % 4, Trouble::crash);
    cluster.run_for(2s);
  }
  EXPECT_EQ(cluster.views().size(), 101);
}

TEST(Membership, AMachineThatFailuresFollowIsReplaced) {
  for (const Ailment ailment : {Ailment::crashes, Ailment::says_so}) {
    Running cluster(5, 1);
    cluster.sick[1] = ailment;
    ASSERT_TRUE(cluster.run_until_step(3s));
    EXPECT_THAT(cluster.seats(), ElementsAre(0, 4, 2, 3));
    EXPECT_EQ(cluster.views().size(), 3);
    EXPECT_THAT(cluster.last_view().drained_for, HasSubstr("pointed at m1"));
    cluster.finish();
  }
}

TEST(Membership, FailuresOfEveryMachineAtOnceDrainNone) {
  Running cluster(5, 1);
  for (int outage = 0; outage < 3; ++outage) {
    for (MemberId member = 0; member < 5; ++member) cluster.boot(member);
    ASSERT_TRUE(cluster.run_until_step(10s));
  }
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 2, 3));
}

TEST(Membership, AHolderWhoseDiskIsDeadCostsOneWait) {
  Running cluster(5, 1);
  cluster.program.needs = 1;
  cluster.program.holder_wait = 20s;
  cluster.break_disk(1, true);
  cluster.crash(3);
  ASSERT_TRUE(cluster.run_until_step(32s));
  EXPECT_EQ(cluster.views().size(), 2);
}

TEST(Membership, ASlowMachineIsReplacedWithoutALostStep) {
  Running cluster(5, 1);
  cluster.sick[0] = Ailment::slow;
  cluster.run_for(5s);
  EXPECT_THAT(cluster.seats(), ElementsAre(4, 1, 2, 3));
  EXPECT_EQ(cluster.last_view().cause, "m0 is ill");
  EXPECT_EQ(cluster.steps_repeated(), 0);
  cluster.finish();
  EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("its results are on m4"));
}

TEST(Membership, AStopRequestWinsOverAMigration) {
  Running cluster(5, 1);
  cluster.request_stop(2);
  cluster.sick[0] = Ailment::slow;
  cluster.expect_exits(75, 5s);
}

TEST(Membership, AMachineThatReturnsIsTakenBackUnlessItKeepsLeaving) {
  Running cluster(4);
  cluster.program.takes_back = true;
  for (const Time probation : {0s, 300s}) {
    cluster.crash(2);
    ASSERT_TRUE(cluster.run_until_step(7s));
    const std::int64_t repeated = cluster.steps_repeated();
    cluster.boot(2);
    cluster.run_for(probation);
    EXPECT_EQ(cluster.seats().size(), 3);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.seats().size(), 4);
    EXPECT_EQ(cluster.steps_repeated(), repeated);
  }
}

TEST(Membership, AMachineThatStaysSlowIsTriedEverMoreSeldom) {
  Running cluster(4);
  cluster.program.takes_back = true;
  cluster.sick[3] = Ailment::slow;
  cluster.run_for(2000s);  // It is tried after 300 s and 600 s more; the next would take 1,200.
  EXPECT_EQ(cluster.views().size(), 6);
}

TEST(Membership, FailuresWithSavesBetweenThemNeverEndTheJob) {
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

TEST(Membership, AFatalCodeIsNeverRetried) {
  Running cluster(4, 1);
  cluster.program.failure = Trouble::fatal;
  cluster.fail_rank(1, Trouble::fatal);
  cluster.expect_exits(66, 1s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Membership, AStallIsSixtySecondsOrTenSteps) {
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

TEST(Membership, AProgramWithoutAPulseIsNeverStalled) {
  Cluster cluster(3, 0, 1);
  cluster.program.pulses = false;
  cluster.boot_all();
  cluster.run_for(1000s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Membership, AStopRequestEndsTheJobHoweverTheRanksEnd) {
  Running cluster(4);
  cluster.request_stop(2);
  cluster.fail_rank(0, Trouble::crash);
  cluster.expect_exits(75, 1s);
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(1s));
}

TEST(Membership, ANodeThatIsStartedEarlyDoesNotReportTheLastJobsSuccess) {
  Running cluster(3);
  cluster.finish();
  EXPECT_THAT(cluster.ending(2)->cause, HasSubstr("its results are on m0"));
  cluster.begin_next_job(true);
  cluster.boot(1);
  ASSERT_TRUE(cluster.run_until_all_left(130s));
  EXPECT_EQ(cluster.ending(1)->exit_code, 70);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Membership, TheCommandMayBeGivenAgainTheMomentThatEachNodeExits) {
  for (int seed = 0; seed < 200; ++seed) {
    Cluster cluster(5, 1, seed);
    cluster.conditions.delay = cluster.draw(40ms);
    cluster.program = {.fails_at = 5, .failure = Trouble::stopped};
    cluster.boot_all();
    std::set<MemberId> again;
    const auto rerun = [&] {
      for (MemberId member = 0; member < 5; ++member) {
        if (!cluster.ending(member)) continue;
        EXPECT_TRUE(again.insert(member).second) << seed;
        cluster.program.fails_at.reset();
        cluster.boot(member);
      }
      return again.size() == 5;
    };
    ASSERT_TRUE(cluster.run_until(rerun, 5s)) << seed;
    EXPECT_TRUE(cluster.run_until_step(2s)) << seed;
  }
}

TEST(Membership, AJobOnNewStoresDoesNotTakeTheLastJobsEndingForItsOwn) {
  for (int seed = 0; seed < 200; ++seed) {
    Cluster cluster(seed % 2 == 0 ? 5 : 24, 1, seed);
    cluster.conditions.delay = cluster.draw(40ms);
    cluster.conditions.sync = cluster.draw(400ms);
    cluster.program = {.fails_at = 5, .failure = Trouble::stopped};
    cluster.boot_all();
    std::set<MemberId> again;
    const auto start_the_next = [&] {
      for (MemberId member = 0; member < cluster.settings.size(); ++member) {
        if (!cluster.ending(member)) continue;
        EXPECT_TRUE(again.insert(member).second) << seed;
        cluster.boot(member, Disk::empty);
      }
      return std::ssize(again) == cluster.settings.size();
    };
    ASSERT_TRUE(cluster.run_until(start_the_next, 10s)) << seed;
    const auto all_run = [&] {
      return cluster.known(0).running() && cluster.known(0).ending.round == 0;
    };
    ASSERT_TRUE(cluster.run_until(all_run, 5s)) << seed;
  }
}

TEST(Membership, ANewCommandThatNeverRanIsNotTakenForFinished) {
  Running cluster(3);
  cluster.finish();
  cluster.begin_next_job(false);
  for (int attempt = 0; attempt < 2; ++attempt) {
    cluster.boot(1);
    ASSERT_TRUE(cluster.run_until_all_left(130s));
    EXPECT_EQ(cluster.ending(1)->exit_code, 70);
  }
}

TEST(Membership, ANodeThatSleptThroughItsJobsEndStaysOutOfTheNext) {
  Running cluster(5);
  cluster.pause(4, 40s);
  cluster.program.steps = 100;
  cluster.run_for(30s);
  cluster.begin_next_job(false);
  cluster.program.steps = 1'000'000;
  for (MemberId member = 0; member < 4; ++member) cluster.boot(member);
  cluster.run_for(15s);
  cluster.fail_rank(0, Trouble::crash);
  EXPECT_TRUE(cluster.run_until_step(10s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 2, 3));
}

/// What one member does with the messages that a test hands it.
struct Lone final : Effects {
  void send(MemberId /*to*/, const Gossip& /*gossip*/) override {}
  void sync(const Record& /*record*/) override { syncing = true; }
  void start_ranks(const View& /*view*/) override { ranks_up = true; }
  void stop_ranks(bool /*gently*/) override { ranks_up = false; }
  void say(const std::string& /*news*/) override {}
  void leave(const Ending& /*ending*/) override {}

  void hear(MemberId from, const Knowledge& known, bool witness = false) {
    member.receive(from, {.knowledge = std::make_shared<Knowledge>(known),
                          .stamp = {2, 0},
                          .echo = {1, 0},
                          .witness = witness});
    for (int turn = 0; turn < 3; ++turn) {
      member.advance(0ms);
      if (std::exchange(syncing, false) && disk_works) member.synced();
    }
  }

  Settings settings{.members = {"a", "b", "c", "d", "e"}, .ranks = 2, .limits = {}};
  Membership member{settings, {.life = 1}, *this};
  bool syncing = false;
  bool disk_works = true;
  bool ranks_up = false;
};

Knowledge in_round(Round round) {
  Knowledge known;
  known.roll_call.round = round;
  return known;
}

TEST(Membership, TwoViewsOfOneRoundNeverAddUpToAFinish) {
  Knowledge ours = in_round(1);
  ours.view = {.round = 1, .job = 7};
  Knowledge rival = ours;
  for (const MemberId member : {0, 1}) ours.view.active.insert(member);
  for (const MemberId member : {1, 2}) rival.view.active.insert(member);
  rival.activity.done.insert(1);
  EXPECT_NE(ours.view.id(), rival.view.id());

  Lone node;
  node.hear(1, in_round(1));
  node.hear(1, ours);
  ASSERT_TRUE(node.ranks_up);
  node.hear(2, rival);
  EXPECT_FALSE(node.ranks_up);
  node.member.ranks_finished();
  EXPECT_EQ(node.member.known().activity.done, rival.activity.done);
  EXPECT_EQ(node.member.known().view, rival.view);
  EXPECT_EQ(node.member.known().roll_call.round, 2);
}

TEST(Membership, ARollCallIsAnsweredOnlyOnceThePromiseIsDurable) {
  Lone node;
  node.hear(1, in_round(1));
  EXPECT_TRUE(node.member.known().roll_call.present.contains(0));
  node.disk_works = false;
  node.hear(1, in_round(2));
  EXPECT_FALSE(node.member.known().roll_call.present.contains(0));
}

TEST(Membership, CatchingUpTakesMoreThanHalfOfTheOthers) {
  for (const int witnesses : {2, 3}) {
    Lone node;
    for (MemberId from = 1; from <= witnesses; ++from) node.hear(from, in_round(1), true);
    node.hear(1, in_round(2), true);
    EXPECT_EQ(node.member.known().roll_call.voters.contains(0), witnesses == 3);
  }
}

TEST(Membership, ALeaderRepeatsAnEndingThatMayHaveWon) {
  Knowledge known = in_round(3);
  known.view = {.round = 1};
  known.view.active.insert(0);
  known.proposal = {.round = 2, .ending = {.round = 2, .exit_code = 75}};
  known.roll_call.present.insert(0);
  EXPECT_EQ(verdict(Lone().settings, known, 1).ending, known.proposal.ending);
}

class AtScale : public testing::TestWithParam<int> {};

TEST_P(AtScale, StartsAndRecoversWithFewContacts) {
  const int members = GetParam();
  Cluster cluster(members, members / 100, 1);
  const auto time_to_step = [&](const char* what) {
    const Time start = cluster.now();
    const std::int64_t messages = cluster.messages();
    ASSERT_TRUE(cluster.run_until_step(15s)) << what;
    fmt::print("{} nodes, {}: {:.1f} s, {} messages a node, at most {} contacts\n", members, what,
               seconds(cluster.now() - start), (cluster.messages() - messages) / members,
               cluster.most_contacts());
  };
  cluster.boot_all();
  time_to_step("start");
  cluster.crash(0);
  time_to_step("first machine lost");
  cluster.cut = [=](MemberId from, MemberId to) {
    return (from < members / 8) != (to < members / 8);
  };
  time_to_step("an eighth cut off");
  EXPECT_EQ(cluster.views().size(), 3);
  EXPECT_EQ(cluster.last_view().active.size(), members - members / 8);
  EXPECT_LT(cluster.most_contacts(), 160);
}

class SlowLinks : public AtScale {};

TEST_P(SlowLinks, CostNoHealthyMachine) {
  const int members = GetParam();
  Cluster cluster(members, 0, 1);
  cluster.conditions.first_packet = 4s;
  for (MemberId member = 0; member < members; ++member) {
    cluster.after(cluster.draw(10s), [&, member] { cluster.boot(member); });
  }
  ASSERT_TRUE(cluster.run_until_step(60s));
  EXPECT_EQ(cluster.last_view().active.size(), members);
  const Time start = cluster.now();
  cluster.crash(1);
  ASSERT_TRUE(cluster.run_until_step(60s));
  fmt::print("{} nodes with slow first packets: {:.1f} s to start, {:.1f} s to recover\n", members,
             seconds(start), seconds(cluster.now() - start));
  EXPECT_LT(cluster.now() - start, 12s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_EQ(cluster.last_view().active.size(), members - 1);
}

INSTANTIATE_TEST_SUITE_P(Nodes, AtScale, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(Nodes, SlowLinks, testing::Values(130));
// These take minutes: run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Nodes, SlowLinks, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(DISABLED_Nodes, AtScale, testing::Values(10'000));

}  // namespace
}  // namespace sbx::launch::sim
