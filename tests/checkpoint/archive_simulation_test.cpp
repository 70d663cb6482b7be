// The archive under faults that last, and in the hands of other jobs.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

enum class Fault : std::uint8_t { read_only, dead, hung, full, purge, rot, gate, wipe, none };

class Archive {
 public:
  explicit Archive(int seed, int machines = 3, int spares = 0) : schedule(seed, machines, spares) {
    plan.settings.has_archive = true;
    plan.settings.has_out = false;
    plan.keep_rate = 0.5;
    plan.has_series = true;
    plan.most_parts = 4;
  }

  Inventory inventory() const { return Store(volume.disk, "/archive").inventory(); }

  /// The files that bear a set's name, or `roster` or `mark`.
  std::vector<std::string> files() const { return volume.disk.list(folder()); }

  void strike(Fault fault) {
    site.note(fmt::format("the archive has fault {}", static_cast<int>(fault)));
    schedule.judge().shared_harmed();
    if (fault == Fault::read_only) volume.break_down(Breakdown::read_only, site.now_s());
    if (fault == Fault::dead) volume.break_down(Breakdown::dead, site.now_s());
    if (fault == Fault::hung) volume.hung_until_s = site.now_s() + 15;
    if (fault == Fault::full) volume.full = true;
    if (fault == Fault::wipe) remove_all("/archive");
    if (fault == Fault::gate) {
      const Path gate = "/archive/drafts" / folder().filename();
      if (volume.disk.list(gate).empty()) volume.disk.remove(gate);
    }
    if (fault != Fault::purge && fault != Fault::rot) return;
    for (const std::string& name : files()) {
      if (!site.chance(0.3)) continue;
      fault == Fault::rot ? volume.disk.damage(name) : volume.disk.remove(folder() / name);
    }
  }

  void mend() const {
    volume.breakdown = Breakdown::none;
    volume.full = false;
  }

  void wipe_machines() {
    for (int machine = 0; machine < std::ssize(site.machines); ++machine) schedule.wipe(machine);
  }

  /// Throws unless wiped machines get all of this checkpoint back.
  void restore_alone(const SetId& id) {
    wipe_machines();
    const int saves = std::exchange(plan.saves, 0);
    const Job& job = schedule.run();
    plan.saves = saves;
    if (!job.finished() || !job.newest() || job.newest()->id() != id) {
      throw Violation{set_name(id) + " was archived, but does not come back. " + job.failure()};
    }
  }

  Schedule schedule;
  Site& site = schedule.site();
  JobPlan& plan = schedule.plan;
  Volume& volume = site.shared;

 private:
  /// Unlike `Disk::wipe`, this makes the handles of a running job stale.
  void remove_all(const Path& path) const {
    for (const std::string& name : volume.disk.list(path)) remove_all(path / name);
    volume.disk.remove(path);
  }
  Path folder() const { return "/archive/checkpoints/" + folder_name(inventory().owner); }
};

SetId newest_of(const Job& job) { return job.newest().value().id(); }

/// A fault strikes before a start or after its first save, and may pass before the last drain.
void run_random(Archive& archive) {
  Site& site = archive.site;
  archive.plan.cached_names = site.chance(0.5);
  archive.schedule.run();
  for (int jobs = 0; jobs < 4; ++jobs) {
    const auto fault = Fault(site.below(static_cast<int>(Fault::none) + 1));
    const bool is_late = site.chance(0.5);
    const bool passes = site.chance(0.5);
    archive.plan.saves = is_late ? 4 : site.below(3);
    if (!is_late) archive.strike(fault);
    Job& job = archive.schedule.launch();
    site.run_until([&] { return job.over() || job.newest(); });
    if (is_late) {
      site.run_until([&] { return job.over() || newest_of(job).incarnation == job.incarnation(); });
      archive.strike(fault);
    }
    const bool is_mended = passes && archive.plan.saves > 0;
    if (is_mended) archive.mend();
    archive.schedule.await(job);
    if (!job.finished()) throw Violation{"the archive's fault ended a job: " + job.failure()};
    const bool lasts = fault == Fault::hung || (fault < Fault::purge && !is_mended);
    // A drain that was under way when files went may be the last, and can only report it.
    const bool was_met = is_late && fault >= Fault::purge && fault != Fault::none;
    if (!job.archived() && !lasts && !was_met) throw Violation{"a sound archive is not written"};
    archive.mend();
    site.run_for(20);
    if (job.archived()) archive.restore_alone(newest_of(job));
  }
}

