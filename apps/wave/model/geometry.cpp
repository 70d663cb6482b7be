#include "model/geometry.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <regex>
#include <string>

namespace wave {

std::optional<double> metres_in(std::string_view unit) {
  const std::array<std::pair<const char*, double>, 4> units{{{"m|met(er|re)s?", 1},
                                                             {"km|kilomet(er|re)s?", 1000},
                                                             {"cm|centimet(er|re)s?", 0.01},
                                                             {"ft|feet|foot", 0.3048}}};
  for (const auto& [names, metres] : units) {
    if (std::regex_match(unit.begin(), unit.end(), std::regex(names, std::regex::icase))) {
      return metres;
    }
  }
  return {};
}

std::optional<double> m_per_s_in(std::string_view unit) {
  constexpr std::size_t kLongest = 40;  // std::regex recurses for each character.
  const std::regex per_second(
      R"( *([a-z]+)( */ *| per )s(ec|econd)? *| *([a-z]+)[ .*]s(\^|\*\*)?-1 *)", std::regex::icase);
  std::match_results<std::string_view::const_iterator> match;
  if (unit.size() > kLongest || !std::regex_match(unit.begin(), unit.end(), match, per_second)) {
    return {};
  }
  return metres_in(match.str(1) + match.str(4));
}

void check_shape(const FileModel& model, const std::vector<std::int64_t>& shape,
                 const AxisOrder& axes, const Index3& grid) {
  const Index3 wanted{grid[axes[0]], grid[axes[1]], grid[axes[2]]};
  if (std::ranges::equal(shape, wanted)) return;
  const bool turned = model.format != FileFormat::segy && std::ranges::is_permutation(shape, grid);
  throw bad_input(
      "{} has the shape [{}], but grid is [{}], and its axes were taken as {}, {}, {}{}",
      model.path.string(), fmt::join(shape, ", "), fmt::join(grid, ", "), kAxisNames[axes[0]],
      kAxisNames[axes[1]], kAxisNames[axes[2]],
      turned ? R"(; give their order as in model.axes = "zyx")" : "");
}

std::vector<double> read_oriented(const Orientation& orientation, const Index3& grid,
                                  const Box& box,
                                  const std::function<std::vector<double>(const Box&)>& read) {
  if (sbx::volume(box.extent) == 0) return {};
  const auto in_array = [&](const Box& part) {
    Box turned;
    for (std::size_t i = 0; i < 3; ++i) {
      const int axis = orientation.axes[i];
      turned.extent[i] = part.extent[axis];
      turned.origin[i] = orientation.backwards[i]
                             ? grid[axis] - part.origin[axis] - part.extent[axis]
                             : part.origin[axis];
    }
    return turned;
  };
  const auto stored_box = in_array(box);
  const auto stored = read(stored_box);
  std::vector<double> values(stored.size());
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    values[at] = stored[offset_in(stored_box, in_array({node, {1, 1, 1}}).origin)];
  });
  return values;
}

void refuse_spacing(const FileModel& model, const Problem& problem, int axis,
                    std::string_view says) {
  if (!model.check_spacing) return;
  throw bad_input(
      R"({}: {}, but spacing_m is {:g} along {}; correct one of them, or set model.spacing = "ignored")",
      model.path.string(), says, problem.spacing_m[axis], kAxisNames[axis]);
}

}  // namespace wave
