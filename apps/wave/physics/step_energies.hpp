// The energy that comes free with a lossy step has `u` times that step's noise in it. With a short
// time step, that is far more than the state's own error. It shows as scatter between steps, once
// their net input is taken out.
#pragma once

#include <array>
#include <cstdint>
#include <tuple>
#include <vector>

#include "input/settings.hpp"
#include "physics/leapfrog.hpp"
#include "team.hpp"

namespace wave {

class StepEnergies {
 public:
  /// So many steps in a row are compared.
  static constexpr std::int64_t kSteps = 6;

  StepEnergies(const Team& team, const Settings& settings) : team_(team), settings_(settings) {}

  /// Call it for test steps too. The last with that count is the real one.
  void note(std::int64_t steps_done, const Balance& balance) {
    latest_.at(steps_done % kSteps) = {steps_done, balance};
  }
  /// Whether the energy after that step needs an exact Laplacian. Collective.
  bool is_noisy(std::int64_t steps_done);

  /// This rank's count, energy and net input for each of the last steps that has an energy. A
  /// checkpoint keeps them, since an exact Laplacian takes as long as twenty lossy steps.
  using Shares = std::vector<std::tuple<std::int64_t, double, double>>;
  [[nodiscard]] Shares shares() const;
  void add(const Shares& shares);

 private:
  struct Step {
    std::int64_t steps_done = -1;
    Balance balance{};
  };

  const Team& team_;
  const Settings& settings_;
  std::array<Step, kSteps> latest_{};
  double peak_ = 0;  ///< Of the rows of this start and pass.
  std::int64_t last_row_ = 0;
};

}  // namespace wave
