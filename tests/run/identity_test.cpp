// What may and may not change between a start and the one that resumes it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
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
  bool sets_state_late = false;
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
  const auto set_state = [&] {
    for (std::size_t i = 0; i < kNodes; ++i) u[i] = std::cos(static_cast<double>(i) / 9);
  };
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

  if (!choices.sets_state_late) set_state();
  if (choices.own_loop) {
    run.record(solver.traces);
    auto done = run.restore();
    if (done == 0) set_state();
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
  for (const bool own_loop : {false, true}) {
    const Choices rescaled{.own_loop = own_loop, .energy_unit = 100};
    EXPECT_THAT([&] { resume({.own_loop = own_loop}, rescaled); },
                ThrowsMessage<Error>(HasSubstr("100 times")));
    EXPECT_THAT(
        resume({.own_loop = own_loop, .compress = Compress::off}, rescaled).statistics.why_exact,
        HasSubstr("energy function has changed"));
  }
}

TEST(Resume, StaysWithinTheToleranceIfReportsChangeTheirUnits) {
  for (const auto& [loop, unit] :
       {std::pair{Loop::calibrated, 1e-2}, {Loop::calibrated, 1e2}, {Loop::solve, 1e2}}) {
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

TEST(Resume, SaysWhenItCannotCompareTheInitialState) {
  for (const bool late : {false, true}) {
    const Choices choices{.own_loop = true, .sets_state_late = late};
    testing::internal::CaptureStderr();
    const Ending ending = resume(choices, choices);
    const auto said = testing::internal::GetCapturedStderr();
    EXPECT_EQ(said.find("cannot compare") != std::string::npos, late && world_rank() == 0);
    EXPECT_EQ(ending.trace, swing(choices, Folder(), 200).trace);
  }
}

}  // namespace
}  // namespace sbx::test