TEST(Archive, NoFaultOfItEndsAJobAndWhatIsCalledArchivedComesBackAlone) {
  for (int seed = 0; seed < 60; ++seed) {
    Archive archive(seed, 2 + seed % 3);
    ASSERT_EQ(verdict(archive.schedule, [&] { run_random(archive); }), "") << "seed " << seed;
  }
}

class LostFiles : public testing::TestWithParam<Fault> {};

TEST_P(LostFiles, AreWrittenAgainByTheNextDrainOrByAStartThatSavesNothing) {
  for (const int saves : {0, 6}) {
    Archive archive(1);
    const auto history = [&] {
      archive.schedule.run();
      archive.plan.saves = saves;
      if (saves == 0) archive.strike(GetParam());
      Job& job = archive.schedule.launch();
      if (saves > 0) {
        archive.site.run_until([&] {
          const auto held = archive.inventory().manifests;
          return job.newest() && std::ranges::count(held, job.incarnation(), &SetId::incarnation);
        });
        archive.strike(GetParam());
      }
      archive.schedule.await(job);
      EXPECT_TRUE(job.archived());
      EXPECT_TRUE(archive.inventory().mark && archive.inventory().start);
      archive.restore_alone(newest_of(job));
    };
    EXPECT_EQ(verdict(archive.schedule, history), "") << saves << " saves";
  }
}

INSTANTIATE_TEST_SUITE_P(Archive, LostFiles,
                         testing::Values(Fault::purge, Fault::rot, Fault::gate, Fault::wipe));

TEST(Archive, OneThatCannotBeReadForbidsAFreshStart) {
  Archive archive(1);
  const SetId saved = newest_of(archive.schedule.run());
  archive.wipe_machines();
  archive.strike(Fault::dead);
  archive.plan.settings.vote = 7;
  EXPECT_THAT(archive.schedule.run().failure(), HasSubstr("the archive cannot be read"));
  archive.mend();
  archive.restore_alone(saved);
}

TEST(Archive, OneThatCanOnlyBeReadIsASourceButNoRightToStart) {
  Archive archive(1, 3, 3);
  const SetId saved = newest_of(archive.schedule.run());
  archive.strike(Fault::read_only);
  archive.plan.machines = {3, 4, 5};
  archive.plan.saves = 0;
  EXPECT_THAT(archive.schedule.run().failure(), HasSubstr("to start without the archive"));
  archive.plan.settings.vote = 7;
  EXPECT_EQ(newest_of(archive.schedule.run()), saved);
}

TEST(Archive, AMachineThatWasFullAtTheStartTakesCopiesOnceItHasRoom) {
  Archive archive(1);
  archive.plan.settings.has_archive = false;
  archive.schedule.run();
  archive.site.machines[2].full = true;
  Job& job = archive.schedule.launch();
  archive.site.run_until([&] { return job.newest().has_value(); });
  archive.site.machines[2].full = false;
  archive.schedule.await(job);
  EXPECT_THAT(archive.site.machines[2].disk.file_names(), Contains(manifest_name(newest_of(job))));
}

/// Leaves a checkpoint of that name in the archive, as another job would have.
void plant(Archive& archive, Manifest manifest, const SetId& id, const std::string& fingerprint) {
  archive.volume.disk.wipe();
  archive.schedule.judge().shared_harmed();
  const Store store(archive.volume.disk, "/archive", id.incarnation);
  store.claim();
  manifest.fingerprint = fingerprint;
  manifest.sets[0].id = id;
  store.put(piece_name({id, 0}), 0, Buffer(1));
  store.put(manifest_name(id), 0, seal(manifest));
  store.put(kMarkName, 0, seal(Mark{fingerprint, id}));
  Roster roster;
  roster.start.incarnation = id.incarnation;
  roster.start.fingerprint = fingerprint;
  roster.groups.emplace_back(1, "elsewhere");
  store.put(kRosterName, 0, seal(roster));
}

