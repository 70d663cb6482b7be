// Whether a large job outlives the loss of many machines at once. The real protocol puts the files
// on simulated disks, and the counts go by what those then hold.
#include "checkpoint/protocol/anchor.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <numeric>

#include "simulation/schedule.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using testing::HasSubstr;
using testing::Not;

/// Which losses leave no checkpoint whole, with its kept arrays and frames.
class Odds {
 public:
  explicit Odds(Site& site) : needs_(site.machines.size()), is_lost_(site.machines.size()) {
    std::map<SetId, std::map<int, std::vector<int>>> holders;
    std::map<SetId, Manifest> manifests;
    for (int m = 0; m < std::ssize(site.machines); ++m) {
      for (const auto& [name, data] : site.machines[m].disk.durable_files()) {
        if (const auto piece = parse_piece_name(name))
          holders[piece->set][piece->rank].push_back(m);
        if (const auto id = parse_manifest_name(name); id && !manifests.contains(*id))
          manifests.emplace(*id, unseal<Manifest>(*data));
      }
    }
    for (const auto& [id, manifest] : manifests) {
      Retention listed;
      retain(listed, manifest);
      for (const SetId& set : listed.pieces) {
        EXPECT_EQ(holders[set].size(), manifest.state().pieces.size());
        for (const auto& [rank, machines] : holders[set])
          needs_[machines.front()][machines].insert(id);
      }
    }
    checkpoints_ = manifests.size();
  }

  bool loses_the_run(std::span<const int> lost) {
    for (const int machine : lost) is_lost_[machine] = true;
    std::set<SetId> broken;
    for (const int machine : lost) {
      for (const auto& [holders, checkpoints] : needs_[machine]) {
        if (std::ranges::all_of(holders, [this](int m) { return is_lost_[m]; }))
          broken.insert(checkpoints.begin(), checkpoints.end());
      }
    }
    for (const int machine : lost) is_lost_[machine] = false;
    return broken.size() == checkpoints_;
  }

  /// The share of draws of so many of these machines that lose the run.
  double scattered(std::vector<int> machines, int count, int draws) {
    Random random(1);
    int losses = 0;
    for (int draw = 0; draw < draws; ++draw) {
      for (int i = 0; i < count; ++i)
        std::swap(machines[i], machines[i + random() % (machines.size() - i)]);
      losses += loses_the_run(std::span(machines).first(count)) ? 1 : 0;
    }
    return static_cast<double>(losses) / draws;
  }

  /// Whether any so many machines in a row lose it.
  bool is_lost_with_neighbours(int count) {
    std::vector<int> lost(count);
    for (std::size_t first = 0; first < needs_.size(); ++first) {
      for (int i = 0; i < count; ++i) lost[i] = static_cast<int>((first + i) % needs_.size());
      if (loses_the_run(lost)) return true;
    }
    return false;
  }

 private:
  /// By the first of a piece's holders: those, and the checkpoints that need such a piece.
  std::vector<std::map<std::vector<int>, std::set<SetId>>> needs_;
  std::vector<bool> is_lost_;
  std::size_t checkpoints_ = 0;
};

