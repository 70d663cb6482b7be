#include "verify/pricer.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "budget/shaping.hpp"

namespace sbx::run {
namespace {

double sum_of(std::span<const double> values) { return std::reduce(values.begin(), values.end()); }

}  // namespace

void Pricer::look_for_iteration() {
  auto& exchanger = trial_->exchanger();
  if (!trial_->subject().comm->any(exchanger.has_had_longer_step())) return;
  const std::size_t at_rest = exchanger.exchanges();
  trial_->add_probe(identity_->sizes, findings_->amplitude);
  exchanger.aside([&] { trial_->rough_step(n_, kCoarseShare); });
  iterates_ = trial_->subject().comm->any(exchanger.exchanges() > at_rest);
}

double Pricer::sensitivity(exchange::Use use) {
  return kick(use, {0, trial_->exchanger().census(use.plan).lossy_shares.size()});
}

std::optional<UseCost> Pricer::cost(exchange::Use use, std::size_t shaped_bands) {
  const exchange::Census& census = trial_->exchanger().census(use.plan);
  // The star's codec shapes no noise. See journal/no-shaping-on-the-star.md.
  if (census.stands_in) shaped_bands = 0;
  const std::span shares = census.lossy_shares;
  std::vector<std::size_t> filled;
  for (std::size_t group = 0; group < shares.size(); ++group) {
    if (shares[group] > 0) filled.push_back(group);
  }
  const std::size_t bands = std::min(std::max<std::size_t>(shaped_bands, 1), filled.size());
  UseCost cost{static_cast<std::uint32_t>(use.plan), static_cast<std::uint32_t>(use.index), {}};
  for (std::size_t band = 1; band <= bands; ++band) {
    const std::size_t end = band < bands ? filled[filled.size() * band / bands] : shares.size();
    GroupCost group{
        kick(use, {cost.groups.size(), end}, shaped_bands > 0 ? kRoughShare : kCoarseShare)};
    if (group.sensitivity == 0) return {};
    if (shaped_bands > 0) find_shaping(group);
    cost.groups.resize(end, group);
  }
  return bands > 0 ? std::optional(cost) : std::nullopt;
}

// An iteration would hold its residual against a right side of 0, and go on until underflow. So a
// faint probe shows first whether the noise lasts. It gives no price, since it would meet a
// medium's.
double Pricer::kick(exchange::Use use, Band band, double roughness) {
  if (iterates_ && kick_on(0x1p-30 * findings_->amplitude, use, band, roughness) == 0) return 0;
  return kick_on(0, use, band, roughness);
}

// Nothing tells the scale of an exchange's data, so the noise is searched for.
double Pricer::kick_on(double probe, exchange::Use use, Band band, double roughness) {
  constexpr int kAttempts = 4;
  auto& exchanger = trial_->exchanger();
  const auto& census = exchanger.census(use.plan);
  const double share =
      sum_of(std::span(census.lossy_shares).subspan(band.first, band.end - band.first));
  const double amplitude = findings_->amplitude;
  const double largest = (census.value_bytes == sizeof(float) ? 0x1p110 : 0x1p500) / amplitude;
  const double least_energy = 1e-9 * sum_of(findings_->shares);
  double rms = rms_;
  for (int attempt = 0; share > 0 && attempt < kAttempts && rms < largest; ++attempt) {
    std::vector<double> noise(census.lossy_shares.size());
    std::fill(&noise[band.first], noise.data() + band.end, rms * amplitude);
    trial_->load_rest();
    if (probe > 0) trial_->add_probe(identity_->sizes, probe);
    exchanger.set_test_noise(use, noise);
    trial_->rough_step(n_, roughness);
    exchanger.set_test_noise(use, {});
    kick_energy_ = trial_->first_energy(amplitude, roughness);
    if (attempt > 0 && kick_energy_ < least_energy) {
      for (int step = 0; step < kStepsToShow; ++step) trial_->rough_step(n_);
      kick_energy_ = trial_->rough_energy(amplitude, roughness);
    }
    if (kick_energy_ >= least_energy && std::isfinite(kick_energy_)) {
      rms_ = rms;
      return kick_energy_ / rms / rms / share;
    }
    rms *= std::isfinite(kick_energy_) ? 0x1p20 : 0x1p-40;
  }
  return 0;
}

void Pricer::find_shaping(GroupCost& cost) {
  const auto take_difference = [this](const StateCopy& before) {
    trial_->rough_step(n_);
    before.add_to_state(-1);
    return trial_->rough_energy(findings_->amplitude);
  };
  const StateCopy error = trial_->copy_state();
  const double first = take_difference(error);
  const StateCopy change = trial_->copy_state();
  const double second = take_difference(change);
  auto [taps, harm] =
      budget::best_shaping({kick_energy_, first, second}, trial_->subject().budget_steps);
  // Those three fix the harm only in an energy that the step conserves. In any other it is
  // measured: A^2 + t0 A + t1 = (A - 1)^2 + (2 + t0) (A - 1) + (1 + t0 + t1).
  if (harm < 1 && !findings_->conserves) {
    change.add_to_state(2 + taps[0]);
    error.add_to_state(1 + taps[0] + taps[1]);
    harm = trial_->rough_energy(findings_->amplitude) / kick_energy_;
    // An energy that is not the scheme's own wobbles with the waves' phases.
    if (!findings_->has_net_input) {
      trial_->rough_step(n_);
      harm = std::max(harm, trial_->rough_energy(findings_->amplitude) / kick_energy_);
    }
  }
  // The coder pays in advance for the errors that wait to be cancelled: some 2 / harm steps' worth.
  harm = std::max(harm + kRoughShare * kRoughShare,
                  20.0 / static_cast<double>(trial_->subject().budget_steps));
  if (harm > 0 && harm < 1) cost = {cost.sensitivity, taps[0], taps[1], harm};
}

}  // namespace sbx::run
