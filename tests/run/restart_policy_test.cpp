#include "run/restart_policy.hpp"

#include <gtest/gtest.h>

#include <array>
#include <random>
#include <vector>

namespace sbx::run {
namespace {

using enum Action;

constexpr std::int64_t kSteps = 10;
const Stored kPlain{.steps = kSteps};
const Stored kSum{.steps = kSteps, .has_results_of_body = true};
const Requested kSame{.last_step = kSteps};

TEST(RestartPolicy, RefusesWhatNoWordCanMend) {
  struct Row {
    Stored stored;
    Requested now;
    Differences differences;
    Decision decision;
  };
  const std::vector<Row> rows{
      {{}, kSame, {.lacks_item = true}, {start_fresh}},
      {kPlain, kSame, {}, {resume}},
      {kPlain, kSame, {.is_incomparable = true}, {resume}},
      {kPlain, {.last_step = kSteps - 1}, {}, {refuse, Reason::past_last_step}},
      {kPlain, kSame, {.lacks_item = true}, {refuse, Reason::missing_item}},
      {{.steps = kSteps, .is_sought = true},
       kSame,
       {.is_incomparable = true},
       {refuse, Reason::incomparable}},
      {{.steps = kSteps, .owes_verdict = true},
       {.last_step = kSteps, .has_energy = false},
       {},
       {refuse, Reason::verdict_needs_energy}},
      {{.steps = kSteps, .is_at_round_off = true},
       {.last_step = kSteps, .has_block_tolerance = true},
       {},
       {refuse, Reason::round_off}},
      {{.steps = kSteps, .has_inner_runs = true}, kSame, {}, {resume}},
      {{.steps = kSteps, .has_inner_runs = true},
       {.last_step = kSteps + 1},
       {},
       {refuse, Reason::inner_runs}},
      {{.steps = kSteps, .are_frames_wanted = true}, kSame, {}, {rerun, Reason::frames_wanted}},
      {kPlain, kSame, {.has_other_output_steps = true}, {refuse, Reason::output_steps}},
      {{.steps = kSteps, .has_ended = true},
       kSame,
       {.has_other_output_steps = true},
       {rerun, Reason::output_steps}},
      {{.steps = kSteps, .has_ended = true, .has_erased_input = true},
       kSame,
       {.has_other_output_steps = true},
       {refuse, Reason::output_steps}},
  };
  for (int number = 0; Row row : rows) {
    for (const auto word : {UpstreamWord::none, UpstreamWord::keep, UpstreamWord::redo}) {
      row.now.word = word;
      EXPECT_EQ(decide(row.stored, row.now, row.differences), row.decision) << "row " << number;
    }
    ++number;
  }
}

TEST(RestartPolicy, AsksAboutAnEarlierRunThatMayHaveReachedTheSteps) {
  // With no word, with keep, with redo, if it is independent, in a restart that has only worked
  // runs out again, and in restarts after an edit, with and without steps left.
  const std::array<Requested, 7> starts{
      {kSame,
       {.last_step = kSteps, .word = UpstreamWord::keep},
       {.last_step = kSteps, .word = UpstreamWord::redo},
       {.last_step = kSteps, .is_independent = true},
       {.last_step = kSteps, .has_steps_left = true, .is_restart = true},
       {.last_step = kSteps, .has_steps_left = true, .is_restart = true},
       {.last_step = kSteps, .is_restart = true}}};
  constexpr std::size_t kFirstAfterEdit = 5;
  struct Row {
    const char* what;
    Stored stored;
    Differences differences;
    std::array<Action, 7> actions;
  };
  const UpstreamChange other{.has_other_result = true};
  const UpstreamChange left_out{.has_left_out_run = true};
  const UpstreamChange read{.has_other_result = true, .has_other_read = true};
  const UpstreamChange retaken{
      .has_other_result = true, .has_other_read = true, .has_retaken_read = true};
  const UpstreamChange swapped{.has_added_run = true, .has_left_out_run = true};
  const std::vector<Row> rows{
      {"a plain shot after another",
       kPlain,
       {.upstream = other},
       {resume, resume, resume, resume, resume, resume, resume}},
      {"a sum after another result",
       kSum,
       {.upstream = other},
       {refuse, resume, rerun, resume, resume, refuse, refuse}},
      {"after an added run",
       kSum,
       {.upstream = {.has_added_run = true}},
       {refuse, resume, rerun, resume, resume, refuse, refuse}},
      {"without a run",
       kSum,
       {.upstream = left_out},
       {refuse, resume, rerun, resume, resume, rerun, resume}},
      {"after one in another's place",
       kSum,
       {.upstream = swapped},
       {refuse, resume, rerun, resume, resume, refuse, refuse}},
      {"a reader of other frames",
       kPlain,
       {.upstream = read},
       {refuse, resume, rerun, refuse, resume, refuse, refuse}},
      {"of only some of the runs that it has read",
       kSum,
       {.upstream = {.has_left_out_run = true, .has_left_out_read = true}},
       {refuse, resume, rerun, refuse, resume, rerun, resume}},
      {"of a second pass",
       kPlain,
       {.upstream = retaken},
       {rerun, resume, rerun, rerun, rerun, rerun, rerun}},
      {"another handed sum",
       kPlain,
       {.has_other_handed_sum = true},
       {refuse, resume, rerun, refuse, resume, resume, resume}},
      {"a sum that starts over anyway",
       kSum,
       {.is_too_lossy = true, .upstream = other},
       {resume, resume, rerun, resume, resume, refuse, refuse}},
      {"but would lack a run",
       kSum,
       {.is_too_lossy = true, .upstream = left_out},
       {refuse, resume, rerun, resume, resume, rerun, resume}},
      {"a run whose frames are erased",
       {.steps = kSteps, .has_erased_frames = true},
       {.upstream = other},
       {resume, resume, rerun, resume, resume, resume, resume}},
  };
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < starts.size(); ++i) {
      Differences differences = row.differences;
      if (i >= kFirstAfterEdit) differences.edits = differences.upstream;
      EXPECT_EQ(decide(row.stored, starts[i], differences).action, row.actions[i])
          << row.what << ", start " << i;
    }
  }
}

