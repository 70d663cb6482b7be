// What the two kinds of call share. A script is the calls of one step, made into plans; later steps
// are held against it, so that a call is known by its place in the step.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "exchange/planner.hpp"

namespace sbx::exchange {

/// How this rank's calls in one step departed from the script.
struct Departures {
  std::uint64_t missing = 0;
  /// More or fewer calls than the script's on its communicators. The calls in the script's places
  /// may then have been others.
  std::uint64_t shifts = 0;
};

/// What one rank knows of a transpose, or else what all do together.
struct Ballot {
  enum : int {
    floats = sizeof(float),  ///< So a `value_bytes` is its own flag.
    doubles = sizeof(double),
    coded = 16,  ///< Some block takes a route on which it may be compressed.
    part_of_run = 32,
    refused = 64,
  };
  int flags = 0;
  /// Sums to 0 over the ranks if they all mean the same transpose.
  std::uint64_t balance = 0;

  /// 4 or 8, or 0 if the transpose is left to MPI.
  [[nodiscard]] int value_bytes() const;
};

/// Collective. Combines the ballots of each line of the script. A call's line is the first that is
/// free on all of its ranks, so calls share one only if they share no rank.
std::vector<Ballot> combine(const comm::Communicator& comm, std::vector<Ballot> ballots);

/// Collective. How many more plans a script may make. Its other calls stay with MPI.
std::size_t room_for_script(const Planner& planner);

bool has_test_noise(Pipeline* plan);

/// Collective. A plan with one use in each step, for the peers and blocks of `blueprint`.
std::unique_ptr<Pipeline> scripted_plan(Planner& planner, Blueprint blueprint);

}  // namespace sbx::exchange
