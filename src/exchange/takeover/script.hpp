// What the two kinds of call share. A script is the calls of one step, made into plans; later steps
// are held against it, so that a call is known by its place in the step.
#pragma once

#include <cstdint>
#include <memory>

#include "exchange/planner.hpp"

namespace sbx::exchange {

/// How this rank's calls in one step departed from the script.
struct Departures {
  std::uint64_t missing = 0;
  /// More or fewer calls than the script's on its communicators and channels. The calls in the
  /// script's places may then have been others.
  std::uint64_t shifts = 0;
};

/// Collective. A plan with one use in each step, for the peers and blocks of `blueprint`.
inline std::unique_ptr<Pipeline> scripted_plan(Planner& planner, Blueprint blueprint) {
  auto coders = blueprint.value_bytes == sizeof(float) ? coders_of<float>(nullptr)
                                                       : coders_of<double>(nullptr);
  auto plan = planner.plan(std::move(blueprint), std::move(coders));
  plan->framer().account().scripted = true;
  return plan;
}

}  // namespace sbx::exchange
