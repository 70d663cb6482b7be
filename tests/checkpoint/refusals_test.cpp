// Which branch a start takes, and what one that is refused leaves. The real protocol, in
// simulation.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

const Job* run_on(Schedule& schedule, std::vector<int> machines, int saves) {
  schedule.plan.ranks = static_cast<int>(machines.size());
  schedule.plan.machines = std::move(machines);
  schedule.plan.saves = saves;
  return &schedule.run();
}

/// Machines 0 and 1 get far while the archive fails. 2 and 3 then go on from the archive.
class Branches : public testing::Test {
 protected:
  void SetUp() override {
    schedule_.plan.settings.has_archive = true;
    schedule_.plan.has_series = true;
    schedule_.plan.most_parts = 100;
    run_on(schedule_, {0, 1}, 1);
    schedule_.plan.settings.has_archive = false;
    further_ = run_on(schedule_, {0, 1}, 12)->newest().value();
    schedule_.plan.settings.has_archive = true;
    later_ = run_on(schedule_, {2, 3}, 1)->newest().value();
    ASSERT_GT(further_.id().step, later_.id().step);
  }

  Schedule schedule_{1, 2, 2};
  Manifest further_;
  Manifest later_;
};

TEST_F(Branches, TheFurthestIsTakenAndTheOtherStaysUntilASaveBegins) {
  // The archive is left out, since it keeps one checkpoint only.
  schedule_.plan.settings.has_archive = false;
  schedule_.plan.settings.forced = true;
  EXPECT_EQ(run_on(schedule_, {0, 1, 2, 3}, 0)->newest().value().id(), further_.id());
  const Disk& disk = schedule_.site().machines[2].disk;
  EXPECT_THAT(disk.file_names(), Contains(manifest_name(later_.id())));
  run_on(schedule_, {0, 1, 2, 3}, 1);
  EXPECT_THAT(disk.file_names(), testing::Not(Contains(manifest_name(later_.id()))));
}

TEST_F(Branches, OneThatLacksFramesDoesNotOvertakeAWholeOne) {
  const std::string name = piece_name({further_.parts().at(1).set, 0});
  for (const int machine : {0, 1}) {
    Disk& disk = schedule_.site().machines[machine].disk;
    disk.remove(Path("/a/store") / kCheckpointsFolder / folder_name(further_.id().incarnation) /
                name);
  }
  const auto history = [&] {
    const Job& job = *run_on(schedule_, {0, 1, 2, 3}, 0);
    EXPECT_EQ(job.failure(), "");
    EXPECT_EQ(job.newest().value().id(), later_.id());
  };
  EXPECT_EQ(verdict(schedule_, history), "");
}

/// Machines 2 and 3 go on from the archive. They are the same job if they share its output folder.
TEST(SecondPass, InTheArchiveReplacesTheMachinesStepsOnlyIfItIsThisJobs) {
  for (const bool is_same_job : {false, true}) {
    Schedule schedule(1, 2, 2);
    schedule.plan.settings.has_archive = true;
    schedule.plan.shared_out = is_same_job;
    const SetId first_pass = run_on(schedule, {0, 1}, 10)->newest().value().id();
    schedule.plan.starts_over = true;
    const SetId second_pass = run_on(schedule, {2, 3}, 1)->newest().value().id();
    schedule.plan.starts_over = false;
    // The judge counts the steps that were given up too.
    schedule.judge().shared_harmed();
    EXPECT_EQ(run_on(schedule, {0, 1}, 0)->newest().value().id(),
              is_same_job ? second_pass : first_pass);
  }
}

TEST(Refusals, ADuplicateOnOtherMachinesChangesNothingAndTheJobGoesOn) {
  for (const int vote : {0, 1}) {
    Schedule schedule(1, 3, 3);
    schedule.plan.shared_out = true;
    schedule.plan.saves = 10;
    schedule.plan.settings.vote = vote;
    Job& job = schedule.launch();
    schedule.site().run_until([&] { return job.newest().has_value(); });
    const Job& duplicate = *run_on(schedule, {3, 4, 5}, 1);
    EXPECT_THAT(duplicate.failure(), HasSubstr("was saved, but"));
    EXPECT_EQ(duplicate.changes(), 0);
    schedule.await(job);
    EXPECT_EQ(job.failure(), "");
  }
}