TEST(RestartPolicy, LetsAProgramExtendItsOwnWindowsAndDealItsShotsAnew) {
  Differences grown{.upstream = {.has_other_result = true, .has_other_read = true}};
  const Requested more{.last_step = 2 * kSteps, .has_steps_left = true};
  EXPECT_EQ(decide(kSum, more, grown).action, refuse);
  grown.upstream.is_reopened = true;
  EXPECT_EQ(decide(kSum, more, grown).action, resume);
  EXPECT_EQ(decide(kSum, kSame, grown).action, refuse);

  Differences dealt{.upstream = {.has_added_run = true, .has_left_out_run = true}};
  const Requested team{.last_step = kSteps, .has_independent_teams = true};
  EXPECT_EQ(decide(kSum, team, dealt).action, refuse);
  dealt.upstream.has_other_ranks = true;
  EXPECT_EQ(decide(kSum, team, dealt).action, resume);
}

TEST(RestartPolicy, LetsARestartGoOnWithTheNextWindowOrAnotherTeamsShots) {
  const UpstreamChange longer{.has_other_result = true};
  Requested restart{.last_step = 2 * kSteps, .has_steps_left = true, .is_restart = true};
  Stored stored = kSum;
  EXPECT_EQ(decide(stored, restart, {.upstream = longer, .edits = longer}).action, refuse);
  stored.has_ended = true;
  EXPECT_EQ(decide(stored, restart, {.upstream = longer, .edits = longer}).action, resume);
  restart.has_job_moved_on = true;
  EXPECT_EQ(decide(stored, restart, {.upstream = longer, .edits = longer}).action, refuse);

  const UpstreamChange dealt{.has_added_run = true, .has_left_out_run = true};
  restart.has_independent_teams = true;
  EXPECT_EQ(decide(kSum, restart, {.upstream = dealt, .edits = dealt}).action, refuse);
  restart.is_in_team = true;
  EXPECT_EQ(decide(kSum, restart, {.upstream = dealt, .edits = dealt}).action, resume);
}

TEST(RestartPolicy, NeverAsksARestartWithNoEditNorDropsItsStepsForAWord) {
  std::mt19937 random(1);
  const auto coin = [&] { return random() % 2 == 0; };
  for (int trial = 0; trial < 10'000; ++trial) {
    const Stored stored{
        .steps = kSteps, .has_results_of_body = coin(), .has_erased_frames = coin()};
    const Requested now{.last_step = kSteps,
                        .has_steps_left = coin(),
                        .is_independent = coin(),
                        .has_independent_teams = coin(),
                        .is_restart = true,
                        .word = static_cast<UpstreamWord>(random() % 3)};
    const UpstreamChange change{"",     coin(), coin(), coin(), coin(), coin(),
                                coin(), coin(), coin(), coin(), coin()};
    const Action action =
        decide(stored, now, {.has_other_handed_sum = coin(), .upstream = change}).action;
    EXPECT_TRUE(action == resume || (action == rerun && change.has_retaken_read)) << trial;
  }
}

}  // namespace
}  // namespace sbx::run
