// Visco-elastic waves: velocities and stresses on a staggered grid, with one relaxation mechanism.
// Nothing here knows of checkpoints or compression.
#pragma once

#include <functional>
#include <span>

#include "medium.hpp"
#include "pml.hpp"

namespace elastic {

// A step has two stages. Result 3 c + a is a derivative along axis a: of stress (c, a) in stage 0,
// and of velocity c in stage 1.
constexpr int input_of(int stage, int result) {
  return stage == 0 ? kVoigt[result / 3][result % 3] : result / 3;
}
constexpr bool is_forward(int stage, int result) {
  return (result / 3 == result % 3) == (stage == 0);
}
using Derive =
    std::function<void(int stage, std::vector<Values>& in, std::vector<Values>& results)>;

class Waves {
 public:
  // `q` is the quality factor, or 0 for no attenuation.
  Waves(const Grid& grid, const Medium& medium, double q, bool has_pml, Index3 hypocentre,
        Derive derive)
      : v(3, Values(grid.size())),
        s(6, Values(grid.size())),
        r(q > 0 ? 6 : 0, Values(grid.size())),
        grid_(grid),
        medium_(medium),
        derive_(std::move(derive)),
        d_(9, Values(grid.size())) {
    const double tau_sigma = 1 / (2 * std::numbers::pi * kPeak_hz);
    const double half_step = kDt_s / tau_sigma / 2;
    r_keep_ = (1 - half_step) / (1 + half_step);
    r_gain_ = q > 0 ? -2 / q * kDt_s / tau_sigma / (1 + half_step) : 0;
    for (int a = 0; has_pml && a < 3; ++a) layers.emplace_back(grid, a);
    for (int m = 0; has_pml && m < 18; ++m) psi.emplace_back(sbx::volume(layers[m % 3].box.extent));
    // The source is smoothed over a few cells, against Gibbs' ringing.
    grid.for_each([&](std::size_t n, Index3 node) {
      double r2 = 0;
      for (int a = 0; a < 3; ++a) r2 += std::pow(node[a] - hypocentre[a], 2);
      if (r2 < 10)
        patch_.emplace_back(n, 1e15 * std::exp(-r2 / 1.5) * kDt_s / std::pow(kSpacing_m, 3));
    });
  }

  // A Ricker wavelet.
  static double wavelet(std::int64_t step) {
    const double x = std::pow(std::numbers::pi * (kPeak_hz * step * kDt_s - 1.3), 2);
    return (1 - 2 * x) * std::exp(-x);
  }

  // With `masks`, it first clears what lies where nothing can hold it. A real state has none.
  void advance(double amplitude, bool masks) {
    for (int c = 0; masks && c < 6; ++c) clear(s[c], c < 3 ? medium_.lambda : medium_.mu[c - 2]);
    derive(0);
    for (int c = 0; c < 3; ++c) {
      for (std::size_t n = 0; n < v[c].size(); ++n)
        v[c][n] = medium_.taper[n] * (v[c][n] + kDt * medium_.buoyancy[c][n] * force(c, n));
      if (masks) clear(v[c], medium_.buoyancy[c]);
    }
    derive(1);
    constexpr double kMoment[6] = {0.2, -0.7, 0.5, 0.3, -0.4, 1.0};
    for (int c = 0; c < 6; ++c) {
      update_stress(c);
      for (const auto& [n, weight] : patch_) s[c][n] -= kMoment[c] * weight * amplitude;
    }
  }

  // This rank's kinetic and strain energy. The memories have none. If `is_exact`, it has the
  // product of two time levels that the leapfrog conserves, which takes the derivatives of a stage.
  double energy(bool is_exact) {
    if (is_exact) derive_(0, s, d_);
    const auto& [lambda, mu, buoyancy, taper] = medium_;
    double sum = 0;
    for (std::size_t n = 0; n < lambda.size(); ++n) {
      const double mean = (double(s[0][n]) + s[1][n] + s[2][n]) / 3;
      const double bulk = lambda[n] + 2.0 / 3 * mu[0][n];
      if (bulk > 0) sum += mean * mean / bulk;
      for (int c = 0; c < 3; ++c) {
        if (buoyancy[c][n] > 0) sum += double(v[c][n]) * v[c][n] / buoyancy[c][n];
        if (buoyancy[c][n] > 0 && is_exact) sum += kDt_s * v[c][n] * force(c, n);
        if (mu[0][n] > 0) sum += std::pow(s[c][n] - mean, 2) / (2 * mu[0][n]);
        if (mu[c + 1][n] > 0) sum += double(s[c + 3][n]) * s[c + 3][n] / mu[c + 1][n];
      }
    }
    return sum * std::pow(kSpacing_m, 3) / 2;
  }

  // The state: velocities, stresses, the relaxation's memory, and the PML's for each derivative.
  std::vector<Values> v, s, r, psi;
  std::vector<Layers> layers;  // psi[m] lies in layers[m % 3].

 private:
  static constexpr auto kDt = Real(kDt_s);

  static void clear(Values& values, const Values& coefficient) {
    for (std::size_t n = 0; n < values.size(); ++n) values[n] *= coefficient[n] > 0 ? 1 : 0;
  }

  Real force(int c, std::size_t n) const {
    return d_[3 * c][n] + d_[3 * c + 1][n] + d_[3 * c + 2][n];
  }

  void derive(int stage) {
    derive_(stage, stage == 0 ? s : v, d_);
    for (int m = 0; !psi.empty() && m < 9; ++m)
      layers[m % 3].stretch(grid_, is_forward(stage, m), psi[9 * stage + m], d_[m]);
  }

  void update_stress(int c) {
    const auto& [lambda, mu, buoyancy, taper] = medium_;
    const auto [a, b] = kAxesOf[c];
    for (std::size_t n = 0; n < lambda.size(); ++n) {
      Real rate = c < 3 ? lambda[n] * (d_[0][n] + d_[4][n] + d_[8][n]) + 2 * mu[0][n] * d_[4 * c][n]
                        : mu[c - 2][n] * (d_[3 * a + b][n] + d_[3 * b + a][n]);
      if (!r.empty()) {
        const Real old = r[c][n];
        r[c][n] = r_keep_ * old + r_gain_ * rate;
        rate += (old + r[c][n]) / 2;
      }
      s[c][n] = taper[n] * (s[c][n] + kDt * rate);
    }
  }

  const Grid& grid_;
  const Medium& medium_;
  Derive derive_;
  std::vector<Values> d_;  // A stage's derivatives.
  Real r_keep_ = 0;
  Real r_gain_ = 0;
  std::vector<std::pair<std::size_t, Real>> patch_;
};

}  // namespace elastic