TEST(Refusals, AStartThatLacksPiecesChangesNothing) {
  Schedule schedule(1, 8, 0);
  run_on(schedule, {0, 1, 2, 3, 4, 5, 6, 7}, 1);
  const Job& job = *run_on(schedule, {1, 3, 5, 6, 7}, 1);
  EXPECT_THAT(job.failure(), HasSubstr("was saved, but"));
  EXPECT_EQ(job.changes(), 0);
}

TEST(Refusals, WipedMachinesDoNotReopenARunThatHasMovedOn) {
  Schedule schedule(1, 2, 3);
  for (const auto& machines : {std::vector{0, 1}, {0, 1, 2}, {1, 2}, {1, 2, 3}, {2, 3, 4}})
    ASSERT_TRUE(
        run_on(schedule, machines, machines.size() == 3 && machines[0] == 0 ? 0 : 1)->finished());
  schedule.wipe(1);
  schedule.wipe(2);
  const Job& stale = *run_on(schedule, {0, 1, 2}, 0);
  EXPECT_THAT(stale.failure(), HasSubstr("SBX_FORCE_START"));
  EXPECT_EQ(stale.changes(), 0);
}

/// The program compares itself with the checkpoint only after the start.
TEST(Refusals, AFingerprintIsAdoptedOnlyByASave) {
  Schedule schedule(1, 3, 0);
  const auto failure_with = [&](const char* fingerprint, int saves) {
    schedule.plan.settings.fingerprint = fingerprint;
    return run_on(schedule, {0, 1, 2}, saves)->failure();
  };
  EXPECT_EQ(failure_with("", 1), "");
  EXPECT_EQ(failure_with("mistaken", 0), "");
  EXPECT_EQ(failure_with("", 0), "");
  EXPECT_EQ(failure_with("own", 1), "");
  EXPECT_THAT(failure_with("", 0), HasSubstr("another problem"));
}

TEST(Refusals, ABackupThatIsUnpackedBesideALaterFolderCounts) {
  Disk disk;
  const SetId saved{{1, 1}, 1, 10};
  const Buffer bytes(3);
  Store(disk, "/store", Incarnation{2, 2}).claim();
  const Path backup = Path("/store") / kCheckpointsFolder / folder_name(saved.incarnation);
  disk.make_folder(backup);
  disk.write_and_sync(backup / manifest_name(saved), 0, bytes);

  const Store reader(disk, "/store");
  EXPECT_EQ(reader.inventory().manifests, std::vector{saved});
  EXPECT_EQ(reader.read_record(manifest_name(saved)), bytes);
  const Store next(disk, "/store", Incarnation{3, 3});
  EXPECT_EQ(next.claim().manifests, std::vector{saved});
  EXPECT_EQ(next.prune({saved, {}, {}}, [] { return true; }), 1);
  EXPECT_EQ(disk.list(backup.parent_path()).size(), 1);
}

TEST(Pruning, GoesPastAFileThatCannotBeDeleted) {
  Disk disk;
  const SetId saved{{1, 1}, 1, 10};
  const Store store(disk, "/store", saved.incarnation);
  store.claim();
  for (int rank = 0; rank < 4; ++rank) store.put(piece_name({saved, rank}), 1, Buffer(3));
  bool has_failed = false;
  disk.before = [&](Disk::Call call) {
    if (call == Disk::Call::rename && !std::exchange(has_failed, true))
      throw std::system_error(std::make_error_code(std::errc::io_error));
  };
  EXPECT_THROW(store.prune({saved, {}, {}}, [] { return true; }), std::system_error);
  EXPECT_EQ(store.inventory().pieces.size(), 1);
}

