#include "run/plans.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace sbx::run {

void Plans::check(const PlanOptions& options) const {
  const bool valid = std::isfinite(options.sensitivity) && options.sensitivity >= 0;
  const double mine = valid ? options.sensitivity : -1;
  const double least = comm_->all_reduce(mine, MPI_MIN);
  const double most = comm_->all_reduce(mine, MPI_MAX);
  if (least < 0) {
    throw Error(Exit::bad_input, "a plan's sensitivity must be finite and not negative");
  }
  if (least != most) {
    throw Error(Exit::bad_input,
                fmt::format("a plan's sensitivity is {} on one rank and {} on another; give every "
                            "rank the total over all ranks",
                            least, most));
  }
}

void Plans::add_claim(const Layout& layout, double sensitivity) {
  std::int64_t mine = 0;
  for (const auto& block : layout.send) mine += volume(block.extent);
  const auto values = static_cast<double>(comm_->all_reduce(mine, MPI_SUM));
  claims_.push_back({.sensitivity = sensitivity,
                     .values = values,
                     .coded = values * exchanger_.census(claims_.size()).lossy_shares[0]});
  noise_rms_.push_back(0);
}

void Plans::set_sensitivity(std::size_t plan, double sensitivity) {
  claims_[plan].sensitivity = sensitivity;
}

bool Plans::can_be_lossy() const {
  return std::ranges::any_of(claims_,
                             [](const auto& c) { return c.sensitivity > 0 && c.coded > 0; });
}

void Plans::allow(double error_energy) {
  for (std::size_t plan = 0; plan < size(); ++plan) {
    noise_rms_[plan] = budget::noise_rms(claims_[plan], claims_, error_energy);
    const codec::Noise noise{noise_rms_[plan]};
    const auto uses = std::max<std::size_t>(1, static_cast<std::size_t>(claims_[plan].uses));
    for (std::size_t use = 0; use < uses; ++use) exchanger_.set_noise({plan, use}, {&noise, 1});
  }
}

Spending Plans::take_spending() {
  Spending spending;
  const auto traffic = exchanger_.take_traffic();
  spending.bytes_raw = traffic.bytes_raw;
  spending.bytes_sent = traffic.bytes_sent;
  for (std::size_t plan = 0; plan < size(); ++plan) {
    auto& claim = claims_[plan];
    double uses = 0;
    double charge = 0;
    for (const auto& use : exchanger_.uses()) {
      if (use.plan != plan) continue;
      ++uses;
      charge += exchanger_.take_charges(use)[0];
    }
    claim.uses = std::max(claim.uses, uses);
    if (noise_rms_[plan] == 0) continue;
    spending.noise.charge += claim.sensitivity * charge;
    spending.noise.per_value +=
        uses * claim.sensitivity * noise_rms_[plan] * noise_rms_[plan] / claim.values;
  }
  return spending;
}

}  // namespace sbx::run
