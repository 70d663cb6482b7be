// Which machines get ranks, on the simulated cluster at the default timeouts.
#include "../sim/running.hpp"
#include "launch/membership/choice.hpp"
#include "launch/membership/decision.hpp"

namespace sbx::launch::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Seats, ASpareTakesTheEmptySeat) {
  Running cluster(6, 2);
  cluster.crash(1);
  ASSERT_TRUE(cluster.run_until_step(7s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 4, 2, 3));
  cluster.finish();
}

TEST(Seats, ASpareKeepsItsSeatWhenAnEarlierOneFallsEmpty) {
  Running cluster(7, 2);
  for (const MemberId lost : {3, 1}) {
    cluster.crash(lost);
    ASSERT_TRUE(cluster.run_until_step(7s));
  }
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 6, 2, 5, 4));
  cluster.finish();
}

TEST(Seats, SlowMachinesBecomeTheLastSparesAndAreNotDrained) {
  const Settings settings{
      .members = std::vector<std::string>(8), .ranks = 5, .spares = 3, .limits = {}};
  Knowledge known;
  const auto restart = [&](const std::vector<MemberId>& slow, const std::vector<MemberId>& lost) {
    known.roll_call = {.round = known.view.round + 1};
    known.activity = {};
    for (const MemberId member : slow) known.activity.slow.insert(member);
    if (!slow.empty()) known.report = {.incarnation = known.view.round, .trouble = Trouble::slow};
    for (MemberId member = 0; member < settings.size(); ++member) {
      if (std::ranges::count(lost, member) == 0) known.roll_call.add(member, member < 5 ? 2 : 0);
    }
    known.roll_call.survivors = known.roll_call.present;
    known.view = decide(settings, known, 1).value_or(Proposal{}).view;
    EXPECT_EQ(known.view.drained.size(), 0);
    const Seating seating(settings, known.view);
    std::vector<MemberId> members(seating.seats());
    for (int seat = 0; seat < seating.seats(); ++seat) members[seat] = seating.member(seat);
    return members;
  };
  EXPECT_THAT(restart({}, {}), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(restart({2, 4}, {}), ElementsAre(0, 1, 5, 3, 6));
  EXPECT_EQ(known.view.suspects.size(), 0);
  EXPECT_THAT(restart({}, {1}), ElementsAre(0, 7, 5, 3, 6));
  EXPECT_THAT(restart({}, {1, 3}), ElementsAre(0, 7, 5, 2, 6));
}

TEST(Seats, AMachineThatIsOnlyDeafOrOnlyMuteIsLeftOut) {
  for (const bool deaf : {false, true}) {
    Running cluster(5);
    cluster.cut = [deaf](MemberId from, MemberId to) { return (deaf ? to : from) == 0; };
    ASSERT_TRUE(cluster.run_until_step(10s));
    EXPECT_THAT(cluster.seats(), ElementsAre(1, 2, 3, 4));
  }
}

TEST(Seats, AnIdleHolderIsTakenInWhenTheRestartNeedsIt) {
  Running cluster(5, 1);
  cluster.program.needs = 1;
  cluster.crash(1);
  EXPECT_FALSE(cluster.run_until_step(100s));
  cluster.boot(1);
  ASSERT_TRUE(cluster.run_until_step(2s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 2, 3, 4));
}

TEST(Seats, AHolderIsTakenInAtAnyStepButOnlyWhileItIsMissed) {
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

TEST(Seats, AHolderGetsItsTurnWhereEveryRankHasItsOwnMachine) {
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

TEST(Seats, TheTurnsOfIdleHoldersAreNoFailures) {
  constexpr int kSeats = 12;
  Cluster cluster(2 * kSeats, kSeats, 1);
  cluster.settings.ranks = kSeats;
  cluster.settings.limits.failures = 1;
  cluster.program = {.holder_wait = 20s, .has_pieces = true};
  cluster.boot_all();
  for (MemberId member = 1; member < kSeats; ++member) {
    cluster.run_for(15s);
    cluster.crash(member);
  }
  cluster.run_for(15s);
  for (MemberId member = 1; member < kSeats; ++member) cluster.boot(member);
  cluster.run_for(15s);
  cluster.program.needs = kSeats;
  cluster.crash(kSeats);
  const std::size_t views = cluster.views().size();
  cluster.run_for(60s);
  EXPECT_GT(cluster.views().size(), views + kStrikesPerFailure);
  EXPECT_TRUE(cluster.alive(0));
}

TEST(Seats, TheHoldersOfTheNewestSaveAreSeatedTogether) {
  Cluster cluster(7, 3, 1);
  cluster.settings.ranks = 4;
  cluster.program = {.holder_wait = 20s, .has_pieces = true};
  cluster.boot_all();
  for (const MemberId member : {0, 1, 2}) {
    cluster.run_for(15s);
    cluster.crash(member);
  }
  cluster.run_for(15s);
  for (const MemberId member : {0, 1, 2}) cluster.boot(member);
  cluster.run_for(15s);
  for (const MemberId member : {4, 5, 6}) cluster.crash(member);
  EXPECT_FALSE(cluster.run_until_step(10s));
  for (const MemberId member : {4, 5, 6}) cluster.boot(member);
  ASSERT_TRUE(cluster.run_until_step(30s));
  EXPECT_EQ(cluster.saves_passed_over(), 0);
}

TEST(Seats, AHolderAsksAgainOnceItsLinksHaveHealed) {
  Running cluster(6, 1, {.holder_wait = 60s, .all_to_all = true, .has_pieces = true});
  cluster.cut = [](MemberId from, MemberId to) {
    return std::max(from, to) == 3 && std::min(from, to) < 2;
  };
  cluster.crash(4);
  EXPECT_FALSE(cluster.run_until_step(40s));
  cluster.cut = [](MemberId, MemberId) { return false; };
  ASSERT_TRUE(cluster.run_until_step(60s));
  EXPECT_EQ(cluster.saves_passed_over(), 0);
}

TEST(Seats, SparesDoNotStartOverWhileEveryMachineWithPiecesReboots) {
  Running cluster(5, 3, {.holder_wait = 20s, .has_pieces = true});
  for (const MemberId member : {0, 1}) cluster.crash(member);
  cluster.run_for(20s);
  for (const MemberId member : {0, 1}) cluster.boot(member);
  ASSERT_TRUE(cluster.run_until_step(30s));
  EXPECT_EQ(cluster.saves_passed_over(), 0);
  for (const MemberId member : {0, 1}) cluster.crash(member);
  EXPECT_TRUE(cluster.run_until_step(60s));
}

TEST(Seats, SparesWithAnotherRunsNewerPiecesDoNotKeepTheHoldersOut) {
  for (const int spares : {3, 4}) {
    Cluster cluster(4 + spares, spares, 1);
    cluster.settings.ranks = 4;
    cluster.program = {.holder_wait = 20s, .has_pieces = true};
    cluster.boot_all();
    cluster.run_for(5s);
    cluster.fail_rank(0, Trouble::stopped);
    ASSERT_TRUE(cluster.run_until_all_left(10s));
    for (MemberId spare = 4; spare < 4 + spares; ++spare) cluster.add_other_runs_pieces(spare, 2);
    cluster.boot_all();
    ASSERT_TRUE(cluster.run_until_step(60s));
    EXPECT_EQ(cluster.saves_passed_over(), 0);
  }
}

TEST(Seats, ANewMemberListSeatsThoseWithPieces) {
  Running cluster(5, 3, {.holder_wait = 20s, .has_pieces = true});
  for (MemberId member = 0; member < 5; ++member) cluster.crash(member);
  cluster.swap_places(0, 3);
  cluster.swap_places(1, 4);
  cluster.boot_all();
  ASSERT_TRUE(cluster.run_until_step(30s));
  EXPECT_THAT(cluster.seats(), ElementsAre(3, 4));
  EXPECT_EQ(cluster.saves_passed_over(), 0);
}

TEST(Seats, AMachineWhoseRanksHangBeforeTheirRunIsReplaced) {
  Cluster cluster(5, 1, 1);
  cluster.program.start = 1s;
  cluster.sick[1] = Ailment::hangs;
  cluster.boot_all();
  ASSERT_TRUE(cluster.run_until_step(400s));
  EXPECT_THAT(cluster.last_view().active.list(), ElementsAre(0, 2, 3, 4));
}

TEST(Seats, SparesThatShareAFaultDoNotEndTheJob) {
  for (const int spares : {3, 5}) {
    Running cluster(6 + spares, spares);
    for (MemberId spare = 6; spare < 6 + spares; ++spare) cluster.sick[spare] = Ailment::crashes;
    cluster.crash(2);
    ASSERT_TRUE(cluster.run_until_step(20s));
    EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 3, 4, 5));
    cluster.finish();
  }
}

TEST(Seats, ASpareThatLacksAnInputDoesNotEndTheJob) {
  Running cluster(5, 1);
  cluster.sick[4] = Ailment::refuses;
  cluster.crash(2);
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 3));
  cluster.finish();
}

