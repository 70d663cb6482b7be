// The fields whose rounding rests on what test steps have shown. See verify/rounding.hpp.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "codec/field/pin_set.hpp"

namespace sbx::checkpoint {

struct MeasuredArray {
  enum class Kind : std::uint8_t {
    automatic,
    with_zero_weights,
    beside_zero_weights,  ///< It is rounded by its weights even with no `cost`.
  };
  Kind kind = Kind::automatic;
  /// The error energy, in the items' own unit, of noise with a variance of 1 in all its free
  /// values. With weights, only whether it is over 0 counts. At 0, it is saved as if it were not
  /// measured.
  double cost = 0;
  double share = 1;        ///< Of a save's error, against other items.
  bool has_energy = true;  ///< Or else an error shows only in later steps.
  /// This rank's values that no error may enter. Until they are known, `cost` does not count.
  std::optional<codec::Pins> pins{};
  /// Among those, the ones that are equal in each field of a group. They may all get the same
  /// error.
  struct Ties {
    std::string leader;  ///< The group's first field.
    int fields = 0;
    codec::Pins places;
  };
  std::optional<Ties> ties{};

  [[nodiscard]] bool is_rounded() const { return cost > 0 && pins; }
  [[nodiscard]] bool stays_lossless() const {
    return !is_rounded() && kind != Kind::beside_zero_weights;
  }
};

using MeasuredArrays = std::map<std::string, MeasuredArray>;

}  // namespace sbx::checkpoint
