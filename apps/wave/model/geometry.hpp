// What a file says of its axes and units, and how that is held against the run file.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "model/model.hpp"

namespace wave {

/// Whether the whole of `text` fits a regular expression, in either case.
bool matches(std::string_view text, const std::string& pattern);

/// The metres in a unit of length, such as "km" or "feet".
std::optional<double> metres_in(std::string_view unit);
/// The m/s in a unit of speed, such as "km/s" or "m s-1".
std::optional<double> m_per_s_in(std::string_view unit);

/// How an array lies on the grid. Both lists are in the order of the array's own axes. A 2D
/// array counts as having a first axis of one node.
struct Orientation {
  AxisOrder axes = kGridOrder;
  std::array<bool, 3> backwards{};
};

/// The order of an array of `rank` axes, by the run file alone. Refuses a section on a 3D grid.
AxisOrder stated_order(const FileModel& model, std::size_t rank, const Index3& grid);

/// Refuses an array whose `shape` is not the grid's.
void check_shape(const FileModel& model, const std::vector<std::int64_t>& shape,
                 const AxisOrder& axes, const Index3& grid);

/// The values in `box` of the grid. `read` gives those in a box of the array, dense in C order.
std::vector<double> read_oriented(const Orientation& orientation, const Index3& grid,
                                  const Box& box,
                                  const std::function<std::vector<double>(const Box&)>& read);

/// Refuses the file, since what it `says` does not fit the spacing along `axis`, unless the run
/// file has chosen to ignore that.
void refuse_spacing(const FileModel& model, const Problem& problem, int axis,
                    std::string_view says);

}  // namespace wave
