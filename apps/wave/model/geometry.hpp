// What a file says of its axes and units, and how that is held against the run file.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/model.hpp"

namespace wave {

/// Whether the whole of `text` fits a regular expression, in either case.
bool matches(std::string_view text, const std::string& pattern);

/// "zElev_m" and "z (elev., m)" both have the words z, Elev and m.
std::string words_of(const std::string& text);
bool has_word(const std::string& words, const std::string& pattern);

/// Whether `stated` is `length_m`, to 0.1% and `slack`. With no unit it may be in m, km or feet.
bool is_length(double stated, double length_m, std::optional<double> unit_m = {}, double slack = 0);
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

/// The box of the array that holds `box` of the grid.
Box stored_box(const Orientation& orientation, const Index3& grid, const Box& box);

/// The values in `box` of the grid. `read` gives those in a box of the array, dense in C order.
std::vector<double> read_oriented(const Orientation& orientation, const Index3& grid,
                                  const Box& box,
                                  const std::function<std::vector<double>(const Box&)>& read);

/// The near and the far end of each of the grid's axes, as the run file names them.
constexpr std::array<std::array<std::string_view, 2>, 3> kEnds{
    {{"west", "east"}, {"south", "north"}, {"top", "bottom"}}};

// What a file can leave open, as bits. One key of the run file settles each.
constexpr unsigned end_of(int axis) { return 1U << axis; }
constexpr unsigned kOrder = 8;
constexpr unsigned kSpacing = 16;
constexpr unsigned kGaps = 32;
constexpr unsigned kUnits = 64;

/// Refuses the file for `reason`, and names the keys that it needs, unless the run file has settled
/// all that is `open`.
void doubt(const FileModel& model, std::string_view reason, unsigned open);

/// Refuses the file, since what it `says` does not fit the spacing along `axis`, unless the run
/// file has chosen to ignore that.
void refuse_spacing(const FileModel& model, const Problem& problem, int axis,
                    std::string_view says);

}  // namespace wave
