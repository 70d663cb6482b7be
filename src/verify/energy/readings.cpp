#include "verify/energy/readings.hpp"

#include <cfloat>
#include <cmath>
#include <span>
#include <utility>

namespace sbx::run {
namespace {

constexpr double kFloatResolution = 8 * FLT_EPSILON;
constexpr double kDoubleResolution = 1024 * DBL_EPSILON;

}  // namespace

void EnergyReadings::note_step(double step_noise, double rounding) {
  ++open_.steps;
  open_.items[noise] += step_noise;
  open_.rounding += rounding;
}

void EnergyReadings::read(std::int64_t step, const Energy& share) {
  has_begun_ = true;
  Steps sum = std::exchange(open_, {});
  sum.step = step;
  sum.items[energy] = share.energy;
  sum.items[net_input] = share.net_input.value_or(0);
  sum.items[lacks_input] = share.net_input ? 0 : 1;
  const bool fits_float = std::abs(share.energy) <= FLT_MAX && share.energy != 0;
  sum.items[is_float] = fits_float && share.energy == static_cast<float>(share.energy) ? 1 : 0;
  in_flight_.emplace_back(sum, comm::LateSum(*comm_, sum.items));
}

std::optional<EnergyReading> EnergyReadings::take(std::int64_t step) {
  const bool is_due =
      !in_flight_.empty() && in_flight_.front().first.step + comm::kStepsOfSlack <= step;
  return is_due ? take_now() : std::nullopt;
}

std::optional<EnergyReading> EnergyReadings::take_now() {
  const auto earlier = std::exchange(put_off_, {});
  if (in_flight_.empty()) return earlier;
  auto [sum, summed] = std::move(in_flight_.front());
  in_flight_.pop_front();
  const auto items = summed.totals();
  // An energy that has jumped must not raise its own limit.
  const double before = std::exchange(last_energy_, items[energy]);
  const double rounding = sum.rounding * std::abs(before);
  const bool is_one_step = std::exchange(last_step_, sum.step) == sum.step - 1;
  const auto own_before = std::exchange(last_share_, sum.items[energy]);
  EnergyReading reading{
      .step = sum.step,
      .energy = items[energy],
      .net_input = items[lacks_input] == 0 ? std::optional(items[net_input]) : std::nullopt,
      .noise = items[noise] + rounding,
      .resolution = items[is_float] > 0 ? kFloatResolution : kDoubleResolution,
      .has_gap = sum.has_gap,
      .focus = {is_one_step ? sum.step : 0, items[energy] - before - items[net_input],
                own_before ? sum.items[energy] - *own_before - sum.items[net_input] : 0}};
  if (!earlier) return reading;
  if (reading.net_input) *reading.net_input += earlier->net_input.value_or(0);
  reading.noise += earlier->noise;
  reading.has_gap |= earlier->has_gap;
  if (std::abs(earlier->focus.imbalance) > std::abs(reading.focus.imbalance))
    reading.focus = earlier->focus;
  return reading;
}

void EnergyReadings::clear() {
  for (auto& [steps, sum] : in_flight_) sum.totals();
  in_flight_.clear();
  put_off_.reset();
  last_share_.reset();
  open_ = {};
  has_begun_ = false;
}

}  // namespace sbx::run
