// A run that no job opens keeps its copies, whichever way it has come to lack them.
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "simulation/history.hpp"
#include "store/rescue.hpp"

namespace sbx::checkpoint::simulation {
namespace {

/// Tells the story once for each of the seeds, after a shot has finished.
void after_a_shot(const std::vector<int>& seeds, int machines,
                  const std::function<void(History&)>& story) {
  for (const int seed : seeds) {
    History history(seed, machines, 24);
    const auto whole = [&] {
      history.finish_a_shot();
      story(history);
    };
    EXPECT_EQ(verdict(history.schedule, whole), "") << "seed " << seed;
  }
}

/// With and without spares, racks, and a large job.
std::vector<int> all_kinds() { return {0, 1, 2, 3, 4, 5, 6, 7}; }

std::set<int> holders_of_a_piece(const History& history) {
  return history.holders()[piece_name({history.result().id(), 0})];
}

std::int64_t count_rescued(Site& site) {
  std::int64_t count = 0;
  for (Volume& volume : site.machines) count += std::ssize(list_rescued(volume.disk, "/a/store"));
  return count;
}

TEST(IdleRuns, TakeInWhatTheNodesHaveRescued) {
  for (int machines = 10; machines < 14; ++machines) {
    after_a_shot(all_kinds(), machines, [](History& history) {
      history.lose_faster_than_restarts(holders_of_a_piece(history));
      history.tend();
    });
  }
}

TEST(IdleRuns, AreRepairedWithUnderHalfOfTheirStores) {
  after_a_shot(all_kinds(), 10, [](History& history) {
    history.lose_faster_than_restarts({0, 1, 3, 4, 6, 7, 9});
    history.tend();
  });
}

TEST(IdleRuns, DropRescuedCopiesOnceTheirMachineIsBack) {
  after_a_shot({0, 1}, 6, [](History& history) {
    const History::Holders before = history.holders();
    const auto files = history.site.machines[1].disk.durable_files();
    for (const auto& [name, bytes] : files) {
      const auto piece = parse_piece_name(name);
      if (!piece) continue;
      Rescue(history.site.machines[2].disk, "/a/store")
          .write({piece->set.incarnation.run(), *piece}, 0, *bytes, true);
    }
    history.tend();
    EXPECT_EQ(count_rescued(history.site), 0);
    EXPECT_EQ(history.holders(), before);
  });
}

TEST(IdleRuns, StayFitForSmallJobsAfterALargeOne) {
  after_a_shot(all_kinds(), 5, [](History& history) {
    const std::vector<int> own = history.plan.machines;
    while (history.plan.machines.size() < 15) history.plan.machines.push_back(history.take_spare());
    EXPECT_EQ(history.only_tend(), 0);
    history.site.machines[2].disk.wipe();
    history.only_tend();
    history.plan.machines = own;
    for (const int machine : own) {
      history.tend();
      history.site.machines[machine].disk.wipe();
    }
  });
}

TEST(IdleRuns, AreRepairedAfterAMachineHasBeenAwayAndComeBack) {
  after_a_shot({0, 1, 4}, 8, [](History& history) {
    history.plan.machines.pop_back();
    history.tend();
    history.plan.machines.push_back(7);
    history.site.machines[2].disk.wipe();
    history.tend();
  });
}

TEST(IdleRuns, AreRepairedAfterAStartThatOnlyOpenedThemHasFailed) {
  after_a_shot({0, 5}, 6, [](History& history) {
    JobPlan again = history.plan_of(kFinishedStore);
    again.saves = 0;
    history.run(again);
    for (const int machine : holders_of_a_piece(history)) {
      history.site.machines[machine].disk.wipe();
      history.tend();
    }
  });
}

TEST(IdleRuns, AreRepairedWhenADiskFailsUnderARunningJob) {
  after_a_shot({0, 1, 2}, 8, [](History& history) {
    const int failing = *holders_of_a_piece(history).rbegin();
    JobPlan next = history.plan_of("/a/store");
    next.saves = 4;
    next.pause_s = 3;
    next.settings.shares_stores = true;
    Job& job = history.launch(next);
    history.site.run_until([&] { return job.newest().has_value(); });
    history.site.run_for(1.5);
    history.site.machines[failing].break_down(Breakdown::dead, history.site.now_s());
    history.site.machines[failing].disk.wipe();
    history.schedule.await(job);
    EXPECT_EQ(job.failure(), "");
    history.check_result();
  });
}

TEST(IdleRuns, KeepTheirAnchorWhileTheyAreStopped) {
  after_a_shot({4, 5, 6}, 12, [](History& history) {
    history.plan.most_parts = 100;
    history.stop_after(4);
    for (int loss = 0; loss < 6; ++loss) {
      history.lose_one();
      history.tend();
      history.check_anchor();
    }
  });
}

TEST(IdleRuns, OutliveAnyTwoMachinesWhileTheyAreStopped) {
  after_a_shot({0, 1, 2, 3}, 8, [](History& history) {
    const Manifest stopped = history.stop_after(3);
    for (int loss = 0; loss < 6; ++loss) {
      history.lose_one();
      history.tend();
      History::Holders holders = history.holders();
      const auto is_lost = [&](const SetId& state, const std::set<int>& lost) {
        for (int rank = 0; rank < std::ssize(stopped.state().pieces); ++rank) {
          if (std::ranges::includes(lost, holders[piece_name({state, rank})])) return true;
        }
        return false;
      };
      for (const int a : history.plan.machines) {
        for (const int b : history.plan.machines)
          EXPECT_FALSE(is_lost(stopped.id(), {a, b}) && is_lost(stopped.parent.value(), {a, b}));
      }
    }
  });
}

TEST(IdleRuns, LeaveTheirRackAgainAfterJobsThatHadNoOther) {
  for (const bool is_short : {true, false}) {
    History history(0, 4, 4);
    history.plan.racks = "xxxyxyzz";
    const auto story = [&] {
      history.finish_a_shot();
      history.site.machines[3].disk.wipe();
      history.plan.machines = is_short ? std::vector{0, 1, 2} : std::vector{0, 1, 2, 4};
      history.tend();
      history.plan.machines = {0, 1, 2, 4, 5, 6, 7};
      history.tend();
    };
    EXPECT_EQ(verdict(history.schedule, story), "");
  }
}

TEST(IdleRuns, CountNoDamagedCopyAsTheyReplaceALostOne) {
  after_a_shot({0, 3}, 6, [](History& history) {
    const std::set<int> holders = holders_of_a_piece(history);
    const std::string name = piece_name({history.result().id(), 0});
    Disk& damaged = history.site.machines[*holders.rbegin()].disk;
    const Buffer sound = *damaged.durable_files().at(name);
    damaged.damage(name);
    history.site.machines[*holders.begin()].disk.wipe();
    history.tend();
    EXPECT_EQ(*damaged.durable_files().at(name), sound);
  });
}

TEST(IdleRuns, AreRepairedPastARowOfFullDisks) {
  after_a_shot({0, 1}, 16, [](History& history) {
    history.site.machines[2].disk.wipe();
    for (int machine = 2; machine < 12; ++machine) history.site.machines[machine].full = true;
    history.only_tend();
    for (const auto& [name, machines] : history.holders()) {
      if (name.starts_with(set_name(history.result().id()))) {
        EXPECT_GE(machines.size(), 3) << name;
      }
    }
  });
}

/// The stores of the machines that have no rank.
class IdleMembers final : public Members {
 public:
  IdleMembers(Site& site, std::set<int> idle) : site_(&site), idle_(std::move(idle)) {}
  std::vector<int> alive() const override { return {idle_.begin(), idle_.end()}; }
  std::unique_ptr<FileSystem> files_of(int member) const override {
    auto files = std::make_unique<Disk>();
    copy(site_->machines[member].disk, "/a/store", *files, "/");
    return files;
  }

