// The real save, restore and fencing code under seeded faults. SBX_SCHEDULES=N runs more of them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstdlib>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::HasSubstr;

std::string random_verdict(int seed, bool cached_names, Bug bug = Bug::none) {
  Schedule schedule(seed, 2 + seed % 5, seed % 3, bug);
  schedule.plan.cached_names = cached_names;
  return verdict(schedule, [&] { schedule.run_random(); });
}

class RandomSchedules : public testing::TestWithParam<bool> {};

TEST_P(RandomSchedules, KeepThePromises) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  const int schedules = wanted != nullptr ? std::atoi(wanted) : 2000;
  for (int seed = 0; seed < schedules; ++seed) {
    const std::string violation = random_verdict(seed, GetParam());
    EXPECT_TRUE(violation.empty()) << "seed " << seed << ": " << violation;
  }
}

// Faults leave two runs, or two branches of one, in the stores.
TEST_P(RandomSchedules, ChooseBetweenRivalCheckpoints) {
  for (const int seed : {501, 2961, 5709, 17328, 21891, 30532, 40662, 40713, 48819}) {
    EXPECT_EQ(random_verdict(seed, GetParam()), "") << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Simulation, RandomSchedules, testing::Bool(),
                         [](const auto& nfs) { return nfs.param ? "CachedNames" : "LocalDisks"; });

class PlantedBug : public testing::TestWithParam<Bug> {};

TEST_P(PlantedBug, IsFound) {
  const bool cached_names = GetParam() == Bug::drafts_not_removed;
  int seed = 0;
  while (seed < 5000 && random_verdict(seed, cached_names, GetParam()).empty()) ++seed;
  ASSERT_LT(seed, 5000);
  const std::string violation = random_verdict(seed, cached_names, GetParam());
  fmt::print("seed {}: {}\n", seed, violation.substr(0, violation.find('\n')));
}

INSTANTIATE_TEST_SUITE_P(Simulation, PlantedBug,
                         testing::Values(Bug::file_not_synced, Bug::folder_not_synced,
                                         Bug::failed_sync_ignored, Bug::old_deleted_first,
                                         Bug::index_rewritten_in_place, Bug::no_fence,
                                         Bug::drafts_not_removed, Bug::no_majority_rule,
                                         Bug::one_copy));

class CrashAtEveryCall : public testing::TestWithParam<std::tuple<Crash, bool>> {};

/// The job that crashes is the first of the run, or one that restores and repairs.
TEST_P(CrashAtEveryCall, LosesNothingThatWasSaved) {
  const auto [kind, restarted] = GetParam();
  int call = 0;
  for (bool crashed = true; crashed; ++call) {
    Schedule schedule(call, 3, 1);
    schedule.plan.settings.has_archive = restarted;
    schedule.plan.saves = 2;
    const auto history = [&, kind = kind, restarted = restarted] {
      if (restarted) {
        schedule.run();
        schedule.plan.machines = {3, 1, 2};
      }
      Job& job = schedule.launch();
      schedule.at_call(job, call, [&](int machine) { schedule.crash(kind, machine); });
      schedule.await(job);
      crashed = !job.finished();
      EXPECT_EQ(schedule.run().failure(), "");
    };
    ASSERT_EQ(verdict(schedule, history), "") << "call " << call;
  }
  std::printf("%d system calls\n", call);
  EXPECT_GT(call, 100);
}

INSTANTIATE_TEST_SUITE_P(Simulation, CrashAtEveryCall,
                         testing::Combine(testing::Values(Crash::kill, Crash::power_of_one,
                                                          Crash::power_of_all),
                                          testing::Bool()));

/// Parts are added and erased between the saves, and one disk is lost with the crash.
TEST(Simulation, ASeriesHasTheFramesOfItsCheckpointAfterAnyCrash) {
  bool crashed = true;
  for (int call = 0; crashed; ++call) {
    Schedule schedule(call, 3, 0);
    schedule.plan.has_series = true;
    schedule.plan.saves = 2;
    const auto history = [&] {
      schedule.run();
      Job& job = schedule.launch();
      schedule.at_call(job, call, [&](int machine) { schedule.crash(Crash(call % 3), machine); });
      schedule.await(job);
      crashed = !job.finished();
      schedule.wipe(call / 3 % 3);
      schedule.plan.ranks = 5;
      EXPECT_EQ(schedule.run().failure(), "");
    };
    ASSERT_EQ(verdict(schedule, history), "") << "call " << call;
  }
}

TEST(Simulation, LosingAnyTwoOfFourOrMoreCostsAtMostOneCheckpoint) {
  for (int machines = 4; machines <= 7; ++machines) {
    for (int lost = 0; lost < machines * machines; ++lost) {
      Schedule schedule(lost, machines, 0);
      schedule.plan.ranks = 2 * machines;
      schedule.plan.keep_rate = 0.5;
      schedule.plan.saves = 2 + lost % 2;
      const Manifest newest = schedule.run().newest().value();
      schedule.wipe(lost / machines);
      schedule.wipe(lost % machines);
      schedule.plan.saves = 0;
      EXPECT_GE(schedule.run().newest().value().id(), newest.parent);
    }
  }
}

/// After a restart, and after each of the next two saves.
TEST(Simulation, LosingTwoJustAfterTheMachinesChangeCostsAtMostOneCheckpoint) {
  using Change = std::function<void(Schedule&, std::vector<int>&)>;
  const std::map<std::string, Change> changes{
      {"wiped", [](Schedule& schedule, auto& /*machines*/) { schedule.wipe(1); }},
      {"replaced", [](Schedule&, auto& machines) { machines[1] = std::ssize(machines); }},
      {"dropped", [](Schedule&, auto& machines) { machines.erase(machines.begin() + 1); }},
      {"added", [](Schedule&, auto& machines) { machines.push_back(std::ssize(machines)); }},
      {"reordered", [](Schedule&, auto& machines) { std::swap(machines[0], machines[1]); }}};
  for (const auto& [name, change] : changes) {
    for (int before = name == "dropped" ? 5 : 4; before <= 6; ++before) {
      for (int trial = 0; trial < 6 * (before + 1) * (before + 1); ++trial) {
        const auto [a, b] = std::div(trial / 6, before + 1);
        Schedule schedule(trial, before, 1);
        auto& machines = schedule.plan.machines;
        if (a >= b) continue;
        const auto history = [&, &change = change, a = a, b = b] {
          schedule.plan.ranks = 2 * before;
          schedule.plan.keep_rate = 0.3;
          schedule.plan.saves = 2 + trial % 2;
          schedule.run();
          change(schedule, machines);
          schedule.plan.saves = trial % 3;
          const SetId parent = schedule.run().newest().value().parent.value();
          schedule.wipe(a);
          schedule.wipe(b);
          schedule.plan.saves = 0;
          const auto& restored = schedule.run().newest();
          if (!restored || restored->id() < parent) throw Violation{"the parent was lost too"};
        };
        EXPECT_EQ(verdict(schedule, history), "") << name << " of " << before << ", " << trial;
      }
    }
  }
}

TEST(Simulation, ThirdCopiesAreFewAndGoWithinTwoSavesOfAChange) {
  const auto third_copies = [](const Job& job) {
    return std::ranges::count_if(job.newest().value().state().pieces,
                                 [](const PieceEntry& piece) { return piece.holders.size() > 2; });
  };
  for (const int machines : {4, 5, 6, 7, 64}) {
    for (const int saves : {0, 2}) {
      Schedule schedule(1, machines, 1);
      schedule.run();
      schedule.plan.saves = 0;
      EXPECT_EQ(third_copies(schedule.run()), 0);
      schedule.plan.machines[1] = machines;
      schedule.plan.saves = saves;
      EXPECT_LE(third_copies(schedule.run()), saves == 0 ? 4 : 0) << machines;
    }
  }
}

/// The third save reached one machine's manifest. The restart adopts it, but dies on the way.
TEST(Simulation, AdoptingAHalfCommittedCheckpointDeletesNothingEarly) {
  bool crashed = true;
  for (int call = 0; crashed; ++call) {
    for (int lost = 0; lost < 3; ++lost) {
      Schedule schedule(lost, 4, 0);
      const auto third = [](const std::string& name) {
        return parse_manifest_name(name).value_or(SetId{}).serial == 3;
      };
      const auto history = [&] {
        Job& first = schedule.launch();
        int holder = 0;
        first.before_call = [&](int machine, Disk::Call) {
          if (std::ranges::none_of(schedule.site().machines[machine].disk.file_names(), third))
            return;
          holder = machine;
          first.kill();
        };
        schedule.await(first);
        schedule.plan.saves = 0;
        Job& second = schedule.launch();
        schedule.at_call(second, call, [&](int machine) { schedule.crash(Crash::kill, machine); });
        schedule.await(second);
        crashed = !second.finished();
        schedule.wipe(holder);
        schedule.wipe((holder + 1 + lost) % 4);
        EXPECT_EQ(schedule.run().failure(), "");
      };
      ASSERT_EQ(verdict(schedule, history), "") << "call " << call;
    }
  }
}

TEST(Simulation, AFullFailingOrHungDiskHasItsCopiesPutElsewhere) {
  for (int fault = 0; fault < 12; ++fault) {
    Schedule schedule(fault, 4, 0);
    schedule.plan.shared_out = true;
    Job& job = schedule.launch();
    schedule.site().run_until([&] { return !schedule.judge().machines().empty(); });
    Volume& volume = schedule.site().machines[fault / 3];
    volume.full = fault % 3 == 0;
    volume.failure_rate = fault % 3 == 1 ? 1 : 0;
    volume.hung_until_s = fault % 3 == 2 ? 1e9 : 0;
    schedule.await(job);
    EXPECT_EQ(job.newest().value().id().serial, 3);
    EXPECT_LT(schedule.site().now_s(), 10);
  }
}

TEST(Simulation, FailedSavesAreClearedAtOnceAndThreeInARowHalt) {
  Schedule schedule(1, 2, 0);
  schedule.plan.saves = 10;
  Job& job = schedule.launch();
  schedule.site().run_until([&] { return job.newest().has_value(); });
  schedule.site().machines[1].full = true;
  schedule.await(job);
  EXPECT_THAT(job.failure(), HasSubstr("3 checkpoints in a row"));
  for (const std::string& name : schedule.site().machines[0].disk.file_names()) {
    EXPECT_EQ(parse_set_prefix(name).value_or(job.newest()->id()), job.newest()->id());
  }
}

TEST(Simulation, ASaveThatMissesItsDeadlineFails) {
  Schedule schedule(1, 3, 0);
  Job& job = schedule.launch();
  schedule.site().run_until([&] { return !schedule.judge().machines().empty(); });
  schedule.site().cut = 1;
  schedule.await(job);
  EXPECT_THAT(job.failure(), HasSubstr("missed the deadline"));
}

TEST(Simulation, OfTwoPartsOfASplitOnlyAMajorityStarts) {
  for (int first = 2; first <= 4; ++first) {
    Schedule schedule(first, 6, 0);
    schedule.run();
    const std::vector<int> all = schedule.plan.machines;
    schedule.plan.machines.assign(all.begin(), all.begin() + first);
    Job& left = schedule.launch();
    schedule.plan.machines.assign(all.begin() + first, all.end());
    const Job& right = schedule.run();
    schedule.await(left);
    EXPECT_EQ(left.failure().find("SBX_FORCE_START") == std::string::npos, first == 4);
    EXPECT_EQ(right.failure().find("SBX_FORCE_START") == std::string::npos, first == 2);
  }
}

TEST(Simulation, WithNothingToReadItWaitsLongerForAbsentHolders) {
  Schedule schedule(1, 8, 0);
  schedule.plan.saves = 1;
  schedule.run();
  const double began_s = schedule.site().now_s();
  schedule.plan.machines = {1, 3, 5, 6, 7};
  schedule.plan.settings.last_wait_s = 50;
  EXPECT_THAT(schedule.run().failure(), HasSubstr("was saved, but"));
  EXPECT_NEAR(schedule.site().now_s() - began_s, 50, 1);
}

TEST(Simulation, AStartThatALaterVoteReplacedTouchesNothing) {
  Schedule schedule(1, 3, 0);
  schedule.plan.settings.vote = 5;
  Job& current = schedule.launch();
  schedule.site().run_until([&] { return current.newest().has_value(); });
  schedule.plan.settings.vote = 4;
  EXPECT_THAT(schedule.run().failure(), HasSubstr("replaced"));
  schedule.await(current);
  EXPECT_TRUE(current.finished());
}

/// The old start is stopped before each of its calls in turn, while a new one claims the store.
TEST(Simulation, AReplacedStartThatStillReachesItsFolderChangesNothing) {
  const SetId first{{1, 1}, 1, 10};
  const SetId second{{1, 1}, 2, 20};
  const Buffer bytes(1);
  bool replaced = true;
  for (int call = 0; replaced; ++call) {
    Disk disk;
    Disk::CachedNames names;
    const Store old_start(disk, "/archive", first.incarnation);
    const Store new_start(disk, "/archive", Incarnation{2, 2});
    std::optional<Inventory> claimed;
    disk.cached = &names;
    disk.before = [&, calls_left = call](Disk::Call) mutable {
      if (calls_left-- != 0) return;
      disk.cached = nullptr;
      claimed = new_start.claim();
      disk.cached = &names;
    };
    try {
      old_start.claim();
      old_start.put(manifest_name(first), 1, bytes);
      old_start.put(manifest_name(second), 2, bytes);
      old_start.prune({second, {second}, {}}, [] { return true; });
    } catch (const std::exception& error) {
      EXPECT_TRUE(claimed) << error.what();
    }
    replaced = claimed.has_value();
    disk.cached = nullptr;
    disk.before = [](Disk::Call) {};
    EXPECT_EQ(new_start.inventory().manifests, replaced ? claimed->manifests : std::vector{second})
        << "call " << call;
  }
}

class AtScale : public testing::TestWithParam<std::pair<int, int>> {};

TEST_P(AtScale, NoRankTalksToManyAndOnlyRecordsGrowWithTheSquare) {
  const auto [machines, ranks] = GetParam();
  Schedule schedule(1, machines, 1);
  schedule.plan.ranks = ranks;
  schedule.plan.saves = 1;
  const Job& saver = schedule.run();
  schedule.plan.machines[machines / 2] = machines;
  schedule.plan.saves = 0;
  const Job& restorer = schedule.run();
  ASSERT_TRUE(restorer.finished());

  const auto manifest_bytes = std::ssize(seal(saver.newest().value()));
  const auto list_bytes = std::ssize(to_bytes(saver.newest().value().machines));
  // Each machine gets the manifest and the list of machines. When the machines have changed, a
  // roster of the old list and the new comes first.
  for (const auto& [job, lists] : {std::pair(&saver, 1), std::pair(&restorer, 3)}) {
    const auto records = manifest_bytes + lists * list_bytes;
    std::printf("manifest %ld B; %ld B sent, %ld by one rank; at most %zu peers\n", manifest_bytes,
                job->bytes_between_machines(), job->most_bytes_sent(), job->most_peers());
    EXPECT_LT(job->bytes_between_machines(), records * machines + 5000 * ranks);
    EXPECT_LT(job->most_peers(), 100);
    // The wide tree would have rank 0 send the manifest over 30 times.
    EXPECT_LT(job->most_bytes_sent(),
              manifest_bytes * std::log2(machines) + (200 + 150 * lists) * ranks);
  }
}

TEST(ColdPaths, CostNoSaveAndBlameNoDisk) {
  constexpr int kMachines = 300;
  Schedule schedule(1, kMachines, 1);
  Site& site = schedule.site();
  site.cold_path_s = 3;
  site.machines[7].delay_s = 2;
  schedule.plan.ranks = 4 * kMachines;
  schedule.plan.saves = 1;
  schedule.plan.hung_after_s = 30;
  schedule.plan.settings.deadline_s = Settings().deadline_s;
  for (const int last_machine : {kMachines - 1, kMachines}) {
    schedule.plan.machines.back() = last_machine;
    ++schedule.plan.settings.vote;
    const Job& job = schedule.run();
    ASSERT_TRUE(job.finished());
    EXPECT_EQ(job.newest().value().id().incarnation, job.incarnation());
    EXPECT_EQ(job.working_machines(), kMachines);
  }
  EXPECT_EQ(site.story.find("could not take"), std::string::npos);
}

TEST(ColdPaths, HoldUpAStartOnlyOnce) {
  Schedule schedule(1, 300, 0);
  schedule.site().cold_path_s = 3;
  schedule.plan.ranks = 1280;
  schedule.plan.saves = 0;
  ASSERT_TRUE(schedule.run().finished());
  EXPECT_LT(schedule.site().now_s(), 4);
}

TEST(LargeArchive, IsWrittenInWavesAndKeepsOneCheckpoint) {
  Schedule schedule(1, 75, 0);
  schedule.plan.ranks = 300;
  schedule.plan.saves = 1;
  schedule.plan.settings.has_archive = true;
  for (int start = 0; start < 2; ++start) EXPECT_TRUE(schedule.run().archived());
  EXPECT_EQ(schedule.site().shared.pieces(), 300);
}

INSTANTIATE_TEST_SUITE_P(Simulation, AtScale, testing::Values(std::pair(1000, 4096)));
// It takes several GB, since every machine holds the manifest.
INSTANTIATE_TEST_SUITE_P(DISABLED_Simulation, AtScale,
                         testing::Values(std::pair(4000, 16'384), std::pair(10'000, 10'000)));

}  // namespace
}  // namespace sbx::checkpoint::simulation