TEST(Seats, BadInputOnTheMachinesThatTheJobHasRunOnEndsIt) {
  Running cluster(5, 1);
  cluster.crash(2);
  cluster.sick[1] = Ailment::refuses;
  cluster.run_for(20s);
  cluster.expect_exits(64, 1s);
  EXPECT_LE(cluster.views().size(), 3);
}

TEST(Seats, ASickSpareIsNotProvenByBeingInAJobsFirstStart) {
  Running cluster(4, 1, {.has_pieces = true});
  cluster.fail_rank(0, Trouble::stopped);
  cluster.expect_exits(75, 5s);
  cluster.sick[3] = Ailment::crashes;
  for (const MemberId member : {0, 1, 3}) cluster.boot(member);
  ASSERT_TRUE(cluster.run_until_step(60s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1));
}

TEST(Seats, ASickRackIsReplacedAtOnce) {
  Running cluster(26, 8);
  for (MemberId member = 2; member < 10; ++member) cluster.sick[member] = Ailment::crashes;
  ASSERT_TRUE(cluster.run_until_step(60s));
  EXPECT_EQ(cluster.views().size(), 3);
}

TEST(Seats, ARankThatFindsThreeSickMachinesInTurnGetsAFourth) {
  Running cluster(9);
  for (int crash = 0; crash < 10 && cluster.alive(0) && cluster.seats().front() < 3; ++crash) {
    const std::size_t views = cluster.views().size();
    cluster.program.fails_at = cluster.step();
    cluster.program.hangs = true;
    cluster.fail_rank(cluster.seats().front(), Trouble::crash);
    cluster.run_until([&] { return cluster.views().size() > views; }, 5s);
    cluster.run_for(1s);
  }
  cluster.program.fails_at.reset();
  cluster.finish();
}

