// Names and attributes that speak of geometry by no convention. None is acted on.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "model/geometry.hpp"
#include "model/variable.hpp"

namespace wave {

constexpr int kTime = 3;

/// The grid's axis, or time, that a name such as "lon" or "depth_km" stands for.
std::optional<int> axis_named(const std::string& name);

/// The metres in a coordinate's unit, by its attribute, its name or the file's attributes. A unit
/// that is no length gives NaN.
std::optional<double> unit_of(const Variable& coordinate, const Variable& file);

/// What the coordinates have left open.
struct Openings {
  bool order = false;
  std::array<bool, 3> axes{};  ///< The grid's axes that have none.
  bool z_is_plain = false;     ///< It was taken for a depth only because nothing said otherwise.
};

/// Refuses a note that may not agree with the plain reading of what is `open`.
void refuse_signs(const FileModel& model, const Problem& problem, const Contents& contents,
                  const Variable& speeds, const AxisOrder& order, const Openings& open);

}  // namespace wave
