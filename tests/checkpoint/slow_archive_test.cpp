// An archive that takes longer over a checkpoint than any start lasts.
#include <gtest/gtest.h>

#include <algorithm>

#include "checkpoint/protocol/anchor.hpp"
#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

constexpr int kMachines = 8;
constexpr double kPiece_s = 10;
/// Time for three of a checkpoint's pieces in turn, and for none if all go at once.
constexpr double kLife_s = 45;

class SlowArchive : public testing::Test {
 protected:
  SlowArchive() {
    plan.settings.has_archive = true;
    plan.settings.archive = "/archive";
    plan.settings.has_out = false;
    plan.hung_after_s = plan.settings.deadline_s = 1000;
    plan.saves = 1;
  }

  /// Starts the job again and again, until one start is `done`. Returns how many it took.
  int count_starts(int most, const std::function<bool(const Job&)>& done) {
    for (int start = 1; start <= most; ++start) {
      ++plan.settings.vote;
      Job& job = schedule.launch();
      site.run_for(kLife_s);
      job.kill();
      if (done(job)) return start;
    }
    return most + 1;
  }

  Inventory archive() { return Store(site.shared.disk, "/archive").inventory(); }

  Schedule schedule{1, kMachines, 0};
  Site& site = schedule.site();
  JobPlan& plan = schedule.plan;
};

TEST_F(SlowArchive, GetsACheckpointThoughEachStartLosesADisk) {
  site.shared.write_s = kPiece_s;
  int lost = 0;
  const auto is_archived = [&](const Job& /*job*/) {
    schedule.wipe(lost = (lost + 4 + lost / 4) % kMachines);
    return !archive().manifests.empty();
  };
  EXPECT_LE(count_starts(20, is_archived), kMachines + 1);
}

TEST_F(SlowArchive, IsReadToTheEndBeforeARunEndsHoweverOftenItFails) {
  plan.saves = 3;
  plan.keep_rate = 1;
  const SetId saved = schedule.run().newest().value().id();
  const std::string last =
      piece_name({schedule.run().newest().value().sets.back().id, kMachines - 1});
  const Buffer sound = *site.shared.disk.durable_files().at(last);
  site.shared.disk.damage(last);
  schedule.judge().shared_harmed();
  site.shared.read_s = kPiece_s / 4;
  plan.saves = 0;
  plan.doubts_archive = plan.records_end = true;
  const int starts = count_starts(20, [](const Job& job) { return job.finished(); });
  EXPECT_GT(starts, 1);
  EXPECT_LE(starts, 20);
  EXPECT_EQ(*site.shared.disk.durable_files().at(last), sound);
  EXPECT_GT(archive().manifests.at(0), saved);
  // After a good end, all is read afresh.
  site.shared.disk.damage(piece_name({archive().manifests.at(0), 0}));
  site.shared.read_s = 0;
  schedule.run();
  for (int machine = 0; machine < kMachines; ++machine) schedule.wipe(machine);
  EXPECT_EQ(schedule.run().failure(), "");
}

TEST_F(SlowArchive, GivesWipedMachinesTheirCheckpointHoweverOftenTheyFail) {
  plan.keep_rate = 1;
  schedule.run();
  for (int machine = 0; machine < kMachines; ++machine) schedule.wipe(machine);
  site.shared.read_s = kPiece_s / 2;
  plan.saves = 0;
  EXPECT_LE(count_starts(20, [](const Job& job) { return job.newest().has_value(); }), 20);
}

TEST_F(SlowArchive, TellsAStopHowLongItWillTakeBeforeAnyCopyHasEnded) {
  site.shared.write_s = kPiece_s;
  double longest_s = 0;
  count_starts(2, [&](const Job& job) { return longest_s = job.longest_stop_s(), false; });
  EXPECT_TRUE(archive().manifests.empty());
  EXPECT_GT(longest_s, 0.7 * kMachines * kPiece_s);
  EXPECT_LT(longest_s, 2 * kMachines * kPiece_s);
}

TEST_F(SlowArchive, TellsAStopOfTheKeptArraysThatItMustWriteAndRead) {
  site.shared.write_s = kPiece_s;
  plan.keep_rate = 1;
  plan.padding_bytes = 1000;
  double longest_s = 0;
  count_starts(2, [&](const Job& job) { return longest_s = job.longest_stop_s(), false; });
  // It must write the state and most of an array of that size, and read the array.
  EXPECT_GT(longest_s, 2.2 * kMachines * kPiece_s);
  EXPECT_LT(longest_s, 5 * kMachines * kPiece_s);
}

// Or the launcher would give up on a job that only writes, reads or fetches its archive.
TEST_F(SlowArchive, WorkOnItThatGoesOnIsProgress) {
  const auto expect_progress = [this](const std::function<bool(const Job&)>& done) {
    int kept = 0;
    const int starts = count_starts(40, [&](const Job& job) {
      kept += job.has_kept_work() ? 1 : 0;
      return done(job);
    });
    EXPECT_GT(starts, 4);
    EXPECT_LE(starts, 40);
    EXPECT_GE(2 * kept, starts);
  };
  plan.keep_rate = 1;
  site.shared.write_s = kPiece_s;
  expect_progress([this](const Job& /*job*/) {
    plan.saves = 0;
    return !archive().manifests.empty();
  });
  site.shared.write_s = 0;
  site.shared.read_s = kPiece_s;
  plan.doubts_archive = plan.records_end = true;
  expect_progress([](const Job& job) { return job.finished(); });
  for (int machine = 0; machine < kMachines; ++machine) schedule.wipe(machine);
  expect_progress([](const Job& job) { return job.newest().has_value(); });
}

TEST_F(SlowArchive, WorkOnOneThatForgetsIsNoProgress) {
  site.shared.write_s = kPiece_s;
  count_starts(4, [this](const Job& job) {
    EXPECT_FALSE(job.has_kept_work());
    site.shared.disk.wipe();
    schedule.judge().shared_harmed();
    return false;
  });
}

TEST_F(SlowArchive, ANewOneGetsNothingBeforeTheProgramHasSaved) {
  site.shared.write_s = kPiece_s;
  count_starts(1, [](const Job& /*job*/) { return true; });
  site.shared.write_s = 0;
  plan.roots.paths[2] = plan.settings.archive = "/other";
  plan.pause_s = 2 * kLife_s;
  count_starts(1, [](const Job& job) { return job.newest().has_value(); });
  const Inventory other = Store(site.shared.disk, "/other").inventory();
  EXPECT_TRUE(other.pieces.empty() && !other.mark);
}

TEST_F(SlowArchive, AQuickOneTakesTheAnchorsPlace) {
  plan.settings.is_large = true;
  plan.saves = 3 * kSavesPerAnchor;
  plan.pause_s = 10;
  EXPECT_FALSE(schedule.run().anchor());
  std::size_t pieces = 0;
  for (const Volume& volume : site.machines) pieces += volume.pieces();
  EXPECT_EQ(pieces, 2 * 2 * kMachines);
}

TEST_F(SlowArchive, AnArchivedResultGivesBackItsThirdCopy) {
  plan.finishes = true;
  schedule.run();
  std::size_t pieces = 0;
  for (const Volume& volume : site.machines) pieces += volume.pieces();
  EXPECT_EQ(pieces, 2 * kMachines);
}

TEST_F(SlowArchive, IsWrittenThoughSomeMachinesCannotReachIt) {
  plan.without_archive = {2, 3, 6};
  EXPECT_TRUE(schedule.run().archived());
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