TEST(Seats, AMachineWhoseFirewallLetsOnlyItsNodeThroughIsReplaced) {
  Running cluster(5, 1);
  cluster.sick[2] = Ailment::walled;
  ASSERT_TRUE(cluster.run_until_step(70s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 4, 3));
}

TEST(Seats, AJobWaitsForAMachineThatOneOfItsRunsLacks) {
  Running cluster(5, 0, {.least_machines = 5});
  cluster.crash(4);
  EXPECT_FALSE(cluster.run_until_step(60s));
  cluster.boot(4);
  EXPECT_TRUE(cluster.run_until_step(10s));
}

TEST(Seats, AMachineThatHoldsUpEveryStepIsReplaced) {
  Running cluster(5, 1);
  cluster.sick[2] = Ailment::blocks;
  ASSERT_TRUE(cluster.run_until_step(400s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 4, 3));
}

TEST(Seats, ACutBetweenFarMembersIsFoundEvenIfTheRanksNameNoPeer) {
  Running cluster(22, 1, {.all_to_all = true, .names_peers = false});
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 21 && from * to == 9 * 12; };
  ASSERT_TRUE(cluster.run_until_step(59s));
  EXPECT_TRUE(cluster.last_view().active.contains(21));
}

TEST(Seats, ABareMajorityWithWholeStoresResumes) {
  for (const int members : {3, 5}) {
    Running cluster(members);
    for (MemberId member = 0; member < members; ++member) cluster.crash(member);
    for (MemberId member = 0; member <= members / 2; ++member) cluster.boot(member);
    EXPECT_TRUE(cluster.run_until_step(100s));
  }
}

