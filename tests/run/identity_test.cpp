// What may and may not change between a start and the one that resumes it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <string>
#include <vector>

#include "membrane.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Choices {
  bool own_loop = false;
  Compress compress = Compress::always;
  std::size_t receiver_node = 3;
  double energy_unit = 1;
  double cubic = 0;
  bool takes_root = false;  ///< Of an energy whose arrays are in very different units.
};

struct Ending {
  std::vector<double> trace;
  Statistics statistics;
};

/// Pendulums that swing apart from each other, with a receiver on rank 0.
Ending swing(const Choices& choices, const Folder& folder, std::int64_t last) {
  constexpr std::size_t kNodes = 256;
  sbx::Run run(MPI_COMM_WORLD, {.steps = 200,
                                .compress = choices.compress,
                                .checkpoint = {.folder = folder.path},
                                .progress = nullptr});
  std::vector<double> u(kNodes);
  std::vector<double> v(kNodes);
  for (std::size_t i = 0; i < kNodes; ++i) u[i] = std::cos(static_cast<double>(i) / 9);
  const Box box{{world_rank(), 0, 0}, {1, 16, 16}};
  run.protect(Field<double>{.name = "u", .values = u, .grid = {3, 16, 16}, .box = box});
  run.protect(Field<double>{.name = "v", .values = v, .grid = {3, 16, 16}, .box = box});
  Solver solver{.last_step = last};
  solver.step = [&](std::int64_t) {
    for (std::size_t i = 0; i < kNodes; ++i) {
      v[i] -= 0.1 * u[i] + choices.cubic * std::pow(u[i], 3);
      u[i] += v[i];
    }
  };
  solver.energy = [&] {
    double sum = 0;
    for (std::size_t i = 0; i < kNodes; ++i) sum += v[i] * v[i] + 0.1 * u[i] * (u[i] - v[i]);
    if (!choices.takes_root) return choices.energy_unit * sum;
    for (const double value : v) sum += 0x1p24 * value * value;
    return std::sqrt(sum);
  };
  if (world_rank() == 0) {
    solver.traces.receivers = {0};
    solver.traces.sample = [&](std::span<double> row) { row[0] = u[choices.receiver_node]; };
  }

  if (choices.own_loop) {
    run.record(solver.traces);
    auto done = run.restore();
    run.calibrate({.step = solver.step, .energy = solver.energy, .last_step = last});
    for (; done < last; ++done) {
      solver.step(done);
      run.end_step(Energy{solver.energy()});
    }
    run.finish();
  } else {
    run.solve(solver);
  }
  return {run.traces().samples, run.statistics()};
}

Ending resume(const Choices& first, const Choices& second) {
  const Folder folder;
  swing(first, folder, 100);
  return swing(second, folder, 200);
}

TEST(Resume, JoinsTheTracesOfOneReceiverAndRefusesThoseOfTwo) {
  for (const bool own_loop : {false, true}) {
    for (const Compress compress : {Compress::always, Compress::off}) {
      for (const double cubic : {0.0, 0.01}) {
        const Choices first{.own_loop = own_loop, .compress = compress, .cubic = cubic};
        EXPECT_EQ(resume(first, first).trace, swing(first, Folder(), 200).trace);
        Choices moved = first;
        ++moved.receiver_node;
        EXPECT_THAT([&] { resume(first, moved); }, ThrowsMessage<Error>(HasSubstr("receivers")));
      }
    }
  }
}

TEST(Resume, KeepsTheBudgetInOneUnitOfEnergy) {
  const Choices rescaled{.energy_unit = 100};
  EXPECT_THAT([&] { resume({}, rescaled); }, ThrowsMessage<Error>(HasSubstr("100 times")));
  EXPECT_THAT(resume({.compress = Compress::off}, rescaled).statistics.why_exact,
              HasSubstr("energy function has changed"));
}

