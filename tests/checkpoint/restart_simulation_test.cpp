// What a launcher's restart may leave undone.
#include <gtest/gtest.h>

#include "simulation/schedule.hpp"
#include "store/fetch.hpp"

namespace sbx::checkpoint::simulation {
namespace {

/// None of them is alive.
struct CountedMembers final : Members {
  std::vector<int> alive() const override { return ++readers, std::vector<int>(); }
  std::unique_ptr<FileSystem> files_of(int /*member*/) const override { return nullptr; }

  mutable int readers = 0;
};

TEST(Restart, ReadsIdleMembersOnlyForAMissingFile) {
  for (int seed = 0; seed < 10; ++seed) {
    Schedule schedule(seed, 6, 2);
    JobPlan& plan = schedule.plan;
    const auto members = std::make_shared<CountedMembers>();
    plan.roots.members = members;
    plan.settings.has_members = true;
    plan.has_series = true;
    plan.most_parts = 20;
    const auto run = [&] {
      ++plan.settings.vote;
      return schedule.run().failure();
    };
    plan.ranks = 12;
    ASSERT_EQ(run(), "");
    // The parts of the first start have more pieces than any later state.
    plan.ranks = 6;
    ASSERT_EQ(run(), "");
    schedule.judge().harmed(std::exchange(plan.machines[seed % 6], 6));
    ASSERT_EQ(run(), "");
    EXPECT_EQ(members->readers, 0) << seed;

    for (Volume& machine : schedule.site().machines) {
      const Store store(machine.disk, plan.roots[Place::machine]);
      const Inventory inventory = store.inventory();
      for (const PieceId& piece : inventory.pieces) {
        if (piece.rank != 11) continue;
        machine.disk.remove(store.root() / kCheckpointsFolder / folder_name(inventory.owner) /
                            piece_name(piece));
      }
    }
    ++plan.settings.vote;
    const Job& job = schedule.launch();
    schedule.site().run_until([&] { return members->readers > 0 || job.newest() || job.over(); });
    EXPECT_GT(members->readers, 0) << seed;
  }
}

TEST(Restart, DoesNotWaitAgainForHoldersThatTheLastStartHasWaitedFor) {
  for (const double awaited_s : {0, 12, 60}) {
    Schedule schedule(1, 6, 2);
    JobPlan& plan = schedule.plan;
    plan.settings.vote = 1;
    plan.settings.holder_wait_s = 20;
    const Manifest saved = schedule.run().newest().value();
    for (const int holder : saved.state().pieces[1].holders) {
      schedule.judge().harmed(holder);
      std::erase(plan.machines, holder);
    }
    plan.settings.vote = 2;
    plan.settings.awaited_s = awaited_s;
    plan.saves = 0;
    const Job& job = schedule.run();
    ASSERT_EQ(job.failure(), "");
    EXPECT_EQ(job.newest().value().id(), saved.parent);
    // A launcher still needs a moment to bring an idle holder in.
    EXPECT_NEAR(schedule.site().now_s() - job.launched_s(), std::max(20 - awaited_s, 5.0), 2);
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