/// After three saves, straight after a restart with a spare, and two saves later. Each save keeps
/// an array.
void count_twenty_of_a_thousand(bool is_large, const std::function<void(double)>& check) {
  constexpr int kMachines = 1000;
  Schedule schedule(1, kMachines, 1);
  schedule.plan.settings.is_large = is_large;
  schedule.plan.keep_rate = 1;
  for (const int saves : {3, 0, 2}) {
    schedule.plan.saves = saves;
    ASSERT_EQ(schedule.run().failure(), "");
    Odds odds(schedule.site());
    EXPECT_FALSE(odds.is_lost_with_neighbours(kMachines / 2 - 2));
    check(odds.scattered(schedule.plan.machines, 20, 300'000));
    if (!is_large) return;
    if (saves == 3) schedule.wipe(std::exchange(schedule.plan.machines[317], kMachines));
  }
}

TEST(Anchor, TwentyOfAThousandMachinesLoseTheRunLessThanOnceInAThousand) {
  count_twenty_of_a_thousand(true, [](double odds) {
    std::printf("with an anchor: %.2g\n", odds);
    EXPECT_LT(odds, 1e-3);
  });
}

TEST(Anchor, WithoutOneTheyLoseItFiftyTimesAsOften) {
  count_twenty_of_a_thousand(false, [](double odds) {
    std::printf("with none: %.2g\n", odds);
    EXPECT_GT(odds, 0.05);
  });
}

void make_large(Schedule& schedule) {
  schedule.plan.settings.is_large = true;
  schedule.plan.has_series = true;
  schedule.plan.series_copies.reset();
  schedule.plan.most_parts = 100;
  schedule.plan.keep_rate = 0.3;
}

TEST(Anchor, AnyThreeMachinesLeaveTheRunItsFramesAndItsArrays) {
  for (int seed = 0; seed < 60; ++seed) {
    const int machines = 8 + seed % 4;
    Schedule schedule(seed, machines, 0);
    make_large(schedule);
    schedule.plan.saves = 2 + seed % 11;
    schedule.plan.ranks += seed % 3;
    const Job& first = schedule.run();
    const SetId anchor = first.anchor().value().id();
    // The two holders of a piece of the newest, and one more.
    std::set<int> lost;
    for (const int machine : first.newest().value().state().pieces[seed % 8].holders)
      lost.insert(machine);
    while (lost.size() < 3) lost.insert(schedule.site().below(machines));
    for (const int machine : lost) schedule.wipe(machine);
    schedule.plan.saves = 0;
    const auto history = [&] {
      const Job& next = schedule.run();
      ASSERT_EQ(next.failure(), "") << seed;
      EXPECT_GE(next.newest().value().id(), anchor) << seed;
    };
    EXPECT_EQ(verdict(schedule, history), "") << seed;
  }
}

/// Restarts come faster than anchors, each with a spare in place of a machine.
TEST(Anchor, RestartsNeitherLoseNorRenewItNorAddGroups) {
  constexpr int kMachines = 16;
  constexpr int kRestarts = 20;
  Schedule schedule(1, kMachines, kRestarts);
  make_large(schedule);
  schedule.plan.saves = 2;
  std::set<SetId> anchors;
  for (int start = 0; start < kRestarts; ++start) {
    const Job& job = schedule.run();
    ASSERT_EQ(job.failure(), "");
    const Manifest& newest = job.newest().value();
    const Manifest& anchor = job.anchor().value();
    anchors.insert(anchor.id());
    EXPECT_EQ(newest.saves, 2 * (start + 1));
    EXPECT_LT(newest.saves - anchor.saves, kSavesPerAnchor);
    auto copies = schedule.judge().good_copies(anchor, job.plan().machines);
    for (int rank = 0; rank < kMachines; ++rank)
      EXPECT_EQ(copies[piece_name({anchor.id(), rank})], kGroupSize);
    std::map<std::string, std::set<int>> groups;
    for (int seat = 0; seat < kMachines; ++seat) {
      for (const auto& name : schedule.site().machines[job.plan().machines[seat]].disk.file_names())
        groups[name].insert(seat % (kMachines / kGroupSize));
    }
    for (const auto& part : newest.parts()) {
      for (int rank = 0; rank < kMachines; ++rank)
        EXPECT_EQ(groups[piece_name({part.set, rank})].size(), 1);
    }
    int& seat = schedule.plan.machines[schedule.site().below(kMachines)];
    schedule.wipe(std::exchange(seat, kMachines + start));
  }
  EXPECT_THAT(anchors.size(), testing::AllOf(testing::Ge(4), testing::Le(kRestarts / 2)));
}

TEST(Anchor, IsRenewedThoughEachStartFailsAsItsSaveCounts) {
  Schedule schedule(1, 8, 0);
  schedule.plan.settings.is_large = true;
  schedule.plan.pause_s = 10;
  for (int start = 0; start < 3 * kSavesPerAnchor; ++start) {
    Job& job = schedule.launch();
    schedule.site().run_for(5);
    if (start > 1) {
      ASSERT_LT(job.newest().value().saves - job.anchor().value().saves, kSavesPerAnchor);
    }
    schedule.site().run_until([&] { return job.newest() && job.newest()->saves > start; });
    job.kill();
  }
}

TEST(Anchor, IsLeftToTheNextStartOnceARestartIsAgreed) {
  Schedule schedule(1, 8, 0);
  schedule.plan.settings.is_large = true;
  schedule.plan.saves = 3 * kSavesPerAnchor;
  schedule.plan.records_end = true;
  Job& job = schedule.launch();
  schedule.site().run_until([&] { return job.anchor().has_value(); });
  const SetId first = job.anchor().value().id();
  job.expect_restart();
  schedule.await(job);
  EXPECT_EQ(job.anchor().value().id(), first);
  schedule.plan.saves = 1;
  const Job& next = schedule.run();
  EXPECT_EQ(next.anchor().value().id(), next.newest().value().id());
}

TEST(Anchor, GivesWayOnFullDisks) {
  Schedule schedule(1, 8, 0);
  schedule.plan.settings.is_large = true;
  schedule.plan.saves = 12;
  // Room for three checkpoints.
  for (Volume& volume : schedule.site().machines) volume.most_pieces = 7;
  const auto history = [&] {
    const Job& job = schedule.run();
    EXPECT_EQ(job.failure(), "");
    EXPECT_FALSE(job.anchor());
  };
  EXPECT_EQ(verdict(schedule, history), "");
  EXPECT_THAT(schedule.site().story, Not(HasSubstr("FAILED")));
}

TEST(Anchor, RandomSchedulesKeepThePromises) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  for (int seed = 0; seed < (wanted != nullptr ? std::atoi(wanted) : 200); ++seed) {
    Schedule schedule(seed, 4 + seed % 6, 1);
    schedule.plan.settings.is_large = true;
    if (seed % 4 == 0) schedule.plan.racks = "aabbaabbcc";
    EXPECT_EQ(verdict(schedule, [&] { schedule.run_random(); }), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
