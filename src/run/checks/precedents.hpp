// What earlier runs in this process have found of their solvers, as the shots of a survey do of
// their one model.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "comm/communicator.hpp"
#include "run/findings.hpp"
#include "run/traces/noise.hpp"

namespace sbx::run {

/// A twin asks nothing of the real state, so it holds for any run with no more of each error.
struct TwinResult {
  double round_off_share = 0;
  bool restored_lossily = false;
  std::int64_t age = 0;
  double highest_mean = 0;  ///< Of its energy up to that age, over the first.
  bool holds = false;
};

struct Precedent {
  /// Of the step's answer to a probe, bit for bit, and of all else that the prices depend on.
  std::uint64_t key = 0;
  Findings findings{};
  double checkpoint_unit = 0;  ///< See `NoiseChecks::checkpoint_unit`.
  std::uint64_t receivers_digest = 0;
  std::optional<TraceNoise> trace_noise{};
  TwinResult twin{};
  TwinResult kick{};  ///< The same of the kick that follows a faded run. Its mean is its hump.
};

/// Collective. The latest with this key, if every rank has the same. Null otherwise.
std::shared_ptr<Precedent> find_precedent(const comm::Communicator& comm, std::uint64_t key);
/// Only the latest few are kept.
std::shared_ptr<Precedent> set_precedent(Precedent precedent);

}  // namespace sbx::run
