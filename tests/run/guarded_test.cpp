// A loop with a body is lossy only once it has declared its inputs, and those may not change.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "pond.hpp"

namespace sbx::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Property;
using testing::Throws;

constexpr std::int64_t kSteps = 120;

auto is_refused(const std::string& cause) {
  return Throws<Error>(
      AllOf(Property(&Error::exit, Exit::bad_input), Property(&Error::what, HasSubstr(cause))));
}

/// It has declared nothing.
struct Waves : Pond<double> {
  explicit Waves(const Options& options)
      : Pond(options, 48, MPI_COMM_WORLD, Norm::energy, /*says_no_inputs=*/false) {
    u = swell();
    solver.sources = [](std::int64_t n) { return std::vector{std::cos(static_cast<double>(n))}; };
    solver.advance = [this](auto amplitudes) {
      v[0] += 1e-3 * amplitudes[0];
      swing();
    };
    solver.before_steps = [this](std::int64_t done) { begun_at = done; };
  }

  void declare() { run.input("c2", span_of(c2)); }

  /// The last rank's speed is raised for a few steps, and then put back.
  void pump_after(std::int64_t step) {
    solver.after_step = [this, step](std::int64_t done) {
      last_body = done;
      if (world_rank() == 2 && done == step) c2 = 0.22;
      if (done == step + 5) c2 = 0.2;
    };
  }

  Statistics solve_with_body() {
    solver.after_step = [](std::int64_t /*done*/) {};
    return solve();
  }

  std::int64_t begun_at = -1;
  std::int64_t last_body = 0;
};

double error_of(Waves& waves, std::int64_t pumps_after = kSteps + 1) {
  Waves exact(exact_for(kSteps));
  exact.pump_after(pumps_after);
  exact.solve();
  return waves.error_against(exact);
}

Options saving(Options options, std::int64_t every_steps) {
  options.checkpoint.every_steps = every_steps;
  return options;
}

void store_lossy_steps(const Options& options) {
  Waves waves(options);
  waves.declare();
  waves.solver.last_step = 20;
  EXPECT_GT(waves.solve_with_body().error_estimate, 0);
}

TEST(Body, WithNoDeclarationIsExactAndNamesTheLine) {
  for (const bool is_on_all_ranks : {false, true}) {
    Waves waves(lossy_for(kSteps));
    if (!is_on_all_ranks && world_rank() == 1)
      waves.solver.after_step = [](std::int64_t /*done*/) {};
    const Statistics totals = is_on_all_ranks ? waves.solve_with_body() : waves.solve();
    EXPECT_THAT(totals.why_exact, AllOf(HasSubstr("call input"), HasSubstr("no_inputs")));
    EXPECT_EQ(totals.verdict.tier, Verdict::Tier::exact);
    EXPECT_EQ(error_of(waves), 0);
  }
}

TEST(Body, IsLossyWithEitherDeclarationAndSolveWithoutOneNeedsNone) {
  for (const std::string line : {"input", "no_inputs", ""}) {
    Waves waves(lossy_for(kSteps));
    if (line == "input") waves.declare();
    if (line == "no_inputs") waves.run.no_inputs();
    const Statistics totals = line.empty() ? waves.solve() : waves.solve_with_body();
    EXPECT_EQ(totals.why_exact, "");
    EXPECT_GT(totals.bytes_raw, 2 * totals.bytes_sent);
    EXPECT_THAT(error_of(waves), AllOf(testing::Gt(0), testing::Lt(1e-3))) << line;
  }
}

TEST(Body, ThatEditsAnUndeclaredMediumAndPutsItBackGetsTheExactAnswer) {
  Waves waves(lossy_for(kSteps));
  waves.pump_after(70);
  waves.solve();
  EXPECT_EQ(error_of(waves, 70), 0);
}

// A start from the step of the edit would not make it again, and so could not be refused.
TEST(Input, ThatOneRankChangesIsRefusedOnAllBeforeAnotherBodyOrSave) {
  for (const std::int64_t step : {std::int64_t{30}, std::int64_t{35}, kSteps}) {
    const Folder folder;
    const Options options = saving(lossy_for(kSteps, &folder), 10);
    store_lossy_steps(options);
    {
      Waves waves(options);
      waves.declare();
      waves.pump_after(step);
      EXPECT_THAT([&] { waves.solve(); },
                  is_refused("the input c2 had changed after step " + std::to_string(step)));
      EXPECT_EQ(waves.last_body, step);
    }
    Waves mended(options);
    mended.declare();
    EXPECT_EQ(mended.solve_with_body().why_exact, "");
    EXPECT_THAT(mended.begun_at, AllOf(testing::Ge(20), testing::Lt(step)));
    EXPECT_LT(error_of(mended), 1e-3);
  }
}

