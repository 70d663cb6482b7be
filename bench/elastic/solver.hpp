// Elastic waves in a closed box: three velocities and six stresses, by leapfrog, in float32.
#pragma once

#include <cstdint>
#include <sbx/sbx.hpp>
#include <vector>

#include "calculus.hpp"

namespace elastic {

inline constexpr double kSpacingM = 20;

class Solver {
 public:
  /// Rough rock that waves fill, with 3 points to the shortest. `water` floods the top eighth.
  /// Neither depends on the ranks' boxes.
  Solver(std::int64_t side, const sbx::Box& box, bool water, Calculus& calculus);

  /// The state, and the medium as its inputs.
  void protect(sbx::Run& run);
  void step();
  /// This rank's share. The scheme conserves the sum.
  double energy();

  /// The velocities, and then the stresses.
  std::vector<std::span<float>> fields();

 private:
  std::int64_t side_;
  sbx::Box box_;
  Calculus* calculus_;
  Vector velocity_;
  Tensor stress_;
  Values half_density_;
  Values lambda_;
  Values mu_;
  Values compliance_;  ///< The most energy that a unit of any stress holds.
};

}  // namespace elastic
