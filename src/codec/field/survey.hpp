// The pass that bounds a piece's norm from below, and finds values that are not finite.
#pragma once

#include "codec/field/source.hpp"

namespace sbx::codec::field {

struct SurveySums {
  double squares = 0;  ///< Of the last channel.
  double weighted_squares = 0;
  /// The squared differences between neighbours of the first channel, along each axis.
  std::array<double, 3> slopes{};
};

Survey survey_source(const Source& source);

}  // namespace sbx::codec::field
