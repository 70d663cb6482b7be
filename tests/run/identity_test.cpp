// What may and may not change between a start and the one that resumes it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <filesystem>
#include <numeric>
#include <string>
#include <tuple>
#include <vector>

#include "membrane.hpp"
#include "starts.hpp"

namespace sbx::test {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct Choices {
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
  if (choices.cubic != 0) run.no_inputs();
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

  run.solve(solver);
  return {run.traces().samples, run.statistics()};
}

Ending resume(const Choices& first, const Choices& second) {
  const Folder folder;
  swing(first, folder, 100);
  return swing(second, folder, 200);
}

TEST(Resume, JoinsTheTracesOfOneReceiverAndRefusesThoseOfTwo) {
  for (const Compress compress : {Compress::always, Compress::off}) {
    for (const double cubic : {0.0, 0.01}) {
      const Choices first{.compress = compress, .cubic = cubic};
      EXPECT_EQ(resume(first, first).trace, swing(first, Folder(), 200).trace);
      Choices moved = first;
      ++moved.receiver_node;
      EXPECT_THAT([&] { resume(first, moved); }, ThrowsMessage<Error>(HasSubstr("receivers")));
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
  for (const auto& [loop, unit] : {std::pair{Loop::busy_output, 1e-2}, {Loop::solve, 1e2}}) {
    const Folder folder;
    const Options options{.steps = 300,
                          .compress = Compress::always,
                          .checkpoint = {.folder = folder.path},
                          .progress = nullptr};
    Membrane<double>(saving_at(100, options), {.loop = loop}).run_to(101);
    folder.lose_the_result();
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
  bool is_tested = true;
  bool counts_in_bytes = false;
  std::int64_t stiffer_node = -1;
  std::int64_t source_node = 70'000;
  std::int64_t louder_step = -1;
  std::int64_t damped_step = -1;
  std::int64_t source_hops_after = -1;  ///< In `after_step`.
  std::string fingerprint{};
  double other_unit = 0;  ///< If it is not 0, an `advance` has one more source, in these units.
  std::int64_t other_node = 5;
  float sine = 0;                  ///< A force that is not linear.
  std::int64_t crashes_after = 0;  ///< Step 50 is saved.
  std::function<void(Run&)> before_steps{};
};

constexpr std::int64_t kSide = 64;

Box box_of(const Problem& problem) {
  Box box{.extent = {kSide, kSide, kSide}};
  box.origin.at(problem.split_axis) = kSide * world_rank() / 3;
  box.extent.at(problem.split_axis) = kSide * (world_rank() + 1) / 3 - kSide * world_rank() / 3;
  return box;
}

/// -1 if the node is elsewhere.
std::int64_t place_in(const Box& box, std::int64_t node) {
  const Index3 at{node / kSide / kSide - box.origin[0], node / kSide % kSide,
                  node % kSide - box.origin[2]};
  const bool here =
      node >= 0 && at[0] >= 0 && at[0] < box.extent[0] && at[2] >= 0 && at[2] < box.extent[2];
  return here ? (at[0] * kSide + at[1]) * box.extent[2] + at[2] : -1;
}

std::vector<double> amplitudes_of(const Problem& problem, std::int64_t n) {
  const double wavelet = std::sin(0.3 * static_cast<double>(n));
  std::vector amplitudes{wavelet + (n == problem.louder_step ? 0.01 : 0)};
  if (problem.other_unit != 0) amplitudes.push_back(problem.other_unit * wavelet);
  return amplitudes;
}

/// Returns the step that it began at, and the calls of its step.
std::pair<std::int64_t, std::int64_t> run_until(const Problem& problem, const Folder& folder,
                                                std::int64_t last) {
  sbx::Run run(
      MPI_COMM_WORLD,
      {.steps = 80,
       .compress = Compress::off,
       .checkpoint = {.folder = folder.path, .fingerprint = problem.fingerprint, .every_steps = 50},
       .progress = nullptr});
  const Index3 grid{kSide, kSide, kSide};
  const Box box = box_of(problem);
  const auto place_of = [&](std::int64_t node) { return place_in(box, node); };
  std::vector<float> u(volume(box.extent));
  std::vector<float> v(u.size());
  std::vector<float> stiffness(u.size(), 0.1F);
  if (const auto place = place_of(problem.stiffer_node); place >= 0) stiffness[place] *= 1.1F;
  if (problem.sine != 0) std::ranges::fill(u, 1);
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
  const auto sources = [&](std::int64_t n) { return amplitudes_of(problem, n); };
  const auto advance = [&](std::span<const double> amplitudes) {
    ++calls;
    count ^= std::byte{1};
    if (const auto place = place_of(problem.source_node + hop); place >= 0)
      v[place] += static_cast<float>(amplitudes[0]);
    if (const auto place = place_of(problem.other_node); place >= 0 && amplitudes.size() > 1)
      v[place] += static_cast<float>(amplitudes[1] / problem.other_unit);
    for (std::size_t i = 0; i < u.size(); ++i) {
      if (problem.sine != 0) v[i] -= problem.sine * std::sin(u[i]);
      u[i] += v[i] -= stiffness[i] * u[i];
    }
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
  Solver solver{.energy = energy, .last_step = last};
  solver.before_steps = [&](auto done) {
    first = done;
    if (problem.before_steps) problem.before_steps(run);
  };
  if (problem.source_hops_after >= 0)
    solver.after_step = [&](auto done) { hop += done == problem.source_hops_after ? 1 : 0; };
  if (problem.by_amplitudes) {
    solver.sources = sources;
    solver.advance = advance;
  } else {
    solver.step = step;
  }
  if (!problem.is_tested) run.no_test_steps();
  problem.crashes_after > 0 ? crash_after(problem.crashes_after, run, solver)
                            : solve_all(run, solver);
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
       {std::pair{Problem{.counts_in_bytes = true}, "changes count"},
        {{.source_hops_after = 45}, "changed between steps"},
        {{.by_amplitudes = true, .source_hops_after = 45}, "changed between steps"}}) {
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
  expect_refusal({.is_tested = false}, folder, "fingerprint");
  EXPECT_EQ(run_until({}, folder, 80).first, 50);
}

TEST(Resume, ComparesEachSourceInItsOwnUnits) {
  for (const double unit : {1e-9, 1e9}) {
    const Folder folder;
    const Problem same{.by_amplitudes = true, .other_unit = unit};
    run_until(same, folder, 50);
    for (const auto& [field, value] : {std::pair{&Problem::louder_step, 49},
                                       {&Problem::source_node, 70'001},
                                       {&Problem::other_node, 6}}) {
      Problem edited = same;
      edited.*field = value;
      expect_refusal(edited, folder, "sources");
    }
    expect_refusal({.by_amplitudes = true, .other_unit = 1.01 * unit}, folder, "not these");
    EXPECT_EQ(run_until(same, folder, 80).first, 50);
  }
}

TEST(Resume, ComparesTheSourcesInSpiteOfAFingerprint) {
  for (const bool form : {false, true}) {
    const Folder folder;
    run_until({.by_amplitudes = form, .fingerprint = "survey"}, folder, 50);
    expect_refusal({.by_amplitudes = form, .louder_step = 9, .fingerprint = "survey"}, folder,
                   "not these at step 9");
  }
}

/// Stands in for sbx's launcher, until it goes.
class Job : public testing::Test {
 protected:
  void SetUp() override {
    setenv("SBX_JOB", testing::UnitTest::GetInstance()->current_test_info()->name(), 1);
    restart();
  }
  void TearDown() override {
    for (const char* name : {"SBX_JOB", "SBX_JOB_START", "SBX_FINGERPRINT"}) unsetenv(name);
  }
  void restart() { setenv("SBX_JOB_START", std::to_string(++starts_).c_str(), 1); }

  static void empty(const Folder& folder) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (world_rank() == 0) std::filesystem::remove_all(folder.path);
    MPI_Barrier(MPI_COMM_WORLD);
  }

  /// Their step changes on the way, so a later start cannot compare it with the store.
  static inline const Problem kBlind{.source_hops_after = 45};
  static inline const Problem kBlindAndFails{.source_hops_after = 45, .crashes_after = 51};
  /// Nor can these be compared. They save only under a fingerprint.
  static inline const Problem kUntested{.is_tested = false};
  static inline const Problem kUntestedAndFails{.is_tested = false, .crashes_after = 51};

 private:
  int starts_ = 0;
};

TEST_F(Job, TrustsOnlyItsOwnLaterStart) {
  const Folder folder;
  run_until(kBlindAndFails, folder, 80);
  expect_refusal(kBlind, folder, "fingerprint");
  const std::string job = std::getenv("SBX_JOB");
  setenv("SBX_JOB", "another", 1);
  restart();
  expect_refusal(kBlind, folder, "fingerprint");
  setenv("SBX_JOB", job.c_str(), 1);
  EXPECT_EQ(run_until(kBlind, folder, 80).first, 50);
}

TEST_F(Job, ComparesAfterItsOwnRestartInFewSteps) {
  for (const auto& [same, most_calls] : {std::pair{Problem{.by_amplitudes = true}, 6},
                                         {Problem{}, 55},
                                         {Problem{.damped_step = 20}, 62},
                                         {Problem{.sine = 0.01F}, 21}}) {
    const Folder folder;
    Problem failing = same;
    failing.crashes_after = 51;
    run_until(failing, folder, 80);
    for (const auto& [field, value] : {std::pair{&Problem::stiffer_node, 123'456},
                                       {&Problem::source_node, 70'001},
                                       {&Problem::louder_step, same.sine == 0 ? 49 : -1},
                                       {&Problem::damped_step, same.damped_step > 0 ? 21 : -1}}) {
      if (value < 0) continue;
      Problem edited = same;
      edited.*field = value;
      restart();
      expect_refusal(edited, folder, "another problem");
    }
    restart();
    const auto [first, calls] = run_until(same, folder, 50);
    EXPECT_EQ(first, 50);
    EXPECT_LE(calls, most_calls);
  }
}

// The shots take turns in one scratch folder, and the job fails during the second.
TEST_F(Job, ComparesTheStoreOfAnotherOfItsRuns) {
  const Problem second{.source_node = 70'001};
  const Folder emptied;
  const Folder scratch;
  run_until({}, emptied, 80);
  run_until(second, scratch, 50);
  restart();
  expect_refusal({}, scratch, "sources");
  restart();
  EXPECT_EQ(run_until(second, scratch, 80).first, 50);
}

TEST_F(Job, NeverGivesAShotTheStoreOfAnotherInItsFolder) {
  for (const auto& [survey, shot, failing] :
       {std::tuple{"", kBlind, kBlindAndFails}, {"survey", kUntested, kUntestedAndFails}}) {
    setenv("SBX_FINGERPRINT", survey, 1);
    const Folder scratch;
    run_until(shot, scratch, 80);
    expect_refusal(shot, scratch, "fingerprint");
    empty(scratch);
    restart();
    run_until(shot, scratch, 80);
    empty(scratch);
    run_until(failing, scratch, 80);
    restart();
    EXPECT_EQ(run_until(shot, scratch, 80).first, 0);
  }
}

TEST_F(Job, ResumesShotsWithFoldersOfTheirOwnWhicheverItSkips) {
  const std::array<Folder, 3> folders;
  run_until(kBlind, folders[0], 80);
  run_until(kBlind, folders[1], 80);
  run_until(kBlindAndFails, folders[2], 80);
  restart();
  EXPECT_EQ(run_until(kBlind, folders[1], 80).first, 80);
  EXPECT_EQ(run_until(kBlind, folders[2], 80).first, 50);
}

// The restart may skip that shot, and the next one then looks just the same.
TEST_F(Job, TakesARunAgainThatFinishedJustBeforeItFailedAndCannotBeCompared) {
  const Folder folder;
  run_until(kBlind, folder, 80);
  for (int retakes = 0; retakes < 3; ++retakes) {
    restart();
    EXPECT_EQ(run_until(kBlind, folder, 80).first, 0);
  }
  restart();
  expect_refusal(kBlind, folder, "fingerprint");

  const Problem counting{.counts_in_bytes = true};
  const Folder other;
  run_until(counting, other, 80);
  restart();
  expect_refusal(counting, other, "taken again");
  restart();
  EXPECT_EQ(run_until(counting, other, 80).first, 0);

  const Problem named{.is_tested = false, .fingerprint = "shot 1"};
  const Folder third;
  run_until(named, third, 80);
  restart();
  EXPECT_EQ(run_until(named, third, 80).first, 80);
}

TEST_F(Job, DropsWhatAnotherShotKeptBeforeItsFirstStep) {
  const Folder folder;
  std::vector<double> model(1);
  const Field<double> field{"model", model, {3, 1, 1}, {{world_rank(), 0, 0}, {1, 1, 1}}};
  for (const bool first : {true, false}) {
    Problem shot = kBlind;
    shot.before_steps = [&](sbx::Run& run) {
      EXPECT_THAT([&] { run.recall(field); }, ThrowsMessage<Error>(HasSubstr("never kept")));
      if (first) run.keep(field);
    };
    EXPECT_EQ(run_until(shot, folder, 80).first, 0);
    restart();
  }
}

// With no solver to compare, only its turn in the folder speaks for the store.
TEST_F(Job, KeepsTheTurnOfARunThatIsOpenedAgainAfterAFailureWithNothingSaved) {
  const Folder folder;
  const auto open = [&](std::int64_t crashes_after) {
    return run_until({.is_tested = false, .fingerprint = "a", .crashes_after = crashes_after},
                     folder, 80)
        .first;
  };
  open(2);
  open(51);
  restart();
  EXPECT_EQ(open(0), 50);
}

TEST_F(Job, TakesTheFingerprintOfASurveyForAMovedFolderButNotForACopy) {
  setenv("SBX_FINGERPRINT", "survey", 1);
  const Folder folder;
  const Folder copy;
  run_until(kUntestedAndFails, folder, 80);
  MPI_Barrier(MPI_COMM_WORLD);
  if (world_rank() == 0)
    std::filesystem::copy(folder.path, copy.path, std::filesystem::copy_options::recursive);
  MPI_Barrier(MPI_COMM_WORLD);
  restart();
  expect_refusal(kUntested, copy, "same fingerprint");
  empty(folder);
  restart();
  EXPECT_EQ(run_until(kUntested, copy, 80).first, 50);
}

/// The state, an image with a bound of its own, and a trace.
std::vector<double> result_of_a_lossy_run(const Folder& folder) {
  sbx::Run run(MPI_COMM_WORLD, {.steps = 100,
                                .compress = Compress::always,
                                .checkpoint = {.folder = folder.path, .every_steps = 50},
                                .progress = nullptr});
  std::vector<double> u(4096);
  std::vector<double> image(u.size());
  for (std::size_t i = 0; i < u.size(); ++i) u[i] = std::cos(static_cast<double>(i) / 9);
  const std::vector<double> weight{1};
  Field<double> field{.name = "u",
                      .values = u,
                      .grid = {3, 64, 64},
                      .box = {{world_rank(), 0, 0}, {1, 64, 64}},
                      .norm = Norm::energy,
                      .weights = weight};
  run.protect(field);
  run.protect(Field<double>{.name = "image",
                            .values = image,
                            .grid = field.grid,
                            .box = field.box,
                            .norm = Norm::relative,
                            .bound = 1e-3});
  run.solve({.advance =
                 [&](auto /*no sources*/) {
                   std::rotate(u.begin(), u.begin() + 1, u.end());
                   for (std::size_t i = 0; i < u.size(); ++i) image[i] += u[i] * u[i];
                 },
             .energy = [&] { return std::inner_product(u.begin(), u.end(), u.begin(), 0.0); },
             .traces = {.receivers = {world_rank()}, .sample = [&](auto row) { row[0] = u[7]; }}});
  EXPECT_TRUE(run.statistics().lossy_checkpoints);
  std::vector<double> result = run.traces().samples;
  for (const auto* array : {&u, &image}) result.insert(result.end(), array->begin(), array->end());
  return result;
}

TEST(Store, OfAFinishedRunHandsBackTheSameBits) {
  const Folder folder;
  const auto first = result_of_a_lossy_run(folder);
  for (int again = 0; again < 2; ++again) EXPECT_TRUE(result_of_a_lossy_run(folder) == first);
}

TEST(Resume, StartsOverIfAnEarlierRunHasReplacedItsResult) {
  for (Problem later : {Problem{.by_amplitudes = true}, {.is_tested = false, .fingerprint = "b"}}) {
    const Folder first;
    const Folder second;
    const auto run_first = [&](Compress compress) {
      Membrane<double>({.steps = 100,
                        .compress = compress,
                        .checkpoint = {.folder = first.path},
                        .progress = nullptr},
                       {})
          .run_to(100);
    };
    run_first(Compress::always);
    run_until(later, second, 80);
    later.louder_step = 3;
    for (const std::int64_t begins_at : {0, 80}) {
      run_first(Compress::off);
      EXPECT_EQ(run_until(later, second, 80).first, begins_at);
    }
  }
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