TEST(Seats, AMachineThatFailuresFollowIsReplaced) {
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

TEST(Seats, FailuresOfEveryMachineAtOnceDrainNone) {
  Running cluster(5, 1);
  for (int outage = 0; outage < 3; ++outage) {
    for (MemberId member = 0; member < 5; ++member) cluster.boot(member);
    ASSERT_TRUE(cluster.run_until_step(10s));
  }
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 1, 2, 3));
}

TEST(Seats, AHolderWhoseDiskIsDeadCostsOneWait) {
  Running cluster(5, 1);
  cluster.program.needs = 1;
  cluster.program.holder_wait = 20s;
  cluster.break_disk(1, true);
  cluster.crash(3);
  ASSERT_TRUE(cluster.run_until_step(32s));
  EXPECT_EQ(cluster.views().size(), 2);
}

TEST(Seats, ASlowMachineIsReplacedWithoutALostStep) {
  Running cluster(5, 1);
  cluster.sick[0] = Ailment::slow;
  cluster.run_for(5s);
  EXPECT_THAT(cluster.seats(), ElementsAre(4, 1, 2, 3));
  EXPECT_EQ(cluster.last_view().cause, "m0 is ill");
  EXPECT_EQ(cluster.steps_repeated(), 0);
  cluster.finish();
  EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("its results are on m4"));
}

TEST(Seats, AMachineThatReturnsIsTakenBackUnlessItKeepsLeaving) {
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

TEST(Seats, AMachineThatStaysSlowIsTriedEverMoreSeldom) {
  Running cluster(4);
  cluster.program.takes_back = true;
  cluster.sick[3] = Ailment::slow;
  cluster.run_for(2000s);  // It is tried after 300 s and 600 s more; the next would take 1,200.
  EXPECT_EQ(cluster.views().size(), 6);
}

/// Two crashes in a row point at a machine, which is sound from then on.
void drain(Running& cluster, MemberId member) {
  for (int crash = 0; crash < 2; ++crash) {
    cluster.fail_rank(member, Trouble::crash);
    cluster.run_for(3s);
  }
  ASSERT_TRUE(cluster.last_view().drained.contains(member));
}

TEST(Seats, ADrainedMachineIsTakenOnlyForTheCopies) {
  for (const int copies : {1, 2}) {
    Running cluster(3, 0, {.copies = copies});
    drain(cluster, 2);
    cluster.crash(1);
    ASSERT_TRUE(cluster.run_until_step(7s));
    EXPECT_EQ(cluster.seats().size(), copies);
    cluster.finish();
  }
}

TEST(Seats, OfTwoDrainedMachinesTheOneThatHasJustFailedStaysOut) {
  Running cluster(3);
  drain(cluster, 2);
  cluster.sick[0] = Ailment::says_so;
  cluster.fail_rank(0, Trouble::crash);
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_THAT(cluster.seats(), testing::UnorderedElementsAre(1, 2));
  cluster.finish();
}

TEST(Seats, ACutPairIsNeverSeated) {
  Running cluster(4, 1, {.all_to_all = true});
  drain(cluster, 2);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 1; };
  ASSERT_TRUE(cluster.run_until_step(15s));
  EXPECT_THAT(cluster.seats(), ElementsAre(0, 3));
  EXPECT_EQ(cluster.views().size(), 4);
  cluster.finish();
}

TEST(Seats, OfACutPairTheDrainedOneStaysOut) {
  Running cluster(4, 0, {.all_to_all = true});
  drain(cluster, 0);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 3 && from * to == 0; };
  cluster.run_for(10s);
  cluster.fail_rank(1, Trouble::crash);
  ASSERT_TRUE(cluster.run_until_step(10s));
  EXPECT_THAT(cluster.seats(), ElementsAre(1, 2, 3));
}

