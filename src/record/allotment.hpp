// Turns an allowance of error energy into a noise for each use of a plan, and the noise that they
// added back into error energy.
#pragma once

#include <span>
#include <vector>

#include "exchange/exchanger.hpp"
#include "record/findings.hpp"

namespace sbx::run {

/// Over the groups, each by the values that may get noise in it.
double mean_sensitivity(const UseCost& cost, const exchange::Census& census);

class Allotment {
 public:
  enum class Shaped : bool { no, yes };

  /// `unit` is the caller's energy for a unit of that in `costs`.
  Allotment(exchange::Exchanger& exchanger, std::span<const UseCost> costs, double unit = 1);

  [[nodiscard]] std::size_t uses() const { return shares_.size(); }
  /// Of any group's shaping. It is 1 with none.
  [[nodiscard]] double least_harm() const { return least_harm_; }

  /// From the next step on, the exchanges of each add at most the square of `error`.
  void allow(double error, Shaped shaped = Shaped::yes);
  /// The same with test noise, which is sure to be added, and is not charged. It is white, and
  /// if `shaped` as loud as shaped noise is.
  void inject(double error, Shaped shaped = Shaped::no);
  /// Test noise for the part of a shaped error that is sent `lag` steps after it, from 0 to 2.
  void inject_tap(double error, int lag);
  /// The error energy that this rank's exchanges have added since the last call.
  double take_charge();

 private:
  struct Share {
    exchange::Use use;
    std::vector<double> sensitivities;
    std::vector<codec::Noise> unit_noise;
  };

  exchange::Exchanger* exchanger_;
  std::vector<Share> shares_;
  double least_harm_ = 1;
};

}  // namespace sbx::run
