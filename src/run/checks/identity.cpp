#include "run/checks/identity.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::run {
namespace {

/// Initial states and sources are often worked out in `float`, whatever the solver's type, and with
/// functions whose last digits depend on the CPU.
constexpr double kFloatShare = 1e-5;
/// Two ways to work out one operator agree to this share, whatever the type.
constexpr double kLeastShare = 1e-6;

[[noreturn]] void refuse(std::string_view difference) {
  throw Error(Exit::bad_input,
              fmt::format("the store holds another problem: {}. Give each problem a checkpoint "
                          "folder of its own, or remove the store to start over",
                          difference));
}

}  // namespace

void refuse_hidden_state() {
  throw Error(Exit::bad_input,
              "the same step from the same protected arrays gave two results, so a restart would "
              "lose something. Protect every array that a step changes, such as a PML's memory, "
              "and take the time from the step's argument. Declare arrays that are swapped or "
              "rebound with sbx::follow, or update them in place");
}

// A departure of this size in every step could grow an error by a third over 50,000 steps in
// float32. The floor is for the sketch's own sums.
double round_off_share(double precision) { return std::max(96 * precision, 1e-10); }

void require_same_start(const Identity& stored, const Sketch& initial) {
  if (!stored.initial || alike(*stored.initial, initial, kFloatShare)) return;
  refuse("its run began from another state than the protected arrays hold before the restore");
}

void require_same_solver(const Identity& stored, Trial& trial, std::int64_t steps_done,
                         const Shelf* initial) {
  const auto last_step = trial.subject().last_step;
  Sketch typical_source;
  for (const auto& [step, sketch, only_heard] : stored.sources) {
    if (step >= last_step || (step >= steps_done && step != stored.typical_step)) continue;
    const Sketch source = trial.source(step);
    if (only_heard && trial.state().at_rest()) continue;
    if (step == stored.typical_step) typical_source = source;
    if (step < steps_done && !alike(sketch, source, kFloatShare)) {
      refuse(fmt::format("its sources were not these at step {}", step));
    }
  }

  if (!stored.answer || stored.typical_step >= last_step) return;
  Sketch answer;
  if (typical_source.arrays() > 0) {
    answer = trial.response(typical_source, stored.typical_step, stored.sizes, stored.amplitude);
  } else {
    if (initial == nullptr) return;
    initial->put_back();
    trial.step(stored.typical_step);
    answer = trial.state().sketch();
  }
  if (!alike(*stored.answer, answer,
             std::max(round_off_share(trial.subject().precision), kLeastShare))) {
    refuse("its step gave another result, as with another model or time step");
  }
}

}  // namespace sbx::run