TEST(Archive, AFurtherCheckpointStaysUntilTheRunHasPassedIt) {
  Archive archive(1);
  const Manifest first = archive.schedule.run().newest().value();
  const SetId further{first.id().incarnation, 99, first.id().step + 100};
  plant(archive, first, further, "toy");
  for (std::int64_t step = 0; step < further.step;) {
    ASSERT_THAT(archive.files(), Contains(piece_name({further, 0})));
    const Job& job = archive.schedule.run();
    ASSERT_TRUE(job.archived());
    step = newest_of(job).step;
  }
  EXPECT_EQ(archive.inventory().manifests.size(), 1);
}

TEST(Archive, AnotherRunsIsLeftAloneAndGivesNoRightToStart) {
  for (const std::string fingerprint : {"", "of the whole survey"}) {
    for (const bool is_seen_late : {false, true}) {
      Archive archive(1, 5);
      archive.plan.settings.fingerprint = fingerprint;
      archive.plan.settings.shares_fingerprint = true;
      const Manifest first = archive.schedule.run().newest().value();
      const SetId other{{1, ~first.id().incarnation.id}, 1, 1};
      plant(archive, first, other, fingerprint);
      const auto before = archive.files();
      if (is_seen_late) archive.strike(Fault::dead);
      Job& job = archive.schedule.launch();
      archive.site.run_until([&] { return job.newest().has_value(); });
      archive.mend();
      archive.schedule.await(job);
      EXPECT_TRUE(job.finished() && !job.archived());
      archive.plan.machines = {0, 1};
      EXPECT_THAT(archive.schedule.run().failure(), HasSubstr("SBX_FORCE_START"));
      EXPECT_EQ(archive.inventory().owner, other.incarnation);
      EXPECT_EQ(archive.files(), before);
    }
  }
}

TEST(Archive, LeftoversOfAFurtherRunOnOneMachineDoNotHideIt) {
  Archive archive(1, 3, 5);
  archive.plan.settings.fingerprint = "";
  archive.plan.saves = 30;
  const SetId left = newest_of(archive.schedule.run());
  archive.strike(Fault::wipe);
  archive.plan.machines = {3, 4, 5};
  archive.plan.saves = 1;
  archive.schedule.judge().harmed(0);
  archive.schedule.judge().harmed(1);
  const SetId saved = newest_of(archive.schedule.run());
  ASSERT_LT(saved.step, left.step);
  archive.plan.machines = {6, 7, 2};
  const Job& job = archive.schedule.run();
  ASSERT_EQ(job.failure(), "");
  EXPECT_EQ(job.newest().value().parent, saved);
  EXPECT_TRUE(job.archived());
}

/// Even one that the start could not read.
TEST(Archive, AFailedDrainDeletesNoCheckpoint) {
  Archive archive(1);
  const SetId saved = newest_of(archive.schedule.run());
  archive.schedule.judge().shared_harmed();
  archive.plan.settings.has_archive = false;
  archive.schedule.run();  // The machines now have only later ones.
  archive.plan.settings.has_archive = true;
  archive.volume.disk.damage(manifest_name(saved));
  Job& job = archive.schedule.launch();
  archive.site.run_until([&] { return job.newest().has_value(); });
  archive.volume.disk.damage(manifest_name(saved));  // It flips the same bit back.
  archive.volume.full = true;
  archive.schedule.await(job);
  archive.mend();
  EXPECT_FALSE(job.archived());
  EXPECT_EQ(verdict(archive.schedule, [&] { archive.restore_alone(saved); }), "");
}

TEST(SlowArchive, IsNotWrittenBeforeALaunchersRestartHasRestored) {
  Archive archive(1);
  EXPECT_EQ(verdict(archive.schedule,
                    [&] {
                      archive.plan.settings.vote = 1;
                      archive.schedule.run();
                      const Incarnation first = archive.inventory().owner;
                      archive.volume.delay_s = 0.5;
                      archive.plan.settings.vote = 2;
                      Job& job = archive.schedule.launch();
                      archive.site.run_until([&] { return job.over() || job.newest(); });
                      EXPECT_EQ(archive.inventory().owner, first);
                      archive.schedule.await(job);
                      archive.volume.delay_s = 0;
                      archive.plan.settings.vote = 3;
                      archive.restore_alone(newest_of(job));
                    }),
            "");
}

