#include "record/allotment.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "budget/split.hpp"

namespace sbx::run {

double mean_sensitivity(const UseCost& cost, const exchange::Census& census) {
  const auto& shares = census.lossy_shares;
  const double sum = std::transform_reduce(
      cost.groups.begin(), cost.groups.end(), shares.begin(), 0.0, std::plus{},
      [](const GroupCost& group, double share) { return group.sensitivity * share; });
  return sum / std::reduce(shares.begin(), shares.end());
}

Allotment::Allotment(exchange::Exchanger& exchanger, std::span<const UseCost> costs, double unit)
    : exchanger_(&exchanger) {
  std::vector<budget::Claim> claims;
  for (const UseCost& cost : costs) {
    const auto& census = exchanger.census(cost.plan);
    for (std::size_t group = 0; group < cost.groups.size(); ++group) {
      claims.push_back({.sensitivity = unit * cost.groups[group].sensitivity,
                        .values = census.values,
                        .coded = census.values * census.lossy_shares.at(group)});
    }
  }
  const auto rms = budget::unit_noise(claims);

  std::size_t next = 0;
  for (const UseCost& cost : costs) {
    Share& share = shares_.emplace_back(Share{{cost.plan, cost.index}, {}, {}});
    for (const GroupCost& group : cost.groups) {
      const budget::Claim& claim = claims[next];
      share.sensitivities.push_back(claim.sensitivity);
      share.unit_noise.push_back({rms[next], {group.first_tap, group.second_tap}, group.harm});
      least_harm_ = std::min(least_harm_, group.harm);
      ++next;
    }
  }
}

void Allotment::allow(double error, Shaped shaped) {
  std::vector<codec::Noise> noise;
  for (const Share& share : shares_) {
    noise = share.unit_noise;
    for (codec::Noise& group : noise) {
      group.rms *= error;
      if (shaped == Shaped::no) group = {group.rms};
    }
    exchanger_->set_noise(share.use, noise);
  }
}

void Allotment::inject(double error, Shaped shaped) {
  for (const Share& share : shares_) {
    std::vector<double> rms;
    for (const codec::Noise& group : share.unit_noise) {
      const double gain = std::hypot(1.0, group.taps[0], group.taps[1]) / std::sqrt(group.harm);
      rms.push_back(group.rms * error * (shaped == Shaped::yes ? gain : 1));
    }
    exchanger_->set_test_noise(share.use, rms);
  }
}

void Allotment::inject_tap(double error, int lag) {
  for (const Share& share : shares_) {
    std::vector<double> rms;
    for (const codec::Noise& group : share.unit_noise)
      rms.push_back(group.rms * error / std::sqrt(group.harm) *
                    (lag > 0 ? group.taps.at(lag - 1) : 1));
    exchanger_->set_test_noise(share.use, rms);
  }
}

double Allotment::take_charge() {
  double charge = 0;
  for (const Share& share : shares_) {
    const auto charges = exchanger_->take_charges(share.use);
    charge +=
        std::transform_reduce(charges.begin(), charges.end(), share.sensitivities.begin(), 0.0);
  }
  return charge;
}

}  // namespace sbx::run
