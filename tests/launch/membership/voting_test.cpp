// Who may decide, and with whose votes.
#include "../sim/running.hpp"
#include "launch/membership/decision.hpp"

namespace sbx::launch::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Voting, OneNodeIsItsOwnMajority) {
  Running cluster(1);
  cluster.fail_rank(0, Trouble::crash);
  EXPECT_TRUE(cluster.run_until_step(1s));
  cluster.finish();
}

TEST(Voting, AFirstStartNeedsEveryMemberThatNoSpareCanReplace) {
  for (const auto& [members, spares, up] : {std::tuple(5, 0, 4), {5, 1, 3}, {3, 1, 2}}) {
    Cluster cluster(members, spares, 1);
    for (MemberId member = 0; member < up; ++member) cluster.boot(member);
    EXPECT_FALSE(cluster.run_until_step(100s));
    ASSERT_TRUE(cluster.run_until_all_left(30s));
    EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("needs every member"));
    EXPECT_THAT(cluster.ending(0)->cause, HasSubstr("did not answer (m" + std::to_string(up)));
    cluster.boot_all();
    EXPECT_TRUE(cluster.run_until_step(1s));
  }
}

TEST(Voting, ASpareReplacesAMemberThatIsDownAtTheFirstStart) {
  Cluster cluster(5, 1, 1);
  for (MemberId member = 1; member < 5; ++member) cluster.boot(member);
  // Under a new list of members, it may hold a saved run.
  EXPECT_FALSE(cluster.run_until_step(cluster.settings.patience - 1s));
  ASSERT_TRUE(cluster.run_until_step(10s));
  cluster.boot(0);
  cluster.run_for(20s);
  EXPECT_EQ(cluster.views().size(), 1);
  cluster.crash(2);
  ASSERT_TRUE(cluster.run_until_step(7s));
  EXPECT_EQ(cluster.last_view().active.size(), 4);
}

TEST(Voting, AMajorityOutlastsTheWaitWhileMembersKeepBooting) {
  for (const auto& [members, gap] : {std::pair(26, 2200ms), {60, 1000ms}, {16, 4000ms}}) {
    Running cluster(members, 2);
    cluster.settings.patience = 40s;
    for (MemberId member = 0; member < members; ++member) cluster.crash(member);
    for (MemberId place = 0; place < members; ++place) {
      cluster.boot(place * 7 % members);
      cluster.run_for(gap);
    }
    EXPECT_TRUE(cluster.run_until_step(30s)) << members;
    for (MemberId member = 0; member < members; ++member) EXPECT_TRUE(cluster.alive(member));
  }
}

TEST(Voting, OneDiskThatRemembersAJobKeepsWipedOnesFromStartingAfresh) {
  Running cluster(5, 1);
  for (MemberId member = 0; member < 5; ++member) cluster.crash(member);
  for (MemberId member = 1; member < 5; ++member)
    cluster.boot(member, member == 4 ? Disk::kept : Disk::empty);
  EXPECT_FALSE(cluster.run_until_step(100s));
}

TEST(Voting, EvenAfterAJobsEndWipedMembersDoNotOutvoteAnAbsentOne) {
  for (const int wiped : {3, 7, 10}) {
    Running cluster(12, 2);
    cluster.request_stop(0);
    cluster.fail_rank(0, Trouble::stopped);
    cluster.expect_exits(75, 20s);
    cluster.begin_next_job(true);
    for (MemberId member = 0; member < 11; ++member)
      cluster.boot(member, member < wiped ? Disk::empty : Disk::kept);
    EXPECT_EQ(cluster.run_until_step(2 * cluster.settings.patience), wiped == 3);
  }
}

TEST(Voting, WipedMembersDoWithoutAnAbsentOneOnlyIfThisCommandsStopIsArchived) {
  enum class Last { stopped, other_command, killed, later_job_killed };
  for (const Last last :
       {Last::stopped, Last::other_command, Last::killed, Last::later_job_killed}) {
    Running cluster(12, 2, {.has_archive = true});
    if (last != Last::killed) {
      cluster.request_stop(0);
      cluster.fail_rank(0, Trouble::stopped);
      cluster.expect_exits(75, 20s);
    }
    if (last == Last::later_job_killed) {
      // Member 9 sleeps through it, and so still knows only the stop.
      for (MemberId member = 0; member < 12; ++member) {
        if (member != 9) cluster.boot(member);
      }
      ASSERT_TRUE(cluster.run_until_step(30s));
    }
    for (MemberId member = 0; member < 12; ++member) cluster.crash(member);
    cluster.begin_next_job(last != Last::other_command);
    for (MemberId member = 0; member < 11; ++member)
      cluster.boot(member, member < 7 ? Disk::empty : Disk::kept);
    EXPECT_FALSE(cluster.run_until_step(cluster.settings.patience - 1s));
    EXPECT_EQ(cluster.run_until_step(cluster.settings.patience), last == Last::stopped);
  }
}

TEST(Voting, AnArchivedStopDoesNotOutvoteAbsentMembersThatCouldHoldALaterSave) {
  for (const auto& [members, spares] : {std::pair(5, 3), {7, 3}}) {
    Running cluster(members, spares, {.has_archive = true});
    cluster.request_stop(0);
    cluster.fail_rank(0, Trouble::stopped);
    cluster.expect_exits(75, 20s);
    // Member 0 sleeps through a later job. That is killed, and most of its disks are wiped.
    cluster.begin_next_job(true);
    for (MemberId member = 1; member < members; ++member) cluster.boot(member);
    ASSERT_TRUE(cluster.run_until_step(30s));
    for (MemberId member = 0; member < members; ++member) cluster.crash(member);
    cluster.begin_next_job(true);
    cluster.boot(0);
    for (MemberId member = 1; member < members; ++member) {
      if (member != 1 && (member != 3 || members == 5)) cluster.boot(member, Disk::empty);
    }
    EXPECT_FALSE(cluster.run_until_step(2 * cluster.settings.patience)) << members;
  }
}

