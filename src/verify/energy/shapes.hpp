// Tells a flipped bit from a solver's own jump by what a step has changed. Not collective.
#pragma once

#include <cstdint>
#include <map>
#include <variant>
#include <vector>

#include "record/state.hpp"
#include "verify/energy/lone_value.hpp"

namespace sbx::run {

/// Of this rank's change in a step, beside that in the step before.
enum class Shape : std::uint8_t {
  plain,
  broad,  ///< Several values of an array have changed far more.
  lone    ///< One has, and far more than any other.
};

class StepShapes {
 public:
  /// After consecutive steps. With no copy of the state, it goes by the values and not by their
  /// changes, and so sees only one that has become the largest by far.
  void note(std::int64_t steps_done, State& state, bool keeps_copy);
  /// Frees the copy.
  void pause() { arrays_.clear(); }
  /// The most telling of these steps', both included.
  [[nodiscard]] Shape among(std::int64_t first_step, std::int64_t last_step) const;
  /// The one of these steps that is most like a flip. Only those with a copy before them have any.
  [[nodiscard]] LoneValue lone_value(std::int64_t first_step, std::int64_t last_step) const;

 private:
  struct Copy {
    std::variant<std::vector<float>, std::vector<double>> values;
    double largest_change = -1;  ///< Negative if it is not known.
  };

  std::vector<Copy> arrays_;
  std::map<std::int64_t, Shape> shapes_;  ///< Those of late that were not plain.
  std::vector<LoneValue> lone_values_;    ///< Likewise.
  bool has_copies_ = false;
};

}  // namespace sbx::run
