#include "series/steps.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "record/record.hpp"
#include "sbx/error.hpp"

namespace sbx::series {

using checkpoint::Catalog;

namespace {

checkpoint::Stage stage_of(const checkpoint::Manifest& manifest) {
  return run::read_stage(manifest.id().step, manifest.summary.ledger);
}

checkpoint::Stage newest_stage(const Catalog& catalog) {
  for (const auto& one : catalog.checkpoints()) {
    if (one.manifest) return stage_of(*one.manifest);
  }
  return {};
}

}  // namespace

std::int64_t steps_given_up(const checkpoint::Manifest& manifest) {
  return stage_of(manifest).given_up;
}

checkpoint::ReadStage stage_reader() { return run::read_stage; }

std::int64_t step_of(const checkpoint::Manifest& manifest) {
  return manifest.id().step - steps_given_up(manifest);
}

std::int64_t step_of(const Catalog::Checkpoint& checkpoint) {
  return checkpoint.manifest ? step_of(*checkpoint.manifest) : checkpoint.id.step;
}

std::vector<const Catalog::Checkpoint*> select(const Catalog& catalog,
                                               std::optional<std::int64_t> step) {
  std::vector<const Catalog::Checkpoint*> chosen;
  for (const auto& checkpoint : catalog.checkpoints()) {
    if (!step || step_of(checkpoint) == *step) chosen.push_back(&checkpoint);
  }
  if (step && chosen.empty()) {
    throw Error(Exit::bad_input,
                fmt::format("step {} has no checkpoint; sbx ls lists them", *step));
  }
  return chosen;
}

bool is_earlier_result(const Catalog& catalog, const Catalog::Checkpoint& checkpoint) {
  return checkpoint.manifest && stage_of(*checkpoint.manifest).outlives(newest_stage(catalog));
}

std::vector<const Catalog::Checkpoint*> select_results(const Catalog& catalog,
                                                       std::optional<std::int64_t> step) {
  const auto now = newest_stage(catalog);
  const auto is_result = [&](const auto* one) { return is_earlier_result(catalog, *one); };
  auto chosen = select(catalog, step);
  std::erase_if(chosen, [&](const Catalog::Checkpoint* one) {
    return one->manifest && one->id.step <= now.given_up &&
           steps_given_up(*one->manifest) < now.given_up && !is_result(one);
  });
  // With the same request, the run was taken again because its result was out of date.
  const auto result = std::ranges::find_if(chosen, is_result);
  if (!step && result != chosen.end() && (now.given_up > 0 || now.is_futile)) {
    if (!now.is_futile && stage_of((*result)->manifest.value()).request == now.request) {
      chosen.erase(result);
    } else {
      fmt::print(stderr,
                 "sbx: this is the finished result of step {}. A pass with other settings has been "
                 "begun since, and is at step {}\n",
                 step_of(**result), now.step - now.given_up);
      std::rotate(chosen.begin(), result, result + 1);
    }
  }
  if (step && chosen.empty()) {
    throw Error(Exit::bad_input,
                fmt::format("step {} is of a pass that was given up, so it is no result", *step));
  }
  return chosen;
}

void say_passed_over(const Catalog::Checkpoint& checkpoint) {
  fmt::print(stderr, "sbx: PASSING OVER step {}, which cannot be read\n", step_of(checkpoint));
}

Accuracy accuracy_of(const checkpoint::Manifest& manifest) {
  run::Totals totals{budget::Ledger({})};
  if (!manifest.summary.ledger.empty()) run::read_record(manifest.summary.ledger, totals);
  const run::Leeway& leeway = totals.leeway;
  const bool is_finished = stage_of(manifest).is_finished;
  if (leeway.block_tolerance != 0)
    return {HUGE_VAL, run::words_of_no_bound(leeway.block_tolerance), is_finished};
  if (leeway.tolerance >= 1) return {std::nullopt, "", is_finished};
  return {std::max(leeway.tolerance, leeway.loosest_tolerance), "", is_finished};
}

void say_if_unbounded(const checkpoint::Manifest& manifest) {
  const std::string why = accuracy_of(manifest).why_unbounded;
  if (!why.empty()) fmt::print(stderr, "sbx: {}\n", why);
}

}  // namespace sbx::series
