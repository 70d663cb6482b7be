// A checkpoint's number counts the steps of all passes, so that a later one is always higher. Users
// know it by the step that it holds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "store/catalog.hpp"
#include "store/format/stage.hpp"

namespace sbx::series {

checkpoint::ReadStage stage_reader();
std::int64_t step_of(const checkpoint::Manifest& manifest);
std::int64_t steps_given_up(const checkpoint::Manifest& manifest);
/// With no manifest, only its number is known.
std::int64_t step_of(const checkpoint::Catalog::Checkpoint& checkpoint);

/// In the order that a restart would try them, and only those that hold `step` if that is given.
/// Throws `Exit::bad_input` if none does.
std::vector<const checkpoint::Catalog::Checkpoint*> select(const checkpoint::Catalog& catalog,
                                                           std::optional<std::int64_t> step);
/// Whether it is a finished result that stays until the present pass ends.
bool is_earlier_result(const checkpoint::Catalog& catalog,
                       const checkpoint::Catalog::Checkpoint& checkpoint);
/// As `select`, for reading results. A pass that a later checkpoint has given up has none, unless
/// it had finished and the later one has not. That result comes first if they are of different
/// requests.
std::vector<const checkpoint::Catalog::Checkpoint*> select_results(
    const checkpoint::Catalog& catalog, std::optional<std::int64_t> step);

/// Tells the user, on standard error, that an older one is read instead.
void say_passed_over(const checkpoint::Catalog::Checkpoint& checkpoint);
struct Accuracy {
  std::optional<double> tolerance;  ///< Infinite if it has no bound. Before 0.4 it is unknown.
  std::string why_unbounded;
  bool is_finished = false;
};
Accuracy accuracy_of(const checkpoint::Manifest& manifest);
/// Tells the user likewise if its steps were taken with a `block_tolerance`.
void say_if_unbounded(const checkpoint::Manifest& manifest);

}  // namespace sbx::series
