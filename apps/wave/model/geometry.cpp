#include "model/geometry.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <regex>
#include <string>

namespace wave {
namespace {

/// A file may have thousands of variables to ask about.
const std::regex& compiled(const std::string& pattern) {
  thread_local std::map<std::string, std::regex> all;
  return all.try_emplace(pattern, pattern, std::regex::icase).first->second;
}

}  // namespace

bool matches(std::string_view text, const std::string& pattern) {
  constexpr std::size_t kLongest = 256;  // std::regex recurses for each character.
  return text.size() <= kLongest && std::regex_match(text.begin(), text.end(), compiled(pattern));
}

std::string words_of(const std::string& text) {
  constexpr int kLongestWord = 64;  // A search recurses for each character that it matches.
  std::string words;
  int length = 0;
  bool follows_lower = false;
  for (const char each : text) {
    const bool is_lower = each >= 'a' && each <= 'z';
    const bool is_upper = each >= 'A' && each <= 'Z';
    if (!is_lower && (!is_upper || follows_lower)) {
      if (!words.ends_with(' ')) words += ' ';
      length = 0;
    }
    if ((is_lower || is_upper) && ++length <= kLongestWord) words += each;
    follows_lower = is_lower;
  }
  return words;
}

bool has_word(const std::string& words, const std::string& pattern) {
  return std::regex_search(words, compiled("(^| )(" + pattern + ")( |$)"));
}

bool is_length(double stated, double length_m, std::optional<double> unit_m, double slack) {
  const auto is_in = [&](double metres) {
    return std::abs(stated - length_m / metres) <= slack + 1e-3 * stated;
  };
  return unit_m ? is_in(*unit_m) : is_in(1) || is_in(1000) || is_in(0.3048);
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

Box stored_box(const Orientation& orientation, const Index3& grid, const Box& box) {
  Box turned;
  for (std::size_t i = 0; i < 3; ++i) {
    const int axis = orientation.axes[i];
    turned.extent[i] = box.extent[axis];
    turned.origin[i] = orientation.backwards[i] ? grid[axis] - box.origin[axis] - box.extent[axis]
                                                : box.origin[axis];
  }
  return turned;
}

std::vector<double> read_oriented(const Orientation& orientation, const Index3& grid,
                                  const Box& box,
                                  const std::function<std::vector<double>(const Box&)>& read) {
  if (sbx::volume(box.extent) == 0) return {};
  const auto part = stored_box(orientation, grid, box);
  const auto stored = read(part);
  std::vector<double> values(stored.size());
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    values[at] = stored[offset_in(part, stored_box(orientation, grid, {node, {1, 1, 1}}).origin)];
  });
  return values;
}

void doubt(const FileModel& model, std::string_view reason, unsigned open) {
  std::vector<std::string> keys;
  if ((open & kOrder) != 0 && !model.axes) {
    keys.emplace_back(R"(model.axes to the file's order, slowest first, such as "zyx")");
  }
  for (int axis = 0; axis < 3; ++axis) {
    if ((open & end_of(axis)) == 0 || model.backwards[axis]) continue;
    keys.push_back(fmt::format(R"(model.{}_starts_at = "{}" or "{}")", kAxisNames[axis],
                               kEnds[axis][0], kEnds[axis][1]));
  }
  if ((open & kSpacing) != 0 && model.check_spacing)
    keys.emplace_back(R"(model.spacing = "ignored")");
  if ((open & kGaps) != 0 && model.check_gaps) keys.emplace_back(R"(model.gaps = "ignored")");
  if ((open & kUnits) != 0 && !model.unit_m_per_s) {
    keys.emplace_back(R"(model.units to those of the values, such as "km/s")");
  }
  if (keys.empty()) return;
  throw bad_input("{}: {}; correct that, or set {}", model.path.string(), reason,
                  fmt::join(keys, ", and "));
}

void refuse_spacing(const FileModel& model, const Problem& problem, int axis,
                    std::string_view says) {
  doubt(model,
        fmt::format("{}, but spacing_m is {:g} along {}", says, problem.spacing_m[axis],
                    kAxisNames[axis]),
        kSpacing);
}

}  // namespace wave
