#pragma once

#include <sbx/derivatives.hpp>

#include "calculus.hpp"

namespace elastic {

/// The same derivatives from the library's plan: nine along an axis in each half of a step.
class ByAxis : public Calculus {
 public:
  ByAxis(sbx::Run& run, const sbx::Domain& domain, sbx::Method method)
      : divergence_(run, domain, terms(false), method), strain_(run, domain, terms(true), method) {
    results_.fill(Values(sbx::volume(domain.box.extent)));
  }

  void divergence(const Tensor& stress, const Sink& sink) override {
    apply(divergence_, stress, 3, sink);
  }
  void strain(const Vector& velocity, const Sink& sink) override {
    apply(strain_, velocity, results_.size(), sink);
  }

 private:
  /// Each velocity meets one stress along each axis.
  static std::vector<sbx::Term> terms(bool of_strain) {
    using enum sbx::Derivative;
    std::vector<sbx::Term> all;
    const auto add = [&](std::size_t velocity, std::size_t stress, std::size_t axis) {
      const auto [in, out] = of_strain ? std::pair(velocity, stress) : std::pair(stress, velocity);
      all.push_back({static_cast<int>(in), static_cast<int>(out), static_cast<int>(axis),
                     (velocity == axis) == of_strain ? backward : forward});
    };
    for (std::size_t part = 0; part < kAxes.size(); ++part) {
      const auto [i, j] = kAxes[part];
      add(i, part, j);
      if (i != j) add(j, part, i);
    }
    return all;
  }

  void apply(sbx::Derivatives<float>& plan, std::span<const Values> fields, std::size_t results,
             const Sink& sink) {
    plan.apply(std::vector<std::span<const float>>(fields.begin(), fields.end()),
               std::vector<std::span<float>>(results_.begin(), results_.begin() + results));
    for (std::size_t part = 0; part < results; ++part) sink(part, results_[part]);
  }

  sbx::Derivatives<float> divergence_;
  sbx::Derivatives<float> strain_;
  Tensor results_;
};

}  // namespace elastic
