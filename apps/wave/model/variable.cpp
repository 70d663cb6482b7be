#include "model/variable.hpp"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <cmath>
#include <optional>
#include <regex>

#include "model/geometry.hpp"

namespace wave {
namespace {

std::string text(const Variable& variable, const std::string& attribute) {
  const auto found = variable.texts.find(attribute);
  return found == variable.texts.end() ? "" : found->second;
}

bool matches(const std::string& name, const char* pattern) {
  constexpr std::size_t kLongest = 256;  // std::regex recurses for each character.
  return name.size() <= kLongest && std::regex_match(name, std::regex(pattern, std::regex::icase));
}

/// Turns stored values into those that they stand for. A gap must not become a likely speed.
class Packing {
 public:
  Packing(const FileModel& model, const Variable& variable) : model_(model), variable_(variable) {
    const bool wraps = variable.type.kind == 'i' && matches(text(variable, "_Unsigned"), "true");
    wrap_ = wraps ? std::ldexp(1, 8 * variable.type.bytes) : 0;
    scale_ = numbers("scale_factor", {1})[0];
    offset_ = numbers("add_offset", {0})[0];
    const auto range = numbers("valid_range", {-HUGE_VAL, HUGE_VAL});
    least_ = as_stored(numbers("valid_min", {range[0]})[0]);
    most_ = as_stored(numbers("valid_max", {range[1]})[0]);
    gaps_ = numbers("missing_value", {});
    gaps_.push_back(
        numbers("_FillValue", {variable.has_default_fill ? default_fill(variable.type) : NAN})[0]);
    for (double& gap : gaps_) gap = as_stored(gap);
  }

  [[nodiscard]] std::vector<double> read(const Box& box) const {
    auto values = variable_.read(box);
    for (double& value : values) {
      value = as_stored(value);
      const bool gap = value < least_ || value > most_ || std::ranges::count(gaps_, value) > 0;
      value = gap ? NAN : value * scale_ + offset_;
    }
    return values;
  }

 private:
  /// As many as `otherwise` has, or any number if it is empty.
  [[nodiscard]] std::vector<double> numbers(const std::string& name,
                                            const std::vector<double>& otherwise) const {
    const auto found = variable_.numbers.find(name);
    if (found == variable_.numbers.end() && !variable_.texts.contains(name)) return otherwise;
    if (found == variable_.numbers.end() ||
        (!otherwise.empty() && found->second.size() != otherwise.size())) {
      throw bad_input("{}: the attribute {} must be {}", model_.path.string(), name,
                      otherwise.size() == 2 ? "two numbers" : "one number");
    }
    return found->second;
  }

  /// An attribute may be a double where the data is float, or signed where the data is not.
  [[nodiscard]] double as_stored(double value) const {
    if (variable_.type.kind == 'f' && variable_.type.bytes == 4) return static_cast<float>(value);
    return value < 0 && std::isfinite(value) ? value + wrap_ : value;
  }