TEST(Resume, StaysWithinTheToleranceIfReportsChangeTheirUnits) {
  for (const auto& [loop, unit] : {std::pair{Loop::held, 1e-2}, {Loop::solve, 1e2}}) {
    const Folder folder;
    const Options options{.steps = 300,
                          .compress = Compress::always,
                          .checkpoint = {.folder = folder.path},
                          .progress = nullptr};
    Membrane<double>(options, {.loop = loop}).run_to(100);
    Membrane<double> run(options, {.loop = loop, .report_unit = unit});
    run.run_to(300);
    Membrane<double> exact({.compress = Compress::off, .progress = nullptr},
                           Traits{}.without_sbx());
    exact.run_to(300);
    EXPECT_LT(run.error_against(exact), 1e-3);
  }
}

TEST(Resume, StillNamesARootAsTheCause) {
  const Choices root{.takes_root = true};
  EXPECT_THAT(resume(root, root).statistics.why_exact, HasSubstr("no quadratic form"));
}

/// A float32 grid of 64 tiles, in which each node swings by itself.
struct Problem {
  std::size_t split_axis = 0;
  bool by_amplitudes = false;
  bool has_solver = true;
  bool counts_in_bytes = false;
  bool sets_state_late = false;
  std::int64_t stiffer_node = -1;
  std::int64_t source_node = 70'000;
  std::int64_t louder_step = -1;
  std::int64_t damped_step = -1;
  std::int64_t source_hops_after = -1;  ///< In `after_step`.
  std::string fingerprint{};
};

/// Returns the step that it began at, and the calls of its step.
std::pair<std::int64_t, std::int64_t> run_until(const Problem& problem, const Folder& folder,
                                                std::int64_t last) {
  constexpr std::int64_t kSide = 64;
  sbx::Run run(MPI_COMM_WORLD,
               {.steps = 80,
                .compress = Compress::off,
                .checkpoint = {.folder = folder.path, .fingerprint = problem.fingerprint},
                .progress = nullptr});
  const Index3 grid{kSide, kSide, kSide};
  Box box{.extent = grid};
  box.origin.at(problem.split_axis) = kSide * world_rank() / 3;
  box.extent.at(problem.split_axis) = kSide * (world_rank() + 1) / 3 - kSide * world_rank() / 3;
  const auto place_of = [&](std::int64_t node) {
    const Index3 at{node / kSide / kSide - box.origin[0], node / kSide % kSide,
                    node % kSide - box.origin[2]};
    const bool here =
        node >= 0 && at[0] >= 0 && at[0] < box.extent[0] && at[2] >= 0 && at[2] < box.extent[2];
    return here ? (at[0] * kSide + at[1]) * box.extent[2] + at[2] : -1;
  };
  std::vector<float> u(volume(box.extent));
  std::vector<float> v(u.size());
  std::vector<float> stiffness(u.size(), 0.1F);
  if (const auto place = place_of(problem.stiffer_node); place >= 0) stiffness[place] *= 1.1F;
  run.protect(Field<float>{.name = "u", .values = u, .grid = grid, .box = box});
  run.protect(Field<float>{.name = "v", .values = v, .grid = grid, .box = box});
  std::byte count{};
  if (problem.counts_in_bytes) {
    run.protect(
        Bytes{"count", [&] { return std::vector{count}; }, [&](auto bytes) { count = bytes[0]; }});
  }

  std::int64_t first = 0;
  std::int64_t calls = 0;
  std::int64_t hop = 0;
  const auto sources = [&](std::int64_t n) {
    return std::vector{std::sin(0.3 * static_cast<double>(n)) +
                       (n == problem.louder_step ? 0.01 : 0)};
  };
  const auto advance = [&](std::span<const double> amplitudes) {
    ++calls;
    count ^= std::byte{1};
    if (const auto place = place_of(problem.source_node + hop); place >= 0)
      v[place] += static_cast<float>(amplitudes[0]);
    for (std::size_t i = 0; i < u.size(); ++i) u[i] += v[i] -= stiffness[i] * u[i];
  };
  const auto step = [&](std::int64_t n) {
    for (float& value : v) value *= n == problem.damped_step ? 0.9F : 1;
    advance(sources(n));
  };
  const auto energy = [&] {
    double sum = 0;
    for (std::size_t i = 0; i < u.size(); ++i) sum += v[i] * v[i] + 0.1 * u[i] * (u[i] - v[i]);
    return sum;
  };
  if (problem.has_solver && !problem.sets_state_late) {
    Solver solver{
        .energy = energy, .before_steps = [&](auto done) { first = done; }, .last_step = last};
    solver.after_step = [&](auto done) { hop += done == problem.source_hops_after ? 1 : 0; };
    if (problem.by_amplitudes) {
      solver.sources = sources;
      solver.advance = advance;
    } else {
      solver.step = step;
    }
    run.solve(solver);
    return {first, calls};
  }
  first = run.restore();
  if (problem.sets_state_late && first == 0) std::ranges::fill(u, 1);
  if (problem.has_solver) run.calibrate({.step = step, .energy = energy, .last_step = last});
  for (auto n = first; n < last; ++n) {
    step(n);
    run.end_step();
  }
  run.finish();
  return {first, calls};
}