TEST(Voting, ANewRunWaitsOnlyFourTimeoutsForAnAbsentMember) {
  Cluster cluster(8, 2, 1);
  cluster.settings.is_new_run = true;
  for (MemberId member = 1; member < 8; ++member) cluster.boot(member);
  EXPECT_FALSE(cluster.run_until_step(4 * cluster.settings.timeout));
  EXPECT_TRUE(cluster.run_until_step(2 * cluster.settings.timeout));
}

TEST(Voting, TheWordThatARunIsNewCountsForNothingOnceADiskKnowsAJob) {
  Running cluster(5, 1);
  cluster.settings.is_new_run = true;
  for (MemberId member = 0; member < 5; ++member) cluster.crash(member);
  for (MemberId member = 1; member < 5; ++member)
    cluster.boot(member, member == 4 ? Disk::kept : Disk::empty);
  EXPECT_FALSE(cluster.run_until_step(2 * cluster.settings.patience));
}

TEST(Voting, AFirstStartGetsPastACutLink) {
  Cluster cluster(3, 0, 1);
  cluster.cut = [](MemberId from, MemberId to) { return from + to == 3; };
  cluster.boot_all();
  EXPECT_TRUE(cluster.run_until_step(30s));
}

TEST(Voting, ANodeThatReturnsWithAnEmptyDiskStandsByAndThenVotes) {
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

TEST(Voting, ANodeThatCannotCatchUpDoesNotVote) {
  Running cluster(3);
  cluster.crash(0);
  cluster.boot(2, Disk::empty);
  EXPECT_FALSE(cluster.run_until_step(60s));
  cluster.boot(0);
  EXPECT_TRUE(cluster.run_until_step(3s));
}

TEST(Voting, AfterAPowerCutAMajorityGoesOnWithoutTheRest) {
  for (const int members : {4, 100}) {
    Running cluster(members);
    for (MemberId member = 0; member < members; ++member) cluster.crash(member);
    for (MemberId member = 1; member < members; ++member) cluster.boot(member);
    EXPECT_TRUE(cluster.run_until_step(15s));
    EXPECT_EQ(cluster.last_view().active.size(), members - 1);
  }
}

TEST(Voting, TheLeaderMayDieAtAnyMomentOfARecovery) {
  for (Time moment = 0ms; moment < 60ms; ++moment) {
    Running cluster(5);
    cluster.fail_rank(3, Trouble::crash);
    cluster.run_for(moment);
    cluster.crash(0);
    EXPECT_TRUE(cluster.run_until_step(8s)) << moment.count();
  }
}

TEST(Voting, NeitherHalfRunsAndBothSayWhy) {
  Running cluster(6);
  cluster.cut = [](MemberId from, MemberId to) { return from / 3 != to / 3; };
  cluster.expect_exits(70, 130s);
  EXPECT_EQ(cluster.views().size(), 1);
  EXPECT_THAT(cluster.ending(5)->cause, HasSubstr("no majority: 3 of 6 did not answer"));
}

TEST(Voting, AMinorityThatReturnsDoesNotStopTheJob) {
  Running cluster(7);
  cluster.cut = [](MemberId from, MemberId to) { return (from < 3) != (to < 3); };
  cluster.run_for(60s);
  cluster.cut = [](MemberId, MemberId) { return false; };
  cluster.run_for(20s);
  EXPECT_EQ(cluster.views().size(), 2);
  EXPECT_THAT(cluster.seats(), ElementsAre(3, 4, 5, 6));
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
      if (std::exchange(syncing, false) && disk_works) member.synced(kNoPieces);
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

TEST(Voting, TwoViewsOfOneRoundNeverAddUpToAFinish) {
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

TEST(Voting, ARollCallIsAnsweredOnlyOnceThePromiseIsDurable) {
  Lone node;
  node.hear(1, in_round(1));
  EXPECT_TRUE(node.member.known().roll_call.present.contains(0));
  node.disk_works = false;
  node.hear(1, in_round(2));
  EXPECT_FALSE(node.member.known().roll_call.present.contains(0));
}

TEST(Voting, CatchingUpTakesMoreThanHalfOfTheOthers) {
  for (const int witnesses : {2, 3}) {
    Lone node;
    for (MemberId from = 1; from <= witnesses; ++from) node.hear(from, in_round(1), true);
    node.hear(1, in_round(2), true);
    EXPECT_EQ(node.member.known().roll_call.voters.contains(0), witnesses == 3);
  }
}

TEST(Voting, ALeaderRepeatsAnEndingThatMayHaveWon) {
  Knowledge known = in_round(3);
  known.view = {.round = 1};
  known.view.active.insert(0);
  known.proposal = {.round = 2, .ending = {.round = 2, .exit_code = 75}};
  known.roll_call.present.insert(0);
  EXPECT_EQ(decide(Lone().settings, known, 1).value_or(Proposal{}).ending, known.proposal.ending);
}

}  // namespace
}  // namespace sbx::launch::sim