TEST(Input, IsComparedInEveryKindOfLoop) {
  for (const std::string where : {"before_steps", "step", "untested"}) {
    Waves waves(exact_for(kSteps));
    std::vector<char> table(100'001);
    waves.run.input("table", table);
    waves.declare();
    const auto edit = [&] { table.back() = world_rank() == 1 ? 1 : 0; };
    const auto start = [&] {
      if (where == "untested") waves.run.no_test_steps();
      if (where == "before_steps") waves.solver.before_steps = [&](auto /*done*/) { edit(); };
      if (where != "before_steps") waves.solver.advance = [&](auto /*amplitudes*/) { edit(); };
      waves.solve();
    };
    EXPECT_THAT(start, is_refused("the input table had changed")) << where;
  }
}

TEST(Input, ThatIsFollowedMayMoveButNotGrow) {
  Waves waves(exact_for(kSteps));
  std::vector<std::byte> table(8);
  waves.run.input("table", Array<const std::byte>(
                               std::function([&] { return std::span<const std::byte>(table); })));
  waves.solver.after_step = [&](std::int64_t done) {
    table = std::vector<std::byte>(done < 9 ? 8 : 9);
  };
  EXPECT_THAT([&] { waves.solve(); }, is_refused("had changed after step 9,"));
}

TEST(Input, MayChangeOnceTheRunHasFinished) {
  const Folder folder;
  Waves waves(exact_for(kSteps, &folder));
  waves.declare();
  waves.solve_with_body();
  waves.c2 = 0.1;
  EXPECT_NO_THROW(waves.run.keep(
      Field<double>{"last", span_of(waves.u), waves.sheet.grid(), waves.sheet.box()}));
}

TEST(Input, IsDeclaredOnceByAllRanksAndBeforeSolve) {
  Waves waves(exact_for(kSteps));
  waves.declare();
  EXPECT_THAT([&] { waves.declare(); }, is_refused("two inputs are named c2"));
  waves.run.input("source", span_of(waves.c2).first(world_rank() == 1 ? 1 : 0));
  waves.solve();
  EXPECT_THAT([&] { waves.run.no_inputs(); }, is_refused("must come before"));

  Waves uneven(exact_for(kSteps));
  if (world_rank() != 1) uneven.declare();
  EXPECT_THAT([&] { uneven.solve(); }, is_refused("but rank 1 nothing"));
}

TEST(LossyStore, WithNoDeclarationKeepsItsStepsAndGoesOnExactly) {
  const Folder folder;
  Options options = saving(lossy_for(kSteps, &folder), 10);
  options.checkpoint.fingerprint = "shot";
  store_lossy_steps(options);
  Waves waves(options);
  std::optional<Waves> twin;
  waves.solver.before_steps = [&](std::int64_t done) {
    waves.begun_at = done;
    twin.emplace(exact_for(kSteps));
    twin->u = waves.u;
    twin->v = waves.v;
  };
  waves.solver.after_step = [&](std::int64_t done) {
    twin.value().solver.advance(waves.solver.sources(done - 1));
  };
  const Statistics totals = waves.solve();
  EXPECT_EQ(waves.begun_at, 20);
  EXPECT_EQ(totals.steps_given_up, 0);
  EXPECT_THAT(totals.why_exact, HasSubstr("no_inputs"));
  EXPECT_EQ(totals.verdict.tier, Verdict::Tier::balanced);
  EXPECT_EQ(waves.error_against(twin.value()), 0);
  EXPECT_THAT(error_of(waves), AllOf(testing::Gt(0), testing::Lt(1e-3)));
}

// That is what a user does who takes the line out after a refusal. No save meets the edit.
TEST(LossyStore, WithNoDeclarationIsTakenAgainIfTheBodyEditsTheMedium) {
  const Folder folder;
  Options options = saving(lossy_for(kSteps, &folder), 10);
  options.checkpoint.fingerprint = "shot";
  store_lossy_steps(options);
  {
    Waves waves(options);
    waves.pump_after(72);
    EXPECT_THAT([&] { waves.solve(); }, Throws<Error>(Property(&Error::exit, Exit::run_again)));
  }
  Waves again(options);
  again.pump_after(72);
  again.solve();
  EXPECT_EQ(again.begun_at, 0);
  EXPECT_EQ(error_of(again, 72), 0);
}

TEST(OutputSteps, EachBodyIsStillHeldToTheStateAndTheInputs) {
  for (const std::int64_t step : {std::int64_t{7}, std::int64_t{40}, kSteps}) {
    for (const bool edits_input : {false, true}) {
      Waves waves(lossy_for(kSteps));
      waves.declare();
      waves.run.output_steps({.every = 40, .at = {7}});
      waves.solver.after_step = [&](std::int64_t done) {
        EXPECT_LE(done, step) << "no later body may run";
        if (done == step) (edits_input ? waves.c2 : waves.u)[3] += 1e-9;
      };
      EXPECT_THAT([&] { waves.solve(); },
                  is_refused(edits_input ? "the input c2 had changed after step " +
                                               std::to_string(step) + ","
                                         : "a protected array"));
      EXPECT_EQ(waves.run.steps_done(), step);
    }
  }
}

TEST(OutputSteps, NoChecksumIsTakenBetweenOtherSteps) {
  Waves waves(exact_for(kSteps));
  std::set<std::int64_t> read_after;
  waves.run.input("c2", Array<const std::byte>(std::function([&] {
                    read_after.insert(waves.run.steps_done());
                    return std::as_bytes(span_of(waves.c2));
                  })));
  waves.run.output_steps({.every = 40});
  waves.solver.after_step = [](std::int64_t /*done*/) {};
  waves.solve();
  EXPECT_THAT(read_after, testing::ElementsAre(0, 40, 80, kSteps));
}

TEST(OutputSteps, AreTheSameOnEveryRank) {
  Waves waves(lossy_for(kSteps));
  waves.run.output_steps({.at = {1 + world_rank()}});
  EXPECT_THAT([&] { waves.solve(); }, is_refused("the same steps on every rank"));
}

}  // namespace
}  // namespace sbx::test
