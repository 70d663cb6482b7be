#include "pulse/pulse.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>

#include "launch/membership/at_stake.hpp"
#include "launch/ranks/pulse_reader.hpp"

namespace sbx {
namespace {

pulse::Gauge begin_run(const char* name, std::int64_t last_step) {
  const pulse::Arrival arrival(name, last_step);
  return {};
}

TEST(Pulse, ShowsTheFiguresOfOneRunAtATime) {
  const auto folder =
      std::filesystem::temp_directory_path() / ("sbx-pulse-test-" + std::to_string(getpid()));
  std::filesystem::create_directories(folder);
  setenv(pulse::kFolderVariable, folder.c_str(), 1);
  const auto roll = folder / "job" / "roll";
  std::filesystem::create_directory(roll.parent_path());
  setenv(pulse::kRollVariable, roll.c_str(), 1);
  launch::PulseReader reader(folder);

  const pulse::Gauge first = begin_run("first", 900);
  first.step(500);
  const pulse::Gauge second = begin_run("second", 100);
  second.step(7);
  first.saved(500);
  first.rest();
  auto seen = reader.sample();
  EXPECT_TRUE(seen.in_run);
  EXPECT_TRUE(seen.awaits_nobody);
  pulse::awaiting(3);
  EXPECT_FALSE(reader.sample().awaits_nobody);
  EXPECT_EQ(seen.position.step, 7);
  EXPECT_EQ(seen.position.saved_step, 0);
  EXPECT_FALSE(seen.position.complete);

  first.step(501);
  seen = reader.sample();
  EXPECT_EQ(seen.position.step, 501);
  EXPECT_EQ(seen.position.saved_step, 500);
  EXPECT_FALSE(seen.position.complete);
  first.rest();
  EXPECT_FALSE(reader.sample().in_run);

  // Two are made, and then solved one after the other. A node merges all that it sees.
  const pulse::Gauge forward = begin_run("forward", 900);
  const pulse::Gauge backward = begin_run("backward", 900);
  forward.step(900);
  launch::Position merged = reader.sample().position;
  backward.step(90);
  merged.merge(reader.sample().position);
  EXPECT_EQ(merged.step, 90);

  // What a stop that is cut short would leave unarchived.
  using launch::AtStake;
  const auto stake = [&] {
    const auto sample = reader.sample();
    return launch::at_stake(AtStake::nothing, sample, sample.position);
  };
  const pulse::Gauge shot = begin_run("shot", 100);
  pulse::has_archive();
  pulse::uses_store("/a/store");
  shot.step(80);
  EXPECT_EQ(stake(), AtStake::steps);
  shot.saved(80);
  EXPECT_EQ(stake(), AtStake::checkpoint);
  shot.finished();
  EXPECT_EQ(stake(), AtStake::nothing);
  // A restart that skips the shot has other pages.
  EXPECT_TRUE(launch::stores_of_ranks(roll).contains("/a/store"));
  const pulse::Gauge outer = begin_run("outer", 100);
  pulse::has_archive();
  begin_run("inner", 100).step(5);
  EXPECT_EQ(stake(), AtStake::checkpoint);
  outer.rest();
  EXPECT_EQ(stake(), AtStake::nothing);
  EXPECT_TRUE(launch::awaits_run(AtStake::checkpoint, {.in_run = true, .position = {.runs = 1}}));
  std::filesystem::remove_all(folder);
}

TEST(Pulse, AStopWaitsOnlyUntilARestartHasResumedTheRunAtStake) {
  launch::PulseSample sample{.in_run = true, .position = {.runs = 1, .saved_step = 200}};
  sample.has_waiting_run = true;
  EXPECT_FALSE(launch::awaits_run(launch::AtStake::checkpoint, sample));
  EXPECT_EQ(launch::at_stake(launch::AtStake::nothing, sample, sample.position),
            launch::AtStake::checkpoint);
  sample.position.complete = true;
  EXPECT_TRUE(launch::awaits_run(launch::AtStake::checkpoint, sample));
}

}  // namespace
}  // namespace sbx
