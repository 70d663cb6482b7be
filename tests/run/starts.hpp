// Ways to end one start of a run. Each returns the step that the start began at.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <stdexcept>
#include <utility>

#include "sbx/sbx.hpp"

namespace sbx::test {

struct Crash {};

/// A recall waits for the saves that have begun, even if it finds nothing.
inline void await_saves(Run& run) {
  int rank = 0;
  int ranks = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  double value = 0;
  try {
    run.recall(
        Field<double>{"nothing", std::span(&value, 1), {ranks, 1, 1}, {{rank, 0, 0}, {1, 1, 1}}});
  } catch (const Error& error) {
    if (error.exit() == Exit::bad_input) return;
    throw;
  }
  throw std::logic_error("an array that was never kept was recalled");
}

/// For a callback. The earlier saves are whole, so the disk's speed does not decide the next start.
[[noreturn]] inline void crash(Run& run) {
  await_saves(run);
  throw Crash();
}

/// Makes a callback of a `Solver` do `more` after its own work, if it has any.
inline void extend(std::function<void(std::int64_t)>& callback,
                   const std::function<void(std::int64_t)>& more) {
  callback = [own = callback, more](std::int64_t steps_done) {
    if (own) own(steps_done);
    more(steps_done);
  };
}

/// Solves to the last step.
inline std::int64_t solve_all(Run& run, Solver solver) {
  std::int64_t first = -1;
  extend(solver.before_steps, [&](std::int64_t done) { first = first < 0 ? done : first; });
  run.solve(solver);
  return first;
}

/// Finishes the run for now after `step`.
inline std::int64_t solve_to(std::int64_t step, Run& run, Solver solver) {
  extend(solver.after_step, [&](std::int64_t done) {
    if (done >= step) run.end_here(Ending::for_now);
  });
  return solve_all(run, std::move(solver));
}

/// Crashes after `step`, before its checkpoint. A start from there or later takes no step.
inline std::int64_t crash_after(std::int64_t step, Run& run, Solver solver) {
  std::int64_t first = -1;
  const auto crash_if_due = [&](std::int64_t done) {
    if (first < 0) first = done;
    if (done >= step) crash(run);
  };
  extend(solver.before_steps, crash_if_due);
  extend(solver.after_step, crash_if_due);
  try {
    run.solve(solver);
  } catch (const Crash&) {
    return first;
  }
  throw std::logic_error("the run ended before its crash");
}

/// Restores and checks the run, and crashes before its first step.
inline std::int64_t restore_only(Run& run, Solver solver) {
  return crash_after(0, run, std::move(solver));
}

/// A solver with no energy, whose step is called only for real steps.
inline Solver untested(
    Run& run, const std::function<void(std::int64_t)>& step = [](std::int64_t) {}) {
  run.no_test_steps();
  return {.step = step};
}

/// Takes one untested step from wherever the store is, and finishes for now.
inline std::int64_t one_more_step(Run& run, const std::function<void()>& step) {
  return solve_to(0, run, untested(run, [&](std::int64_t) { step(); }));
}

}  // namespace sbx::test