 private:
  static void copy(Disk& from, const Path& folder, Disk& to, const Path& target) {
    to.make_folder(target);
    for (const std::string& name : from.list(folder)) {
      if (Path(name).has_extension() || name == kRosterName || name == kEndedName) {
        to.write_and_sync(target / name, 0, from.read(folder / name, 0, kMostRecordBytes));
      } else {
        copy(from, folder / name, to, target / name);
      }
    }
  }

  Site* site_;
  std::set<int> idle_;
};

TEST(IdleRuns, KeepTheirRescuedCopiesWhileNoStoreOfTheirsIsInSight) {
  after_a_shot({0}, 6, [](History& history) {
    history.lose_faster_than_restarts({0, 3});
    const std::int64_t rescued = count_rescued(history.site);
    ASSERT_GT(rescued, 0);
    const int idle = std::exchange(history.plan.machines[1], history.take_spare());
    for (const int machine : history.plan.machines) {
      Disk& disk = history.site.machines[machine].disk;
      if (!disk.list(kFinishedStore).empty()) disk.rename(kFinishedStore, "/a/deleted");
    }
    history.plan.settings.has_members = history.plan.settings.shares_stores = true;
    enum class Idle : std::uint8_t { answers, is_away, has_left };
    for (const Idle member : {Idle::answers, Idle::is_away, Idle::has_left}) {
      history.plan.roots.members = std::make_shared<IdleMembers>(
          history.site, member == Idle::answers ? std::set{idle} : std::set<int>());
      history.plan.settings.absent_members = member == Idle::is_away ? 1 : 0;
      history.run(history.plan_of("/a/store"));
      EXPECT_EQ(count_rescued(history.site), rescued);
    }
  });
}

TEST(IdleRuns, FetchWhatOnlyIdleMembersHaveStoredOrRescued) {
  for (const bool is_rescued : {false, true}) {
    after_a_shot({0, 2}, 12, [=](History& history) {
      if (is_rescued) history.lose_faster_than_restarts(holders_of_a_piece(history));
      const std::set<int> idle = holders_of_a_piece(history);
      for (int& machine : history.plan.machines) {
        if (idle.contains(machine)) machine = history.take_spare();
      }
      history.plan.settings.has_members = true;
      history.plan.roots.members = std::make_shared<IdleMembers>(history.site, idle);
      history.tend();
    });
  }
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
