// A node that lingers, while the others are killed and given the command again.
#include "../sim/running.hpp"
#include "launch/membership/watch.hpp"

namespace sbx::launch::sim {
namespace {

/// Member 0 lingers. It is paused or cut off, and comes back at any time of the others' start.
class Lingering {
 public:
  Lingering(int members, int seed)
      : cluster_(members, members > 3 ? seed % 2 : 0, seed), has_own_variables_(seed / 2 % 2 != 0) {
    for (MemberId member = 0; member < members; ++member) boot(member, 0);
    EXPECT_TRUE(cluster_.run_until_step(30s));
    cluster_.run_for(5s);
    const Time away = cluster_.draw(seed / 4 % 2 != 0 ? 20s : 90s);
    if (seed / 8 % 2 != 0) {
      cluster_.pause(0, away);
    } else {
      cluster_.cut = [this, back = cluster_.now() + away](MemberId from, MemberId to) {
        return (from == 0 || to == 0) && cluster_.now() < back;
      };
    }
    for (MemberId member = 1; member < members; ++member) cluster_.crash(member);
  }

  /// Returns whether ranks of member 0 then make steps, beside those of the others.
  bool joins_after(int change) {
    const Time spread = cluster_.draw(3s);
    cluster_.run_for(cluster_.draw(10s));
    for (MemberId member = 1; member < cluster_.settings.size(); ++member) {
      cluster_.after(cluster_.draw(spread), [=, this] { boot(member, change); });
    }
    const Round old = cluster_.last_view().round;
    const auto has_joined = [&, step = cluster_.step()]() mutable {
      const View& view = cluster_.last_view();
      return std::exchange(step, cluster_.step()) != cluster_.step() && view.round > old &&
             view.active.contains(0) && cluster_.alive(0);
    };
    if (cluster_.run_until(has_joined, 110s)) return true;
    // The loss of another member gives it a seat.
    cluster_.crash(cluster_.settings.size() - 1);
    return cluster_.run_until(has_joined, 30s);
  }

 private:
  void boot(MemberId member, int change) {
    cluster_.environment = 1 + change + (has_own_variables_ ? member : 0);
    cluster_.boot(member);
  }

  Cluster cluster_;
  bool has_own_variables_;
};

class Lingerer : public testing::TestWithParam<int> {};

TEST_P(Lingerer, NeverRunsRanksBesideThoseOfOtherVariables) {
  for (int seed = 0; seed < 32; ++seed) {
    EXPECT_FALSE(Lingering(GetParam(), seed).joins_after(1000)) << "seed " << seed;
  }
}

TEST_P(Lingerer, RejoinsAfterAPowerCut) {
  for (int seed = 0; seed < 32; ++seed) {
    EXPECT_TRUE(Lingering(GetParam(), seed).joins_after(0)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Members, Lingerer, testing::Values(2, 3, 4, 7, 22));

}  // namespace
}  // namespace sbx::launch::sim
