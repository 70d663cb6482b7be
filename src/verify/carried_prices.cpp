// Whether a store's prices serve this start, and how they are carried over to other machines or
// boxes. See journal/restart-on-other-boxes.md.
#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "comm/machines.hpp"
#include "verify/checks.hpp"
#include "verify/energy_check.hpp"
#include "verify/local_signature.hpp"
#include "verify/noise_checks.hpp"
#include "verify/pricer.hpp"
#include "verify/rounding.hpp"

namespace sbx::run {

// Earlier releases left the boxes out of the layout. Those before version 11 had no groups.
bool Checks::has_moved() const {
  const Findings& findings = record_.findings.value();
  if (findings.layout == layout_of(findings)) return false;
  return findings.layout != layout_of_plans(findings) ||
         (record_.priced_groups != 0 && record_.priced_groups != lossy_groups());
}

bool Checks::stored_prices_hold(Recorder* recorder) {
  auto& findings = record_.findings;
  if (!findings) return false;
  Findings now = *findings;
  // Prices serve a shorter run, and none depends on how long the sources pause. With these renewed,
  // a restart need not analyse the steps again.
  if (steps_) {
    now.last_step = subject_.last_step;
    now.quiet_steps = steps_->quiet_steps;
    if (now.losses.wall_rate > 0) now.losses.quiet_steps = now.quiet_steps;
  }
  bool hold = findings->why_exact.empty() && (recorder == nullptr || !recorder->wants_noise()) &&
              subject_.last_step <= findings->last_step &&
              fit_the_norms(subject_, findings->rounding_costs) &&
              (!steps_ || (steps_->why_exact.empty() &&
                           Findings::of_all_steps(*steps_) == Findings::of_all_steps(now)));
  if (!hold) return false;
  const bool is_moved = has_moved();
  if (is_moved && !is_same_solver() && record_.priced_groups != lossy_groups()) return false;
  // The same command sends the same bits, and does the same with what it receives.
  if (!is_moved && is_same_solver() && has_equal_energy_) return true;
  with_trial([&](Trial& trial) {
    NoiseChecks noise(trial, record_.identity, now);
    hold = is_moved ? noise.carry_over(recorder) : noise.prices_hold();
    if (hold && !recognised_)
      now.report_unit =
          std::max(now.report_unit, measure_report_unit(trial, record_.identity, now));
  });
  if (hold && is_moved) now.layout = layout_of(now);
  if (hold) findings = std::move(now);
  return hold;
}

// Costs are measured on the blocks that get noise, and those depend on who is where.
std::uint64_t Checks::layout_of(const Findings& findings) const {
  return Certificates::key_of(layout_of_plans(findings), digest_of_boxes(subject_));
}

std::uint64_t Checks::layout_of_plans(const Findings& findings) const {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put(compress_);
  for (const int machine : comm::machine_of_each_rank(*subject_.comm)) out.put(machine);
  for (const UseCost& cost : findings.costs) {
    if (cost.plan >= subject_.exchanger->plans()) return 0;
    const auto& census = subject_.exchanger->census(cost.plan);
    out.put(census.values);
    for (const double share : census.lossy_shares) out.put(share);
  }
  return base::checksum(bytes);
}

std::uint64_t Checks::lossy_groups() const {
  std::vector<std::byte> bytes;
  base::ByteWriter out(bytes);
  out.put(compress_);
  out.put(digest_of_boxes(subject_));
  for (std::size_t plan = 0; plan < subject_.exchanger->plans(); ++plan) {
    const auto& census = subject_.exchanger->census(plan);
    out.put(census.values);
    for (const double share : census.lossy_shares) out.put(share > 0 ? 1 : 0);
  }
  return base::checksum(bytes);
}

// How errors are best shaped belongs to the solver. What they cost, how they rise and what the
// receivers hear of them depend on the blocks, so those are measured as in a first start.
bool NoiseChecks::carry_over(Recorder* recorder) {
  auto& exchanger = trial_->exchanger();
  const auto stored = std::exchange(findings_->costs, {});
  if (stored.empty() || findings_->orders.size() != 1 || !findings_->odd_steps.empty())
    return false;
  trial_->run_through(identity_->typical_step);
  const std::vector uses(exchanger.uses().begin(), exchanger.uses().end());
  if (order_of(uses) != findings_->orders.front()) return false;

  Pricer pricer(*trial_, *identity_, *findings_, identity_->typical_step);
  pricer.look_for_iteration();
  for (const exchange::Use use : uses) {
    const double sensitivity = pricer.sensitivity(use);
    if (sensitivity == 0) continue;
    const auto& census = exchanger.census(use.plan);
    const auto then = std::ranges::find(stored, use, [](const UseCost& cost) {
      return exchange::Use{cost.plan, cost.index};
    });
    // No error has been followed from such a use.
    if (then == stored.end() || then->groups.size() != census.lossy_shares.size()) return false;
    const double factor = sensitivity / mean_sensitivity(*then, census);
    for (GroupCost& group : findings_->costs.emplace_back(*then).groups)
      group.sensitivity *= factor;
  }
  if (!findings_->costs.empty()) allow_for_luck();
  findings_->item_unit = 0;
  if (findings_->costs.empty() ||
      !follow_errors(true, recorder, &NoiseChecks::prove_carried_prices))
    return false;
  if (findings_->losses.wall_rate > 0) findings_->losses.quiet_steps = findings_->quiet_steps;
  return true;
}

bool NoiseChecks::prove_carried_prices() {
  // Past this, another shaping is likely to be better.
  constexpr double kMostExtraHarm = 1.5;
  // The comparison with the store has shown that a rough energy is right on these blocks.
  // A step with a local signature sends only the state, to which rounding can only add noise.
  constexpr double kFineShare = 1e-3;
  const double roughness = identity_->local.step != 0 ? kFineShare : 0;
  const double shaped = read_shaped_error(kRoughShare, roughness);
  if (!(shaped <= kMostExtraHarm)) return false;
  scale_costs(std::max(shaped, 1.0) * (1 + 2 * findings_->spread));
  prove_shaping(kRoughShare, roughness);
  return true;
}

}  // namespace sbx::run
