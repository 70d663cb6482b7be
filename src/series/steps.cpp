#include "series/steps.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "run/record.hpp"
#include "sbx/error.hpp"

namespace sbx::series {

using checkpoint::Catalog;

std::int64_t steps_given_up(const checkpoint::Manifest& manifest) {
  return run::steps_given_up(manifest.summary.ledger);
}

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

std::vector<const Catalog::Checkpoint*> select_results(const Catalog& catalog,
                                                       std::optional<std::int64_t> step) {
  const auto& all = catalog.checkpoints();
  const auto newest =
      std::ranges::find_if(all, [](const auto& one) { return one.manifest.has_value(); });
  const auto given_up = newest == all.end() ? 0 : steps_given_up(newest->manifest.value());
  auto chosen = select(catalog, step);
  std::erase_if(chosen, [&](const Catalog::Checkpoint* one) {
    return one->manifest && one->id.step <= given_up && steps_given_up(*one->manifest) < given_up;
  });
  if (step && chosen.empty()) {
    throw Error(Exit::bad_input,
                fmt::format("step {} is of a pass that was given up, so it is no result", *step));
  }
  return chosen;
}

void say_passed_over(const Catalog::Checkpoint& checkpoint) {
  fmt::print(stderr, "sbx: PASSING OVER step {}, which cannot be read\n", step_of(checkpoint));
}

}  // namespace sbx::series
