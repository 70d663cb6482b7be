#include "model/geometry.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <regex>
#include <string>

namespace wave {

bool matches(std::string_view text, const std::string& pattern) {
  constexpr std::size_t kLongest = 256;  // std::regex recurses for each character.
  // A file may have thousands of variables to ask about.
  thread_local std::map<std::string, std::regex> compiled;
  const std::regex& regex = compiled.try_emplace(pattern, pattern, std::regex::icase).first->second;
  return text.size() <= kLongest && std::regex_match(text.begin(), text.end(), regex);
}

std::optional<double> metres_in(std::string_view unit) {
  const std::array<std::pair<const char*, double>, 4> units{{{"m|met(er|re)s?", 1},
                                                             {"km|kilomet(er|re)s?", 1000},
                                                             {"cm|centimet(er|re)s?", 0.01},
                                                             {"ft|feet|foot", 0.3048}}};
  for (const auto& [names, metres] : units) {
    if (matches(unit, names)) return metres;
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

AxisOrder stated_order(const FileModel& model, std::size_t rank, const Index3& grid) {
  auto order = model.axes.value_or(kGridOrder);
  if (rank != 2) return order;
  for (const int flat : {model.axes ? order[0] : 1, 1, 0, 2}) {
    if (grid[flat] != 1) continue;
    const auto place = std::ranges::find(order, flat);
    std::rotate(order.begin(), place, place + 1);
    return order;
  }
  throw bad_input(
      "{} holds a 2D array, but grid is [{}]; to extrude it along y, set model_grid = [{}, 1, {}]",
      model.path.string(), fmt::join(grid, ", "), grid[0], grid[2]);
}

void check_shape(const FileModel& model, const std::vector<std::int64_t>& shape,
                 const AxisOrder& axes, const Index3& grid) {
  const bool is_section = shape.size() == 2;
  std::vector<std::int64_t> wanted;
  std::string names;
  for (const int axis : std::span(axes).subspan(is_section ? 1 : 0)) {
    wanted.push_back(grid[axis]);
    names += kAxisNames[axis];
  }
  if (shape == wanted) return;
  const bool turned =
      model.format != FileFormat::segy && std::ranges::is_permutation(shape, wanted);
  throw bad_input(
      "{} has the shape [{}], but grid is [{}], and its axes were taken as {}{}",
      model.path.string(), fmt::join(shape, ", "), fmt::join(grid, ", "), fmt::join(names, ", "),
      turned
          ? fmt::format(R"(; give their order as in model.axes = "{}")", is_section ? "zx" : "zyx")
          : "");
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
