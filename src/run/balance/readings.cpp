#include "run/balance/readings.hpp"

#include <cfloat>
#include <cmath>
#include <span>
#include <utility>

namespace sbx::run {
namespace {

constexpr std::int64_t kStepsToSum = 2;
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
  Sum& sum = *in_flight_.emplace_back(std::make_unique<Sum>(std::exchange(open_, {})));
  sum.step = step;
  sum.items[energy] = share.energy;
  sum.items[net_input] = share.net_input.value_or(0);
  sum.items[lacks_input] = share.net_input ? 0 : 1;
  const bool fits_float = std::abs(share.energy) <= FLT_MAX && share.energy != 0;
  sum.items[is_float] = fits_float && share.energy == static_cast<float>(share.energy) ? 1 : 0;
  sum.request = comm_->start_all_reduce(std::span<double>(sum.items), MPI_SUM);
}

std::optional<EnergyReading> EnergyReadings::take(std::int64_t step) {
  const bool is_due = !in_flight_.empty() && in_flight_.front()->step + kStepsToSum <= step;
  return is_due ? take_now() : std::nullopt;
}

std::optional<EnergyReading> EnergyReadings::take_now() {
  if (in_flight_.empty()) return {};
  in_flight_.front()->request.wait();
  const auto sum = std::move(in_flight_.front());
  in_flight_.pop_front();
  const auto& items = sum->items;
  // An energy that has jumped must not raise its own limit.
  const double rounding = sum->rounding * std::abs(std::exchange(last_energy_, items[energy]));
  return EnergyReading{
      .step = sum->step,
      .energy = items[energy],
      .net_input = items[lacks_input] == 0 ? std::optional(items[net_input]) : std::nullopt,
      .noise = items[noise] + rounding,
      .resolution = items[is_float] > 0 ? kFloatResolution : kDoubleResolution,
      .has_gap = sum->has_gap};
}

void EnergyReadings::clear() {
  for (const auto& sum : in_flight_) sum->request.wait();
  in_flight_.clear();
  open_ = {};
  has_begun_ = false;
}

}  // namespace sbx::run
