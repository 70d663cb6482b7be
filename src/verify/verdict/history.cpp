#include "verify/verdict/history.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sbx::run {
namespace {

/// The kinds are a rounding of which nothing is known, any rounding, and that of each array which
/// sbx has measured.
std::vector<std::uint8_t> kinds_of_rounding(const Findings& findings) {
  if (!(findings.item_unit > 0)) return {};
  std::vector<std::uint8_t> kinds{0, 1};
  for (const double cost : findings.rounding_costs) kinds.push_back(cost != 0 ? 1 : 0);
  return kinds;
}

}  // namespace

void ErrorHistory::count(const Totals& totals, const std::optional<Findings>& findings) {
  const budget::Ledger& ledger = totals.ledger;
  if (steps_given_up_ == kAnyPass) steps_given_up_ = totals.steps_given_up;
  if (totals.steps_given_up != steps_given_up_ || ledger.spent() == 0) {
    ErrorHistory fresh;
    fresh.steps_given_up_ = totals.steps_given_up;
    fresh.rise_ = rise_;
    fresh.present_seams_ = std::move(present_seams_);
    *this = std::move(fresh);
  }
  const double by_restarts = ledger.spent_on_restarts() - on_restarts_;
  const double by_steps = ledger.spent() - ledger.spent_on_restarts() - on_steps_;
  before_rise_ += std::max(by_steps + by_restarts, 0.0) / rise();
  old_reading_ = findings ? findings->price_reading : 0;
  note_charges(ledger);

  // The sums differ by round-off even if no step was taken.
  if (by_steps > 1e-12 * ledger.spent() && (!findings || !findings->costs.empty()))
    count_noise(by_steps, findings ? findings->layout : kSeveralLayouts);
  if (by_restarts > 0) {
    auto kinds = findings ? kinds_of_rounding(*findings) : std::vector<std::uint8_t>();
    if (kinds.empty()) kinds = {1};
    rounded_.resize(std::max(rounded_.size(), kinds.size()));
    for (std::size_t kind = 0; kind < kinds.size(); ++kind) rounded_[kind] |= kinds[kind];
  }
}

void ErrorHistory::count_noise(double energy, std::uint64_t layout) {
  noise_ = noise_ == kNoNoise || noise_ == layout ? layout : kSeveralLayouts;
  const auto place_of = [](const Seam& seam) { return std::pair(seam.axis, seam.plane); };
  for (const Seam& seam : present_seams_) {
    auto known = std::ranges::lower_bound(seams_, place_of(seam), {}, place_of);
    if (known == seams_.end() || place_of(*known) != place_of(seam))
      known = seams_.insert(known, {seam.axis, seam.plane});
    known->weight += energy * seam.weight;
  }
}

// A price's reading goes as the inverse of its rise, apart from chance and the margin for that.
void ErrorHistory::note_prices(const Findings& findings) {
  if (findings.rise == 0) return;
  if (rise_ == 0) {
    const double chance = 1.25 + 8 * findings.spread;
    const double ratio = chance * findings.price_reading / old_reading_;
    before_rise_ /= std::max(findings.rise * (ratio > 0 ? std::min(ratio, 1.0) : 1), 1.0);
  }
  rise_ = findings.rise;
}

void ErrorHistory::note_charges(const budget::Ledger& ledger) {
  on_restarts_ = ledger.spent_on_restarts();
  on_steps_ = ledger.spent() - on_restarts_;
}

void ErrorHistory::forget() {
  rise_ = 0;
  steps_given_up_ = kAnyPass;
  noise_ = kSeveralLayouts;
}

bool ErrorHistory::has_moved(const Findings& findings, bool has_noise) const {
  return noise_ != kNoNoise && (!has_noise || noise_ != findings.layout);
}

bool ErrorHistory::has_other_rounding(const Findings& findings) const {
  auto now = kinds_of_rounding(findings);
  now.resize(rounded_.size());
  return !std::ranges::equal(rounded_, now, std::less_equal{});
}

double ErrorHistory::undercharge() const {
  const double factor = before_rise_ * rise() / (on_steps_ + on_restarts_);
  return factor > 1 + 1e-9 ? factor : 1;
}

bool ErrorHistory::is_well_formed() const {
  const auto is_in_grid = [](const Seam& seam) {
    return seam.axis < 3 && seam.plane >= 0 && seam.plane >> 62 == 0 && seam.weight >= 0;
  };
  return rise_ >= 0 && before_rise_ >= 0 && std::ranges::all_of(seams_, is_in_grid) &&
         std::ranges::all_of(present_seams_, is_in_grid);
}

}  // namespace sbx::run
