// A start or a save waits only for second copies. The others are made behind the steps, through any
// faults, and are there when the job ends.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "simulation/history.hpp"

namespace sbx::checkpoint::simulation {
namespace {

using Holders = History::Holders;

/// So that a lost machine's copies take several waves, and no save waits for them.
constexpr std::int64_t kLastingBytes = 150 << 10;

class Nobody final : public Observer {
 public:
  std::function<void()> on_start = [] {};

 private:
  void started(const Job& /*job*/) override { on_start(); }
  void saved(const Job& /*job*/, double /*begun_s*/) override {}
  void recalled(const Job& /*job*/, const SetId& /*part*/, bool /*found*/) override {}
  void archived(const Job& /*job*/) override {}
  void finished(const Job& /*job*/) override {}
  void refused(const Job& /*job*/, const Error& /*error*/) override {}
};

const Job& await_end(History& history, Job& job) {
  history.schedule.await(job);
  job.kill();
  if (!job.finished()) throw Violation{job.failure()};
  return job;
}

/// Finishes one shot, and leaves another with large arrays and frames. Returns its checkpoint.
Manifest begin_survey(History& history, std::int64_t bytes = kLastingBytes) {
  history.plan.lasting_bytes = bytes;
  history.finish_a_shot();
  return await_end(history, history.launch_survey(4)).newest().value();
}

/// A machine is lost with its disk, and a spare takes its seat.
void replace(History& history, std::size_t seat) {
  history.site.machines[history.plan.machines[seat]].disk.wipe();
  history.plan.machines[seat] = history.take_spare();
}

void fail_before_a_save(History& history) {
  Job& job = history.launch_survey(1);
  history.site.run_until([&] { return job.newest().has_value(); });
  job.kill();
}

std::int64_t count_with(const Holders& holders, const Manifest& manifest, std::size_t copies) {
  Retention listed;
  retain(listed, manifest);
  return std::ranges::count_if(holders, [&](const auto& piece) {
    const SetId set = parse_piece_name(piece.first).value().set;
    return piece.second.size() == copies && std::ranges::count(listed.pieces, set) > 0;
  });
}

TEST(Behind, AStartAndItsSavesWaitForNoThirdCopy) {
  History history(0, 8, 1);
  const auto story = [&] {
    const Manifest saved = begin_survey(history);
    replace(history, 3);
    const Holders before = history.holders();
    history.on_start = [&](const Job& /*job*/) {
      for (const auto& [name, machines] : history.holders()) {
        if (parse_piece_name(name).value().set == saved.id()) continue;
        EXPECT_EQ(machines, before.at(name)) << name;
      }
    };
    // After a start that has saved nothing, the first save comes before them.
    fail_before_a_save(history);
    Job& job = history.launch_survey(2);
    history.site.run_until([&] { return job.newest() && job.newest()->parent == saved.id(); });
    EXPECT_GT(count_with(history.holders(), job.newest().value(), 2),
              std::ssize(saved.state().pieces));
    EXPECT_GT(count_with(history.holders(), history.result(), 2), 0);
    await_end(history, job);
    history.check_result();
  };
  EXPECT_EQ(verdict(history.schedule, story), "");
}

TEST(Behind, OnlyLastCopiesGoAheadOfASaveThatIsDueAtOnce) {
  History history(0, 6, 2);
  const auto story = [&] {
    const Manifest own = begin_survey(history, 4 * kLastingBytes);
    replace(history, 1);
    replace(history, 3);
    const auto count = [&](const Manifest& manifest, std::size_t copies) {
      return count_with(history.holders(), manifest, copies);
    };
    fail_before_a_save(history);
    ASSERT_GT(count(history.result(), 1), 0);
    const std::int64_t thirds = count(own, 3);
    history.plan.pause_s = 10;
    Job& job = history.launch_survey(1);
    history.site.run_for(9);
    EXPECT_EQ(count(history.result(), 1), 0);
    EXPECT_EQ(count(own, 3), thirds);
    await_end(history, job);
    history.check_result();
  };
  EXPECT_EQ(verdict(history.schedule, story), "");
}

TEST(Behind, AShotKeepsItsRecordsThoughNoJobEndsItsRepair) {
  History history(0, 4, 5);
  const auto story = [&] {
    begin_survey(history);
    history.plan.pause_s = 10;
    for (std::size_t loss = 0; loss < 5; ++loss) {
      replace(history, loss % 4);
      // So the shot gets only its second copies.
      fail_before_a_save(history);
      Job& job = history.launch_survey(1);
      history.site.run_for(9);
      job.kill();
    }
    history.tend();
  };
  EXPECT_EQ(verdict(history.schedule, story), "");
}

/// Cuts a job short within a second of its restore, while it is making copies.
void cut_short(History& history) {
  Site& site = history.site;
  bool has_started = false;
  history.on_start = [&](const Job& /*job*/) { has_started = true; };
  Job& job = history.launch_survey(1000);
  site.run_until([&] { return has_started || job.over(); });
  history.on_start = [](const Job& /*job*/) {};
  const int victim = history.plan.machines[site.below(history.plan.machines.size())];
  site.run_for(site.uniform(0, site.chance(0.5) ? 0.3 : 1.5));
  if (job.over()) throw Violation{job.failure()};
  job.kill();
  history.schedule.crash(static_cast<Crash>(site.below(3)), victim);
}

TEST(Behind, GoesOnThroughFaults) {
  constexpr int kLosses = 6;
  const char* wanted = std::getenv("SBX_SCHEDULES");
  std::int64_t cut_while_behind = 0;
  const int seeds = wanted != nullptr ? std::atoi(wanted) : 8;
  for (int seed = 0; seed < seeds; ++seed) {
    // The bit for an archive stays off.
    History history(seed / 8 * 16 + seed % 8, 6 + seed % 4, kLosses);
    const auto story = [&] {
      begin_survey(history);
      const std::size_t copies = history.plan.settings.is_large ? 4 : 3;
      for (int loss = 0; loss < kLosses; ++loss) {
        history.lose_one();
        // The next loss comes as soon as it could take no piece of the finished shot.
        for (int starts = 0; starts == 0 || count_with(history.holders(), history.result(), 1) > 0;
             ++starts) {
          if (starts == 30) throw Violation{"the mending does not get on"};
          cut_short(history);
          cut_while_behind += count_with(history.holders(), history.result(), copies - 1) > 0;
        }
      }
      await_end(history, history.launch_survey(history.site.below(2)));
      history.check_result();
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
  }
  EXPECT_GT(cut_while_behind, seeds * kLosses / 2);
}

TEST(Behind, GoesRoundADiskThatFailsMeanwhile) {
  for (int seed = 0; seed < 3; ++seed) {
    History history(seed, 7, 2);
    const auto story = [&] {
      begin_survey(history);
      replace(history, 2);
      const std::vector<int> machines = history.plan.machines;
      history.on_start = [&](const Job& /*job*/) {
        history.site.at(history.site.now_s() + 0.1 * (seed + 1), [&] {
          history.site.machines[machines[2]].break_down(Breakdown::dead, history.site.now_s());
          std::erase(history.plan.machines, machines[2]);
        });
      };
      await_end(history, history.launch_survey(3));
      history.check_result();
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
  }
}

/// Two disks are lost, and the spares have little room. So have the others, if any.
TEST(Behind, NoPieceLacksASecondCopyForWhichThereIsRoom) {
  const char* wanted = std::getenv("SBX_SCHEDULES");
  const int seeds = wanted != nullptr ? std::atoi(wanted) : 32;
  int ended = 0;
  for (int seed = 0; seed < seeds; ++seed) {
    History history(seed / 8 * 16 + seed % 8, 5 + seed % 3, 2);
    Site& site = history.site;
    const auto story = [&] {
      history.plan.lasting_bytes = kLastingBytes;
      history.finish_a_shot();
      if (site.chance(0.5)) await_end(history, history.launch_survey(4));
      replace(history, 1);
      replace(history, 3);
      const bool is_tight = site.chance(0.5);
      for (const int machine : history.plan.machines) {
        Volume& volume = site.machines[machine];
        volume.fits_records = true;
        volume.most_pieces = volume.pieces() + site.below(is_tight ? 3 : 6) +
                             (volume.pieces() == 0 ? 4 + site.below(is_tight ? 12 : 40) : 0);
      }
      JobPlan shot = history.plan_of("/a/store");
      shot.saves = 1 + site.below(5);
      // As in a stop, long after the repair has first met the full disks.
      if (seed % 2 == 1) std::tie(shot.pause_s, shot.others_s) = std::pair(20, 0.01);
      shot.tends_others = shot.settings.shares_stores = shot.records_end = true;
      Nobody nobody;
      Job job(site, shot, nobody);
      history.schedule.await(job);
      job.kill();
      if (!job.finished() || !job.newest()) return;
      ++ended;
      const Holders holders = history.holders();
      Retention listed;
      retain(listed, history.result());
      for (const auto& [name, machines] : holders) {
        const SetId set = parse_piece_name(name).value().set;
        if (machines.size() > 1 || std::ranges::count(listed.pieces, set) == 0) continue;
        EXPECT_EQ(count_with(holders, history.result(), 3), 0) << "seed " << seed;
        EXPECT_EQ(count_with(holders, job.newest().value(), 3), 0) << "seed " << seed;
        for (const int machine : history.plan.machines) {
          const Volume& volume = site.machines[machine];
          EXPECT_TRUE(machines.contains(machine) || volume.pieces() >= volume.most_pieces)
              << "seed " << seed << ": " << machine << " has room for " << name;
        }
        break;
      }
    };
    EXPECT_EQ(verdict(history.schedule, story), "") << "seed " << seed;
  }
  EXPECT_GT(ended, seeds / 3);
}

/// A run with one array that is too large to be read at a start. Returns the name of a piece of it.
std::string keep_large_array(Schedule& schedule) {
  schedule.plan.lasting_bytes = kBytesReadAtAStart;
  schedule.plan.keep_rate = schedule.plan.saves = 1;
  const Manifest saved = schedule.run().newest().value();
  schedule.plan.keep_rate = 0;
  return piece_name({saved.sets.back().id, 0});
}

TEST(Behind, ReadsTheArraysThatTheStartHasOnlyCounted) {
  Schedule schedule(1, 4, 0);
  const std::string name = keep_large_array(schedule);
  schedule.plan.saves = 2;
  const Manifest saved = schedule.run().newest().value();
  schedule.site().machines[0].disk.damage(name);
  // As in a stop, which has no last reading of its own.
  schedule.plan.reads_results = false;
  schedule.plan.saves = 0;
  schedule.judge().damaged(name);
  EXPECT_EQ(schedule.run().failure(), "");
  EXPECT_EQ(schedule.judge().good_copies(saved, schedule.plan.machines).at(name), 3);
}

TEST(Behind, AStopThatHasMetDamageReadsAllFrames) {
  Schedule schedule(1, 4, 0);
  schedule.plan.has_series = true;
  const Manifest saved = schedule.run().newest().value();
  const std::string frame = piece_name({saved.parts().at(0).set, 0});
  for (const std::string& name : {piece_name({saved.id(), 0}), frame}) {
    schedule.site().machines[0].disk.damage(name);
    schedule.judge().damaged(name);
  }
  schedule.plan.reads_results = schedule.plan.reads_series = false;
  schedule.plan.saves = 0;
  EXPECT_EQ(schedule.run().failure(), "");
  EXPECT_EQ(schedule.judge().good_copies(saved, schedule.plan.machines).at(frame), 2);
}

TEST(Behind, AStopReadsAllFramesIfAStartBeforeItHasMetDamage) {
  Schedule schedule(1, 4, 0);
  schedule.plan.has_series = true;
  const Manifest saved = schedule.run().newest().value();
  const std::string frame = piece_name({saved.parts().at(0).set, 0});
  for (const std::string& name : {piece_name({saved.id(), 0}), frame}) {
    schedule.site().machines[0].disk.damage(name);
    schedule.judge().damaged(name);
  }
  schedule.plan.reads_results = schedule.plan.reads_series = false;
  schedule.plan.saves = 0;
  Nobody nobody;
  Job cut_short(schedule.site(), schedule.plan, nobody);
  nobody.on_start = [&] { cut_short.kill(); };
  schedule.await(cut_short);
  ASSERT_EQ(schedule.judge().good_copies(saved, schedule.plan.machines).at(frame), 1);
  EXPECT_EQ(schedule.run().failure(), "");
  EXPECT_EQ(schedule.judge().good_copies(saved, schedule.plan.machines).at(frame), 2);
  // That is done with, so the next start reads no frame.
  schedule.site().machines[0].disk.damage(frame);
  schedule.judge().damaged(frame);
  EXPECT_EQ(schedule.run().failure(), "");
  EXPECT_EQ(schedule.judge().good_copies(saved, schedule.plan.machines).at(frame), 1);
}

TEST(Behind, AStartFallsBackPastAnArrayThatItsForerunnerFoundLost) {
  Schedule schedule(1, 4, 0);
  schedule.plan.settings.is_large = true;
  schedule.plan.saves = 1;
  const SetId anchor = schedule.run().newest().value().id();
  const std::string name = keep_large_array(schedule);
  schedule.plan.saves = 2;
  const SetId newest = schedule.run().newest().value().id();
  for (Volume& volume : schedule.site().machines) volume.disk.damage(name);

  Nobody nobody;
  schedule.plan.saves = 0;
  Job first(schedule.site(), schedule.plan, nobody);
  schedule.await(first);
  EXPECT_EQ(first.newest().value().id(), newest);
  EXPECT_THAT(first.failure(), testing::HasSubstr("no good copy"));
  first.kill();
  Job second(schedule.site(), schedule.plan, nobody);
  schedule.await(second);
  EXPECT_EQ(second.failure(), "");
  EXPECT_EQ(second.newest().value().id(), anchor);
}

TEST(Behind, AStartsFirstCopyToTheArchiveDoesNotReadAllOfThat) {
  constexpr int kParts = 100;
  Schedule schedule(1, 2, 0);
  JobPlan& plan = schedule.plan;
  plan.settings.has_archive = plan.has_series = true;
  plan.reads_series = false;
  plan.hung_after_s = plan.settings.deadline_s = 1000;
  plan.most_parts = 2 * kParts;
  plan.saves = kParts;
  Nobody nobody;
  Job first(schedule.site(), plan, nobody);
  schedule.await(first);
  ASSERT_TRUE(first.archived());
  first.kill();

  // The two pieces of a part then take two seconds.
  schedule.site().shared.read_s = 1;
  plan.saves = 1;
  Job second(schedule.site(), plan, nobody);
  schedule.await(second);
  EXPECT_TRUE(second.archived());
  EXPECT_LT(schedule.site().now_s() - second.launched_s(), 2 * kParts);
  EXPECT_GT(second.longest_stop_s(), 0.5 * 2 * kParts);
}

TEST(Behind, ASpareIsSentItsPiecesOnce) {
  constexpr std::int64_t kBytes = 1 << 20;
  Schedule schedule(1, 3, 1);
  schedule.plan.padding_bytes = kBytes;
  schedule.run();
  schedule.plan.machines[2] = 3;
  schedule.plan.saves = 0;
  const Job& job = schedule.run();
  EXPECT_EQ(job.failure(), "");
  // Its own piece, and its partner's.
  EXPECT_EQ(job.bytes_between_machines() / kBytes, 2);
}

}  // namespace
}  // namespace sbx::checkpoint::simulation
