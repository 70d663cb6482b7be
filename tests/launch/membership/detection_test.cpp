// Which faults are noticed, and how soon, on the simulated cluster at the default timeouts.
#include <fmt/format.h>

#include "../sim/running.hpp"

namespace sbx::launch::sim {
namespace {

using testing::HasSubstr;

TEST(Detection, AnySilentMachineOfSixteenCostsUnderSevenSeconds) {
  for (MemberId victim = 0; victim < 16; ++victim) {
    Running cluster(16);
    cluster.crash(victim);
    EXPECT_TRUE(cluster.run_until_step(7s));
    EXPECT_EQ(cluster.last_view().active.size(), 15);
    EXPECT_EQ(cluster.last_view().cause, fmt::format("m{} went silent", victim));
  }
}

TEST(Detection, ARefusedPortIsNoticedAtOnce) {
  Running cluster(4);
  cluster.crash(0, true);
  EXPECT_TRUE(cluster.run_until_step(2s));
}

TEST(Detection, ACutThatTheRanksDoNotNeedCostsNothing) {
  Running cluster(16);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 1; };
  cluster.run_for(60s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Detection, ACutBetweenRanksIsFoundThoughTheirNodesAreNotNeighbours) {
  Running cluster(70);
  cluster.cut = [](MemberId from, MemberId to) { return from == 35 && to == 5; };
  ASSERT_TRUE(cluster.run_until_step(20s));
  EXPECT_EQ(cluster.last_view().cause, "m5 cannot reach m35");
  EXPECT_EQ(cluster.last_view().active.size(), 69);
}

TEST(Detection, RanksOnAMinorityThatIsCutOffEndBeforeNewOnesStart) {
  for (const int members : {5, 70}) {
    Running cluster(members, members - 2);
    cluster.cut = [](MemberId from, MemberId to) { return (from < 2) != (to < 2); };
    ASSERT_TRUE(cluster.run_until([&] { return cluster.views().size() == 2; }, 60s));
    const Round first = cluster.views().begin()->first;
    EXPECT_GT(cluster.known(0).roll_call.round, first);
    EXPECT_GT(cluster.known(1).roll_call.round, first);
  }
}

TEST(Detection, RanksOnAMinorityGoOnIfOneMachineReachesTheRestThroughAnother) {
  for (const int members : {5, 9}) {
    Running cluster(members, members - 2);
    cluster.cut = [](MemberId from, MemberId to) { return from * to == 0 && from + to > 1; };
    cluster.run_for(40s);
    EXPECT_EQ(cluster.views().size(), 1);
    EXPECT_TRUE(cluster.known(0).running());
  }
}

TEST(Detection, PausingEveryMachineAtOnceCostsNoRestart) {
  Running cluster(5);
  for (MemberId member = 0; member < 5; ++member) cluster.pause(member, 600s + member * 300ms);
  cluster.run_for(620s);
  EXPECT_EQ(cluster.views().size(), 1);
}

TEST(Detection, ReplacedRanksThatWakeUpFencedDoNotEndTheJob) {
  Running cluster(3);
  cluster.cut = [](MemberId from, MemberId to) { return from == 0 || to == 0; };
  cluster.pause(0, 20s);
  cluster.run_for(21s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  cluster.run_for(10s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_TRUE(cluster.run_until_step(1s));
}

TEST(Detection, ACutThatHoldsUpAStartIsFoundThoughTheNodesAreNotNeighbours) {
  Cluster cluster(71, 1, 1);
  cluster.program.start = 1s;
  cluster.cut = [](MemberId from, MemberId to) { return from == 35 && to == 5; };
  cluster.boot_all();
  ASSERT_TRUE(cluster.run_until_step(50s));
  EXPECT_THAT(cluster.last_view().cause, HasSubstr("cannot reach"));
  EXPECT_TRUE(cluster.last_view().active.contains(70));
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

TEST_P(AtScale, AJobStartsAndResumesThoughAFewMachinesAreDown) {
  const int members = GetParam();
  Cluster cluster(members, members / 100, 1);
  for (const auto& [what, wait] : {std::pair("first start", 20s), {"resume", 120s}}) {
    cluster.settings.patience = wait;
    const Time start = cluster.now();
    for (MemberId member = 0; member < members; ++member) {
      if (member % 333 != 7) cluster.boot(member);
    }
    ASSERT_TRUE(cluster.run_until_step(30s)) << what;
    fmt::print("{} nodes, {} with a few down: {:.1f} s, at most {} contacts\n", members, what,
               seconds(cluster.now() - start), cluster.most_contacts());
    EXPECT_EQ(cluster.last_view().active.size(), members - members / 100);
    EXPECT_LT(cluster.most_contacts(), 100);
  }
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

/// Saturated links and busy cores, at the default timeout. Over 256 machines, a path that has not
/// been used for half a minute holds its packets too.
class BusyNetwork : public AtScale {
 protected:
  BusyNetwork() {
    cluster_.settings.timeout = default_timeout(members_);
    cluster_.conditions = {.stragglers = 0.02,
                           .straggle = 3s,
                           .delay = 200ms,
                           .sync = 500ms,
                           .cold_path = members_ > 256 ? 8s : 0s};
    cluster_.program.step = 1s;
    for (MemberId member = 0; member < members_; ++member)
      cluster_.after(cluster_.draw(10s), [this, member] { cluster_.boot(member); });
  }

  Time time_to_step(const char* what) {
    const Time start = cluster_.now();
    EXPECT_TRUE(cluster_.run_until_step(120s)) << what;
    fmt::print("{} busy nodes, {}: {:.1f} s, {} starts so far ({})\n", members_, what,
               seconds(cluster_.now() - start), cluster_.views().size(),
               cluster_.last_view().cause);
    return cluster_.now() - start;
  }

  const int members_ = GetParam();
  Cluster cluster_{members_, 8, 1};
};

TEST_P(BusyNetwork, CostsNoSoundMachine) {
  // The rest of the 20 or 45 s is for the ranks to load their checkpoint.
  const Time limit = members_ > 256 ? 20s : 12s;
  time_to_step("start");
  cluster_.pause(5, cluster_.settings.timeout / 2);
  cluster_.run_for(35s);
  EXPECT_EQ(cluster_.views().size(), 1);
  EXPECT_LT(cluster_.most_contacts(), 40);
  cluster_.crash(1);
  EXPECT_LT(time_to_step("a machine lost"), limit);
  const auto is_cut_off = [](MemberId member) { return member >= 40 && member < 60; };
  cluster_.cut = [=](MemberId from, MemberId to) { return is_cut_off(from) != is_cut_off(to); };
  EXPECT_LT(time_to_step("twenty cut off"), limit);
  EXPECT_EQ(cluster_.views().size(), 3);
  EXPECT_EQ(cluster_.last_view().active.size(), members_ - 21);
}

TEST_P(BusyNetwork, DISABLED_TheShorterTimeoutCostsNoSoundMachineEither) {
  cluster_.settings.timeout_of_a_halt = default_timeout(1);
  time_to_step("start");
  cluster_.pause(5, 2500ms);
  cluster_.run_for(35s);
  EXPECT_EQ(cluster_.views().size(), 1);
  cluster_.crash(1);
  time_to_step("a machine lost");
  EXPECT_EQ(cluster_.views().size(), 2);
  EXPECT_EQ(cluster_.last_view().active.size(), members_ - 8);
}

TEST(Detection, AMachineThatHaltsTheRanksGetsTheShorterTimeout) {
  for (int seed = 0; seed < 8; ++seed) {
    Cluster cluster(seed % 2 == 0 ? 7 : 30, 2, seed);
    cluster.settings.timeout = 10s;
    cluster.settings.timeout_of_a_halt = 5s;
    cluster.boot_all();
    ASSERT_TRUE(cluster.run_until_step(5s));
    // An idle member halts nothing, and one that others reach is alive.
    cluster.pause(cluster.settings.size() - 1, 9s);
    cluster.cut = [](MemberId from, MemberId to) { return from + to == 1; };
    cluster.run_for(2s);
    cluster.pause(3, 3s);
    cluster.run_for(7s);
    cluster.cut = [](MemberId, MemberId) { return false; };
    cluster.run_for(5s + cluster.draw(1s));
    EXPECT_EQ(cluster.views().size(), 1) << seed;
    cluster.crash(2);
    EXPECT_TRUE(cluster.run_until_step(7500ms)) << seed;
    EXPECT_EQ(cluster.last_view().cause, "m2 went silent");
    EXPECT_EQ(cluster.views().size(), 2);
  }
}

TEST(Detection, TheWaitForAHolderOutlastsARestartButNotAnotherLoss) {
  Running cluster(7, 2);
  cluster.program.needs = 1;
  cluster.crash(1);
  cluster.run_for(17s);
  cluster.fail_rank(0, Trouble::interference);
  cluster.run_for(1s);
  for (const MemberId member : {0, 5, 6}) EXPECT_GT(cluster.member(member).holders_awaited(), 10s);
  cluster.crash(2);
  cluster.run_for(8s);
  EXPECT_LT(cluster.member(0).holders_awaited(), 3s);
  cluster.program.needs.reset();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.member(0).holders_awaited(), 0s);
}

TEST(Detection, NodesThatComeLateToAFirstStartWithOneDownAskNoMajority) {
  Cluster cluster(140, 2, 1);
  cluster.settings.patience = 40s;
  for (MemberId member = 1; member < 140; ++member)
    cluster.after(cluster.draw(30s), [&, member] { cluster.boot(member); });
  ASSERT_TRUE(cluster.run_until_step(60s));
  cluster.run_for(5s);
  EXPECT_LT(cluster.most_contacts(), 30);
}

TEST(Detection, StuckConnectionsShowACutInAJobThatIsTooLargeToSweep) {
  Running cluster(140, 0, {.names_peers = false, .shows_cuts = true});
  cluster.cut = [](MemberId from, MemberId to) { return from == 65 && to == 5; };
  ASSERT_TRUE(cluster.run_until_step(40s));
  EXPECT_EQ(cluster.last_view().cause, "m5 cannot reach m65");
  EXPECT_LT(cluster.most_contacts(), 40);
}

INSTANTIATE_TEST_SUITE_P(Nodes, BusyNetwork, testing::Values(128, 260));
INSTANTIATE_TEST_SUITE_P(Nodes, AtScale, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(Nodes, SlowLinks, testing::Values(130));
// These take minutes: run them with --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Nodes, BusyNetwork, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(DISABLED_Nodes, SlowLinks, testing::Values(1000));
INSTANTIATE_TEST_SUITE_P(DISABLED_Nodes, AtScale, testing::Values(4000, 10'000));

}  // namespace
}  // namespace sbx::launch::sim
