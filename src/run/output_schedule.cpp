#include "run/output_schedule.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "record/nodes.hpp"

namespace sbx::run {

void OutputSchedule::set(OutputSteps steps) {
  std::ranges::sort(steps.at);
  if (steps.every < 0 || (!steps.at.empty() && steps.at.front() < 1)) {
    throw Error(Exit::bad_input,
                "output_steps counts the steps done, so every must be 0 or more, and each of at 1 "
                "or more");
  }
  steps_ = std::move(steps);
}

bool OutputSchedule::has_output_after(std::int64_t steps_done) const {
  const auto& [every, at] = steps_;
  return (every > 0 && steps_done % every == 0) || std::ranges::binary_search(at, steps_done);
}

std::int64_t OutputSchedule::first_step() const {
  const auto& [every, at] = steps_;
  return std::min(every > 0 ? every : INT64_MAX, at.empty() ? INT64_MAX : at[0]);
}

std::uint64_t OutputSchedule::digest() const {
  return base::checksum(std::as_bytes(std::span(steps_.at)), steps_.every);
}

std::uint64_t OutputSchedule::digest_of(std::int64_t step) const {
  return has_output_after(step) ? scramble(static_cast<std::uint64_t>(step)) : 0;
}

std::uint64_t OutputSchedule::digest_up_to(std::int64_t steps) const {
  std::uint64_t digest = 0;
  for (std::int64_t step = 1; step <= steps; ++step) digest += digest_of(step);
  return digest;
}

std::string OutputSchedule::why_other(const OutputRecord& stored, bool has_fingerprint,
                                      std::int64_t steps, std::int64_t last_step,
                                      const Body& body) const {
  if (stored.steps == digest_up_to(steps)) return "";
  if (depends_on_schedule(stored, has_fingerprint)) {
    return fmt::format("its {} are of other steps than output_steps now names",
                       stored.has_streams ? "streams" : "sums");
  }
  // An output that is yet to come may replace the kept arrays.
  const bool has_ended = body.has_ended_for_good(last_step);
  std::int64_t last = has_ended ? steps : last_step;
  while (last > 0 && !has_output_after(last)) --last;
  // Only an output ends a run early. If none comes by then, the run goes on to a later one.
  const bool has_output = last > 0 || (has_ended && steps < last_step);
  const bool are_stale =
      stored.last_of_arrays > 0 && has_output && last <= steps && last != stored.last_of_arrays;
  return are_stale ? "its kept arrays are of other steps than output_steps now names" : "";
}

bool OutputSchedule::may_have_moved_end(std::int64_t steps, std::int64_t last_step) const {
  return steps > 0 && !has_output_after(steps) && std::ranges::binary_search(steps_.at, last_step);
}

}  // namespace sbx::run
