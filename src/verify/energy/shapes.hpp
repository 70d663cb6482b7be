// Tells a flipped bit from a solver's own jump by what a step has changed. It holds a copy of the
// state, so a run uses it only in steps that it takes again. Not collective.
#pragma once

#include <cstdint>
#include <map>
#include <variant>
#include <vector>

#include "record/state.hpp"

namespace sbx::run {

/// Of this rank's change in a step, beside that in the step before.
enum class Shape : std::uint8_t {
  plain,
  broad,  ///< Several values of an array have changed far more.
  lone    ///< One has, and far more than any other.
};

class StepShapes {
 public:
  /// After consecutive steps.
  void note(std::int64_t steps_done, State& state);
  /// Frees the copy.
  void pause() { arrays_.clear(); }
  /// The more telling of that step's and the one's before, since a report may lag.
  [[nodiscard]] Shape around(std::int64_t step) const;

 private:
  struct Copy {
    std::variant<std::vector<float>, std::vector<double>> values;
    double largest_change = -1;  ///< Negative if it is not known.
  };

  std::vector<Copy> arrays_;
  std::map<std::int64_t, Shape> shapes_;
};

}  // namespace sbx::run
