// Machines that take the places of members that are gone.
#include "../sim/running.hpp"

namespace sbx::launch::sim {
namespace {

TEST(Succession, NoPlaceIsOfferedWhileEveryMemberLives) {
  Running cluster(5, 2);
  cluster.run_for(60s);
  for (MemberId asked = 0; asked < 5; ++asked) EXPECT_EQ(cluster.join(asked), std::nullopt);
}

TEST(Succession, AMinorityOffersNoPlace) {
  // In the second, the minority has all the ranks.
  for (const int spares : {0, 3}) {
    Running cluster(5, spares);
    cluster.cut = [](MemberId from, MemberId to) { return (from < 2) != (to < 2); };
    for (int second = 0; second < 60; ++second) {
      cluster.run_for(1s);
      ASSERT_EQ(cluster.join(0), std::nullopt) << second;
    }
  }
}

TEST(Succession, AnEmptyMachineTakesNoPlaceFromHoldersThatTheRunAwaits) {
  Running cluster(7, 2, {.has_pieces = true});
  for (const MemberId member : {1, 2}) cluster.crash(member);
  cluster.run_for(50s);
  EXPECT_EQ(cluster.join(0), std::nullopt);
  cluster.boot(1);
  ASSERT_TRUE(cluster.run_until_step(30s));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.join(0), 2);
  EXPECT_EQ(cluster.saves_passed_over(), 0);
}

TEST(Succession, HoldersKeepTheirPlacesForTheWaitWhileTheRanksAreInAnEarlierRun) {
  // The ranks step, and have yet to open the Run whose pieces these hold.
  for (const std::vector<MemberId>& gone : {std::vector<MemberId>{1, 2}, {1}}) {
    Running cluster(7, 2, {.shot_steps = gone.size() == 1 ? 10 : 0});
    for (const MemberId member : gone) cluster.crash(member);
    cluster.program.shot_steps = 0;
    cluster.run_for(cluster.settings.patience - 5s);
    ASSERT_TRUE(cluster.run_until_step(1s));
    ASSERT_EQ(cluster.join(0), std::nullopt) << gone.size();
    cluster.run_for(10s);
    EXPECT_THAT(cluster.join(0), testing::Optional(testing::AnyOfArray(gone)));
  }
}

TEST(Succession, AHolderThatHasLostItsPlaceStillBringsItsPieces) {
  for (const int members : {5, 7, 40}) {
    Running cluster(members, 2);
    cluster.crash(1);
    cluster.run_for(cluster.settings.patience + 10s);
    cluster.program.needs = 1;
    cluster.program.needs_at = cluster.step() + 100;
    ASSERT_EQ(cluster.join(0), 1);
    const std::size_t views = cluster.views().size();
    // A later Run needs its pieces, and its knocks cost no restart before that.
    for (int knock = 0; knock < 40; ++knock) {
      cluster.knock(members, cluster.draw(members));
      cluster.run_for(cluster.settings.heartbeat());
    }
    EXPECT_GT(cluster.step(), cluster.program.needs_at) << members;
    EXPECT_EQ(cluster.views().size(), views + 1);
  }
}

TEST(Succession, AFormerHoldersUselessPiecesCostOneRestart) {
  Running cluster(5, 2);
  cluster.program.needs = 6;
  for (int knock = 0; knock < 100; ++knock) {
    cluster.knock(5, cluster.draw(5));
    cluster.run_for(cluster.settings.heartbeat());
  }
  EXPECT_EQ(cluster.views().size(), 2);
}

TEST(Succession, WipedFormerMembersHearOfTheirSuccessorsBeforeTheyVote) {
  for (const int members : {3, 5}) {
    Running cluster(members, 1);
    cluster.settings.may_be_replaced = true;
    for (MemberId member = 0; member < members; ++member) {
      cluster.crash(member);
      cluster.run_for(20s);
      ASSERT_EQ(cluster.join((member + 1) % members), member);
      cluster.run_for(10s);
    }
    for (MemberId former = members; former < 2 * members; ++former)
      cluster.boot(former, Disk::empty);
    cluster.run_for(5s);
    for (MemberId former = members; former < 2 * members; ++former) {
      EXPECT_FALSE(cluster.alive(former));
      EXPECT_EQ(cluster.known(former).view.round, 0);
    }
    EXPECT_TRUE(cluster.run_until_step(1s));
  }
}

TEST(Succession, AJobThatWaitsForMachinesTakesANewcomer) {
  Running cluster(3, 0, {.copies = 3, .has_pieces = true});
  cluster.crash(1);
  cluster.run_for(1s);
  ASSERT_FALSE(cluster.run_until_step(40s));
  ASSERT_EQ(cluster.join(0), 1);
  EXPECT_TRUE(cluster.run_until_step(20s));
  EXPECT_EQ(cluster.saves_passed_over(), 0);
}

TEST(Succession, FormerMembersStartNoJobAmongThemselves) {
  Running cluster(3, 1);
  for (const MemberId member : {0, 1, 2}) {
    cluster.crash(member);
    cluster.run_for(20s);
    ASSERT_EQ(cluster.join((member + 1) % 3), member);
    cluster.run_for(10s);
  }
  const std::size_t views = cluster.views().size();
  cluster.cut = [](MemberId from, MemberId to) { return (from < 3) != (to < 3); };
  for (const MemberId former : {3, 4, 5}) cluster.boot(former);
  cluster.run_for(200s);
  for (const MemberId former : {3, 4, 5}) EXPECT_FALSE(cluster.alive(former));
  EXPECT_EQ(cluster.views().size(), views);
  EXPECT_TRUE(cluster.run_until_step(1s));
}

TEST(Succession, ANewcomerDoesNotVoteUntilMostOthersHaveItsClaimOnDisk) {
  Running cluster(3, 1);
  cluster.crash(2);
  cluster.run_for(20s);
  cluster.break_disk(1, true);
  ASSERT_EQ(cluster.join(0), 2);
  cluster.run_for(20s);
  cluster.crash(1);
  cluster.run_for(1s);
  EXPECT_FALSE(cluster.run_until_step(60s));
}

TEST(Succession, OfTwoClaimsToAPlaceEveryMemberKeepsTheSame) {
  Successors one;
  Successors other;
  one.claim(1, "a:1");
  other.claim(1, "b:1");
  EXPECT_THAT(Successors(other).merge(one), testing::IsEmpty());
  EXPECT_THAT(one.merge(other), testing::ElementsAre(1));
  EXPECT_EQ(one, other);
}

TEST(Succession, AmongAHundredANewcomerTakesTheNextLostSeat) {
  Running cluster(100, 1);
  cluster.crash(50);
  cluster.run_for(15s);
  ASSERT_EQ(cluster.join(51), 50);
  cluster.run_for(15s);
  cluster.crash(7);
  cluster.run_for(1s);
  ASSERT_TRUE(cluster.run_until_step(15s));
  EXPECT_EQ(cluster.last_view().active.size(), 99);
}

}  // namespace
}  // namespace sbx::launch::sim