TEST(Refusals, OfAFileAndItsBackupTheWholeOneStays) {
  const Incarnation old{1, 1};
  const Buffer whole(100, std::byte{7});
  PieceSet set{{old, 1, 10}, {{"u", ItemKind::series, 8, {1, 1, 1}}}, {}};
  set.pieces.push_back({{Box{{}, {1, 1, 1}}}, std::ssize(whole), piece_checksum(whole), {}});
  const std::map<std::string, Buffer> files{{piece_name({set.id, 0}), whole},
                                            {list_name(set.id), seal(PartList::of(set))}};
  for (const bool is_backup_damaged : {false, true}) {
    Disk disk;
    const Store store(disk, "/store", Incarnation{2, 2});
    store.claim();
    const Path backup = Path("/store") / kCheckpointsFolder / folder_name(old);
    disk.make_folder(backup);
    for (const auto& [name, bytes] : files) {
      Buffer damaged = bytes;
      damaged[20] ^= std::byte{1};
      store.put(name, 0, is_backup_damaged ? bytes : damaged);
      disk.write_and_sync(backup / name, 0, is_backup_damaged ? damaged : bytes);
    }
    const Store next(disk, "/store", Incarnation{3, 3});
    next.claim();
    for (const auto& [name, bytes] : files) EXPECT_EQ(next.read_record(name), bytes) << name;
  }
}

TEST(Branching, AFileThatCannotBeLinkedCostsNoOther) {
  Disk disk;
  const Incarnation owner{1, 1};
  const SetId set{owner, 1, 10};
  const Store store(disk, "/store", owner);
  store.claim();
  for (const int rank : {0, 1}) store.put(piece_name({set, rank}), 0, Buffer(3));
  const BranchFiles taken{{2, 2}, {}, {set}};
  disk.before = [links = 0](Disk::Call call) mutable {
    if (call == Disk::Call::write && ++links == 2)
      throw std::system_error(std::make_error_code(std::errc::io_error));
  };
  EXPECT_THROW(store.branch("/branch", taken), std::system_error);
  EXPECT_EQ(Store(disk, "/branch").inventory().pieces.size(), 1);
}

TEST(Store, ListsThousandsOfPiecesInLittleMemory) {
  Disk disk;
  const Incarnation owner{1, 1};
  const Store store(disk, "/store", owner);
  store.claim();
  std::vector<PieceId> stored;
  for (const std::int64_t serial : {1, 2}) {
    for (int rank = 0; rank < 1100; ++rank) {
      if (rank % 7 == 3 || rank / 64 == 5) continue;
      store.put(piece_name(stored.emplace_back(PieceId{{owner, serial, 10}, rank})), 0, Buffer(3));
    }
  }
  const Buffer sent = to_bytes(store.inventory());
  EXPECT_LT(sent.size(), stored.size());
  EXPECT_TRUE(std::ranges::equal(from_bytes<Inventory>(sent, "inventory").pieces, stored));
}

/// The reads that a restart makes before it changes anything.
int reads_of_a_first_look(std::uint64_t seed) {
  Schedule schedule(seed, 3, 0);
  schedule.run();
  const Job& job = schedule.launch();
  std::int64_t reads = 0;
  schedule.site().run_until([&] {
    if (job.changes() == 0) reads = job.reads();
    return job.changes() > 0;
  });
  return static_cast<int>(reads);
}

// The two starts would take one number, and the seed would decide which is the later.
TEST(Refusals, AStartThatSleptInItsFirstLookLeavesTheNextOneAlone) {
  for (int seed = 0; seed < 8; ++seed) {
    Schedule schedule(seed, 3, 0);
    schedule.run();
    Job& sleeper = schedule.launch();
    bool sleeps = false;
    schedule.at_call(sleeper, reads_of_a_first_look(seed) / 2, [&](int) {
      sleeper.pause();
      sleeps = true;
    });
    schedule.site().run_until([&] { return sleeps; });
    Job& next = schedule.launch();
    schedule.site().run_until([&] { return next.newest().has_value(); });
    sleeper.resume();
    schedule.await(sleeper);
    schedule.await(next);
    EXPECT_THAT(sleeper.failure(), HasSubstr("taken over")) << "seed " << seed;
    EXPECT_EQ(sleeper.changes(), 0) << "seed " << seed;
    EXPECT_TRUE(next.finished()) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