void expect_refusal(const Problem& problem, const Folder& folder, const std::string& words) {
  EXPECT_THAT([&] { run_until(problem, folder, 80); }, ThrowsMessage<Error>(HasSubstr(words)));
}

TEST(Resume, ShowsOneCellAndOneSampleOfASourceUnderAnySplit) {
  for (const bool form : {false, true}) {
    const Folder folder;
    run_until({.by_amplitudes = form}, folder, 50);
    const Problem same{.split_axis = 2, .by_amplitudes = form};
    const auto edited = [&](std::int64_t Problem::*field, std::int64_t value) {
      Problem problem = same;
      problem.*field = value;
      return problem;
    };
    expect_refusal(edited(&Problem::stiffer_node, 123'456), folder, "another model");
    expect_refusal(edited(&Problem::louder_step, 49), folder, "not these at step 49");
    expect_refusal(edited(&Problem::source_node, 70'001), folder, "sources");
    expect_refusal({.by_amplitudes = !form, .louder_step = 3}, folder,
                   form ? "written by an advance" : "step 3");
    if (!form) expect_refusal(edited(&Problem::damped_step, 11), folder, "step 11 gave another");
    EXPECT_EQ(run_until(edited(&Problem::louder_step, 50), folder, 60).first, 50);
    expect_refusal(same, folder, "not these at step 50");
  }
}

TEST(Resume, ComparesAStepThatChangesWithTime) {
  const Folder folder;
  run_until({.damped_step = 20}, folder, 50);
  expect_refusal({.damped_step = 21}, folder, "step 20 gave another");
  EXPECT_EQ(run_until({.split_axis = 2, .damped_step = 20}, folder, 80).first, 50);
}

TEST(Resume, GoesOnIfAStepBecomesAnAdvanceOrAnAdvanceNeedsTheSweep) {
  const Folder folder;
  run_until({}, folder, 50);
  EXPECT_EQ(run_until({.by_amplitudes = true}, folder, 60).first, 50);
  EXPECT_LT(run_until({.by_amplitudes = true}, folder, 80).second, 60);

  const Folder timed;
  for (const std::int64_t last : {1, 100}) {
    Membrane<double> run({.steps = 100, .checkpoint = {.folder = timed.path}, .progress = nullptr},
                         {.form = Form::time_as_amplitude});
    run.run_to(last);
    EXPECT_EQ(run.steps_begun_at, last == 1 ? 0 : 1);
  }
}

TEST(Resume, NeedsAFingerprintWhereItCannotCompareAndAdoptsTheFirst) {
  for (auto [problem, cause] :
       {std::pair{Problem{.has_solver = false}, "no solver"},
        {{.counts_in_bytes = true}, "changes count"},
        {{.source_hops_after = 45}, "changed between steps"},
        {{.by_amplitudes = true, .source_hops_after = 45}, "changed between steps"},
        {{.sets_state_late = true}, "initial state"}}) {
    const Folder folder;
    run_until(problem, folder, 50);
    expect_refusal(problem, folder, cause);
    expect_refusal(problem, folder, "fingerprint");
    problem.fingerprint = "shot 1";
    EXPECT_EQ(run_until(problem, folder, 60).first, 50);
    for (const char* other : {"", "shot 2"}) {
      problem.fingerprint = other;
      expect_refusal(problem, folder, "its fingerprint is \"shot 1\"");
    }
  }
  const Folder folder;
  run_until({}, folder, 50);
  expect_refusal({.has_solver = false}, folder, "no solver");
  EXPECT_EQ(run_until({}, folder, 80).first, 50);
}

void launch(const char* job, const char* start) {
  setenv("SBX_JOB", job, 1);
  setenv("SBX_JOB_START", start, 1);
}

TEST(Resume, TrustsOnlyALaterStartOfTheSameJob) {
  const Problem blind{.has_solver = false};
  const Folder folder;
  const Folder swept;
  launch("a", "1");
  run_until(blind, folder, 50);
  run_until({}, swept, 50);
  expect_refusal(blind, folder, "fingerprint");
  launch("b", "2");
  expect_refusal(blind, folder, "fingerprint");
  launch("a", "2");
  EXPECT_EQ(run_until(blind, folder, 80).first, 50);
  EXPECT_EQ(run_until({}, swept, 50).second, 0);
  launch("", "");
}

// The shots take turns in one scratch folder, and the job fails during the second.
TEST(Resume, ComparesTheStoreOfAnotherRunOfTheSameJob) {
  const Problem second{.source_node = 70'001};
  const Folder emptied;
  const Folder scratch;
  launch("c", "1");
  run_until({}, emptied, 80);
  run_until(second, scratch, 50);
  launch("c", "2");
  expect_refusal({}, scratch, "sources");
  launch("c", "3");
  EXPECT_EQ(run_until(second, scratch, 80).first, 50);
  launch("", "");
}

TEST(Store, ChangesNoBitOfALossyRun) {
  for (const Form form : {Form::numbered, Form::amplitudes}) {
    const Traits traits{.source = 1, .form = form};
    Options options{.steps = 300, .compress = Compress::always, .progress = nullptr};
    Membrane<float> without(options, traits);
    without.run_to(300);
    const Folder folder;
    options.checkpoint = {.folder = folder.path, .every_steps = 70};
    Membrane<float> with(options, traits);
    with.run_to(300);
    EXPECT_EQ(with.run.statistics().why_exact, "");
    EXPECT_EQ(with.error_against(without), 0);
  }
}

TEST(Amplitudes, MustBeTheSameOnEveryRankAndAsManyInEveryStep) {
  using Sources = std::function<std::vector<double>(std::int64_t)>;
  const std::vector<std::pair<Sources, const char*>> mistakes{
      {[](auto n) { return std::vector{n == 7 && world_rank() == 0 ? 1.0 : 0.0}; },
       "step 7 on rank 1"},
      {[](auto) { return std::vector<double>(world_rank() == 1 ? 1 : 0); }, "Every rank"},
      {[](auto n) { return std::vector<double>(n == 9 ? 2 : 1); }, "2 for step 9"},
      {[](auto n) { return std::vector{n == 3 ? NAN : 0.0}; }, "not finite for step 3"}};
  for (const auto& [sources, words] : mistakes) {
    sbx::Run run(MPI_COMM_WORLD, {.steps = 20, .progress = nullptr});
    std::vector<double> u(1);
    run.protect(Field<double>{
        .name = "u", .values = u, .grid = {3, 1, 1}, .box = {{world_rank(), 0, 0}, {1, 1, 1}}});
    const Solver solver{.sources = sources,
                        .advance = [&](auto) { u[0] = -u[0]; },
                        .energy = [&] { return u[0] * u[0]; }};
    EXPECT_THAT([&] { run.solve(solver); }, ThrowsMessage<Error>(HasSubstr(words)));
  }
}

}  // namespace
}  // namespace sbx::test
