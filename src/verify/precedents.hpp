// The certificate of what errors cost in a solver, and of how they grow.
#pragma once

#include <cmath>
#include <cstdint>
#include <tuple>
#include <vector>

#include "record/findings.hpp"
#include "verify/certificate_cache.hpp"

namespace sbx::run {

/// A twin asks nothing of the real state, so it holds for any run with no more of each error.
struct TwinResult {
  double round_off_share = 0;
  bool restored_lossily = false;
  std::int64_t age = 0;
  double highest_mean = 0;  ///< Of its energy up to that age, over the first.
  bool holds = false;
  double most_exposure = HUGE_VAL;  ///< Of a run for which its draws are enough.
  static auto fields(auto& s) {
    return std::tie(s.round_off_share, s.restored_lossily, s.age, s.highest_mean, s.holds,
                    s.most_exposure);
  }
};

/// Readings that send next to nothing, and show what the step's bits do not.
struct Gauges {
  double kick = 0;  ///< The energy of one step's noise, over what the costs say.
  std::uint64_t save_bits =
      0;  ///< Of what a save makes of a probe, and of the error that it states.
  static auto fields(auto& s) { return std::tie(s.kick, s.save_bits); }
};

/// The error that the first shot's receivers heard. Others hear the very same, with no energy
/// taken.
struct FollowedError {
  std::vector<UseCost> costs{};  ///< Before its rise was charged to them.
  double save_allowance = 0;
  double save_scale = 0;  ///< Of what that save did to the probe. 0 if that is no part of it.
  double energy = 0;      ///< At the start.
  double last = 0;        ///< Over that, after its `steps`.
  std::int64_t steps = 0;
  static auto fields(auto& s) {
    return std::tie(s.costs, s.save_allowance, s.save_scale, s.energy, s.last, s.steps);
  }
};

struct Precedent {
  static constexpr const char* kName = "prices";
  static constexpr Scope kScope = Scope::run;

  /// Of the step's answer to a probe, bit for bit, and of all else that the prices depend on.
  std::uint64_t key = 0;
  Findings findings{};
  bool bears_rough_steps = true;
  Gauges gauges{};
  std::uint64_t receiver_bits = 0;
  FollowedError followed{};
  std::vector<std::byte> trace_noise{};  ///< That of those receivers, or empty.
  TwinResult twin{};
  TwinResult kick{};  ///< The same of the kick that follows a faded run. Its mean is its hump.

  static auto fields(auto& s) {
    return std::tie(s.key, s.findings, s.findings.rise, s.bears_rough_steps, s.gauges,
                    s.receiver_bits, s.followed, s.trace_noise, s.twin, s.kick);
  }
};

}  // namespace sbx::run