/// Runs a job of `sbx node` on the plan's machines until it has saved twice, and leaves it running.
Job& run_past_a_save(Archive& archive, Launch launch) {
  archive.plan.settings.launch = std::move(launch);
  archive.plan.settings.archive = "/archive";
  ++archive.plan.settings.vote;
  const int saves = std::exchange(archive.plan.saves, 40);
  Job& job = archive.schedule.launch();
  archive.plan.saves = saves;
  archive.site.run_until([&] {
    return job.over() || (job.newest() && newest_of(job).incarnation == job.incarnation());
  });
  return job;
}

TEST(ForgottenStart, WipedFormerMembersDoNotEndTheJobOfTheirSuccessors) {
  for (int seed = 0; seed < 20; ++seed) {
    Archive archive(seed, 3, 3);
    archive.plan.machines = {3, 4, 5};
    run_past_a_save(archive, {"list", "first", 0}).kill();
    Job& live = run_past_a_save(archive, {"list", "first", 3});
    archive.plan.machines = {0, 1, 2};
    archive.plan.settings.vote = 1;
    archive.plan.settings.launch = {"list", "second", 0};
    const Incarnation owner = archive.inventory().owner;
    EXPECT_THAT(archive.schedule.run().failure(), HasSubstr("may still be running")) << seed;
    EXPECT_EQ(archive.inventory().owner, owner);
    archive.schedule.await(live);
    EXPECT_TRUE(live.finished()) << live.failure();
  }
}

TEST(ForgottenStart, SavesOnAbsentMembersAreGivenUpOnlyByTheOperator) {
  enum class Then { refused, returns, new_list, forced, none_is_absent, same_job };
  for (int seed = 0; seed < 24; ++seed) {
    const auto then = Then(seed % 6);
    Archive archive(seed, 2, 3);
    Settings& settings = archive.plan.settings;
    archive.plan.records_end = true;
    settings.vote = 1;
    settings.launch = {"list", "stopped"};
    archive.plan.machines = {0, 1, 2, 3};
    archive.plan.ranks = 4;
    archive.schedule.run();
    // Machine 0 sleeps through the next job, which is killed before it has archived its save.
    archive.plan.machines = {2, 3};
    Job& killed = run_past_a_save(archive, {"list", "killed"});
    killed.kill();
    archive.schedule.wipe(1);
    archive.plan.machines = then == Then::returns ? std::vector{0, 2} : std::vector{0, 1};
    archive.plan.saves = 0;
    settings.vote = 3;
    settings.launch = {then == Then::new_list ? "other" : "list",
                       then == Then::same_job ? "killed" : "next"};
    settings.absent_members = then == Then::none_is_absent ? 0 : 1;
    settings.forced = then == Then::forced;
    if (then != Then::returns) {
      for (const int machine : {2, 3}) archive.schedule.judge().harmed(machine);
    }
    const Job& next = archive.schedule.run();
    if (then == Then::refused) {
      EXPECT_THAT(next.failure(), HasSubstr("may lie on the 1 members that are absent")) << seed;
    } else {
      ASSERT_EQ(next.failure(), "") << seed;
      EXPECT_TRUE(then != Then::returns || newest_of(next) == newest_of(killed)) << seed;
    }
  }
}

TEST(Outage, ANewRunWaitsForAnArchiveThatMayHoldItsCheckpoint) {
  for (const bool has_out : {false, true}) {
    Archive archive(1);
    archive.plan.settings.has_out = has_out;
    const SetId saved = newest_of(archive.schedule.run());
    // The first machine then knows of a save that it cannot read.
    for (int machine = has_out ? 1 : 0; machine < 3; ++machine) archive.schedule.wipe(machine);
    archive.strike(Fault::dead);
    archive.plan.saves = 0;
    archive.plan.settings.holder_wait_s = 20;
    Job& job = archive.schedule.launch();
    archive.site.run_for(30);
    archive.mend();
    archive.schedule.await(job);
    ASSERT_EQ(job.failure(), "");
    EXPECT_EQ(newest_of(job), saved);
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