  const FileModel& model_;
  const Variable& variable_;
  double wrap_ = 0;
  double scale_ = 1;
  double offset_ = 0;
  double least_ = 0;
  double most_ = 0;
  std::vector<double> gaps_;
};

constexpr const char* kUpwards = "elev(ation)?|height|alt(itude)?|radius";

/// The grid's axis that a dimension names, by its attributes or else by its name.
std::optional<int> axis_of(const FileModel& model, const Variable& dimension) {
  const std::array<std::string, 4> patterns{
      "n?x|lon(gitude)?|east(ing)?|i(n_?)?line|projection_x_coordinate",
      "n?y|lat(itude)?|north(ing)?|(x|cross_?)line|projection_y_coordinate",
      fmt::format("n?z|depth|{}", kUpwards), "t|time|twt"};
  for (const auto& name :
       {text(dimension, "axis"), text(dimension, "standard_name"), dimension.name}) {
    for (int axis = 0; axis < 4; ++axis) {
      // A unit or a word such as "dim" may stand beside the name.
      if (!matches(name, fmt::format("(dim_)?({})(_[a-z]+)?", patterns[axis]).c_str())) continue;
      if (axis < 3) return axis;
      throw bad_input("{}: its axis {} is time, but a model must be in depth", model.path.string(),
                      dimension.name);
    }
  }
  return dimension.texts.contains("positive") ? std::optional(2) : std::nullopt;
}

/// Axes with no known name take the remaining places, if there is just one way that they could.
AxisOrder order_of(const FileModel& model, const std::vector<Variable>& dimensions) {
  if (model.axes) return *model.axes;
  std::vector<AxisOrder> possible;
  auto order = kGridOrder;
  do {
    const auto fits = [&](int i) {
      return axis_of(model, dimensions[i]).value_or(order[i]) == order[i];
    };
    if (fits(0) && fits(1) && fits(2)) possible.push_back(order);
  } while (std::ranges::next_permutation(order).found);
  if (possible.size() == 1 || (!possible.empty() && std::ranges::is_sorted(possible.front()))) {
    return possible.front();
  }
  throw bad_input(
      R"({}: its axes are "{}", "{}" and "{}"; give their order as in model.axes = "zyx")",
      model.path.string(), dimensions[0].name, dimensions[1].name, dimensions[2].name);
}

/// The lengths in metres that one unit of a coordinate may have.
std::vector<double> unit_lengths(const Variable& dimension, double spacing_m) {
  const auto units = text(dimension, "units");
  if (const auto metres = metres_in(units)) return {*metres};
  if (!units.empty() && units != "1") return {};
  return {1, 1000, 0.3048, spacing_m};  // The last is for coordinates that count nodes.
}

/// Holds the coordinates to the run's spacing, and says whether they run against the grid's axis.
bool runs_backwards(const FileModel& model, const Problem& problem, int axis,
                    const Variable& dimension) {
  const auto n = problem.grid[axis];
  const auto positive = text(dimension, "positive");
  const bool upwards =
      axis == 2 && (positive.empty() ? matches(dimension.name, kUpwards) : matches(positive, "up"));
  if (!dimension.read || n == 1) return upwards;
  const auto at = Packing(model, dimension).read({{}, {n, 1, 1}});
  const double step = (at.back() - at.front()) / (n - 1);
  // Coordinates far from 0 in float32 are coarse.
  const double slack =
      0.01 * std::abs(step) + 2e-7 * std::max(std::abs(at.front()), std::abs(at.back()));
  for (std::int64_t i = 0; i < n; ++i) {
    if (std::abs(at[i] - at.front() - i * step) <= slack) continue;
    refuse_spacing(model, problem, axis, fmt::format("{} is not evenly spaced", dimension.name));
  }
  const auto fits = [&](double metres) {
    return std::abs(std::abs(step) - problem.spacing_m[axis] / metres) <=
           slack / (n - 1) + 1e-3 * std::abs(step);
  };
  const bool line_numbers = matches(dimension.name, ".*line.*") && text(dimension, "units").empty();
  if (!line_numbers &&
      std::ranges::none_of(unit_lengths(dimension, problem.spacing_m[axis]), fits)) {
    refuse_spacing(
        model, problem, axis,
        fmt::format("{} has steps of {:g} {}", dimension.name, std::abs(step),
                    text(dimension, "units").empty() ? "units" : text(dimension, "units")));
  }
  // A plain z that falls from 0 is an elevation, and one that falls to 0 a depth from the bottom.
  const bool negative = axis == 2 && positive.empty() && std::max(at.front(), at.back()) <= 0;
  return (step < 0) != (upwards || negative);
}

double speed_unit(const FileModel& model, const Variable& speeds) {
  const auto units = text(speeds, speeds.texts.contains("units") ? "units" : "unit");
  if (model.unit_m_per_s || units.empty()) return 1;
  if (const auto unit = m_per_s_in(units)) return *unit;
  throw bad_input(
      R"({}: {} has the units "{:.40}", which is no known speed; if it is one, set model.units)",
      model.path.string(), speeds.name, units);
}

}  // namespace

std::string choose_volume(const FileModel& model, const std::vector<std::string>& volumes) {
  if (volumes.empty()) throw bad_input("{} has no 3D dataset", model.path.string());
  if (volumes.size() == 1 && model.dataset.empty()) return volumes.front();
  throw bad_input("{}: set model.dataset to one of its 3D datasets: {}", model.path.string(),
                  fmt::join(volumes, ", "));
}

double default_fill(const SampleType& type) {
  if (type.kind == 'f') return NC_FILL_DOUBLE;
  const bool is_signed = type.kind == 'i';
  switch (type.bytes) {
    case 2:
      return is_signed ? NC_FILL_SHORT : NC_FILL_USHORT;
    case 4:
      return is_signed ? double{NC_FILL_INT} : double{NC_FILL_UINT};
    case 8:
      return is_signed ? static_cast<double>(NC_FILL_INT64) : static_cast<double>(NC_FILL_UINT64);
    default:
      return NAN;
  }
}

std::vector<double> read_variable(const FileModel& model, const Problem& problem, const Box& box,
                                  const Variable& speeds, const std::vector<Variable>& dimensions) {
  Orientation orientation;
  if (dimensions.size() == 3) orientation.axes = order_of(model, dimensions);
  check_shape(model, speeds.shape, orientation.axes, problem.grid);
  for (std::size_t i = 0; i < 3; ++i) {
    orientation.backwards[i] = runs_backwards(model, problem, orientation.axes[i], dimensions[i]);
  }
  const double unit = speed_unit(model, speeds);
  const Packing packing(model, speeds);
  auto values = read_oriented(orientation, problem.grid, box,
                              [&](const Box& stored) { return packing.read(stored); });
  for (double& value : values) value *= unit;
  return values;
}

}  // namespace wave