TEST(Seats, AJobWithTooFewMachinesForItsCopiesWaitsForMore) {
  Running cluster(3, 0, {.copies = 3});
  cluster.crash(1);
  EXPECT_FALSE(cluster.run_until_step(60s));
  cluster.boot(1);
  ASSERT_TRUE(cluster.run_until_step(3s));
  EXPECT_EQ(cluster.views().size(), 2);
  cluster.crash(1);
  cluster.expect_exits(70, 130s);
  EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("needs 3 that reach each other, and 2 of 3"));
}

TEST(Seats, NodesThatHaveForgottenTheCopiesLearnThemFromTheRefusal) {
  Running cluster(7, 0, {.copies = 6});
  for (MemberId member = 0; member < 7; ++member) cluster.crash(member);
  for (MemberId member = 0; member < 5; ++member) cluster.boot(member);
  EXPECT_FALSE(cluster.run_until_step(40s));
  EXPECT_EQ(cluster.seats().size(), 5);
  cluster.boot(5);
  EXPECT_TRUE(cluster.run_until_step(30s));
}

TEST(Seats, AreFoundWheneverEnoughMachinesReachEachOther) {
  std::mt19937 random(1);
  constexpr int kMembers = 7;
  for (int trial = 0; trial < 3000; ++trial) {
    std::vector<Candidate> candidates;
    std::vector<CutLink> cuts;
    for (MemberId member = 0; member < kMembers; ++member) {
      candidates.push_back({member, static_cast<Standing>(random() % 8)});
      for (MemberId low = 0; low < member; ++low) {
        if (random() % 3 == 0) cuts.push_back({low, member});
      }
    }
    const auto is_whole = [&](unsigned set) {
      return std::ranges::none_of(
          cuts, [=](CutLink cut) { return (set >> cut.low & set >> cut.high & 1) != 0; });
    };
    int most = 0;
    for (unsigned set = 0; set < 1U << kMembers; ++set) {
      if (is_whole(set)) most = std::max(most, std::popcount(set));
    }
    const int needed = 1 + trial % 5;
    unsigned chosen = 0;
    bool takes_drained = false;
    for (const MemberId member : choose_machines(candidates, cuts, needed, 5).list()) {
      chosen |= 1U << member;
      takes_drained |= candidates[member].standing >= Standing::drained;
    }
    ASSERT_TRUE(is_whole(chosen)) << trial;
    ASSERT_GE(std::popcount(chosen), most >= needed ? needed : 0) << trial;
    ASSERT_LE(std::popcount(chosen), most < needed ? 0 : takes_drained ? needed : 5) << trial;
  }
}

TEST(Seats, AJobThatNeedsAnUnfitMachineWaitsForAnAbsentOne) {
  Running cluster(3);
  cluster.sick[1] = Ailment::says_so;
  cluster.crash(2);
  cluster.run_for(100s);
  cluster.boot(2);
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_THAT(cluster.last_view().active.list(), testing::ElementsAre(0, 2));
}

TEST(Seats, ALossAlsoGivesTheSlowestMachinesSeatsToSparesIfTheirPartnersStay) {
  Running cluster(17, 5);
  const Seating seating(cluster.settings, cluster.last_view());
  PulseSample sample{.in_run = true};
  for (const auto& [slow, partner] : {std::pair{1, 7}, {2, 8}, {8, 2}, {3, 9}, {4, 10}, {5, 11}})
    sample.slow_machines.push_back({seating.first_rank(slow), {seating.first_rank(partner)}});
  cluster.program.pulses = false;
  cluster.show(0, sample);
  cluster.crash(7);
  cluster.run_for(15s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_THAT(cluster.last_view().set_aside.list(), testing::ElementsAre(2, 3, 4));
  EXPECT_THAT(cluster.seats(), testing::ElementsAre(0, 1, 12, 13, 14, 5, 6, 15, 8, 9, 10, 11));
  EXPECT_EQ(cluster.last_view().drained.size(), 0);
}

}  // namespace
}  // namespace sbx::launch::sim
