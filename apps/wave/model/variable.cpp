#include "model/variable.hpp"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <sstream>

#include "model/coordinates.hpp"

namespace wave {
namespace {

/// Turns stored values into those that they stand for. A gap must not become a likely speed.
class Packing {
 public:
  Packing(const FileModel& model, const Variable& variable) : model_(model), variable_(variable) {
    const bool wraps = variable.type.kind == 'i' && matches(variable.text("_Unsigned"), "true");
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

double speed_unit(const FileModel& model, const Variable& speeds) {
  const auto units = speeds.text(speeds.texts.contains("units") ? "units" : "unit");
  if (model.unit_m_per_s || units.empty()) return 1;
  if (const auto unit = m_per_s_in(units)) return *unit;
  throw bad_input(
      R"({}: {} has the units "{:.40}", which is no known speed; if it is one, set model.units)",
      model.path.string(), speeds.name(), units);
}

/// The arrays of `rank` dimensions that are not there to describe another.
std::vector<const Variable*> data_of_rank(const Contents& contents, std::size_t rank) {
  std::vector<const Variable*> found;
  for (const Variable& each : contents.variables) {
    const auto lists_it = [&](const Variable& other) {
      return other.lists("coordinates", each) || other.lists("bounds", each);
    };
    if (each.shape.size() == rank && std::ranges::none_of(contents.variables, lists_it)) {
      found.push_back(&each);
    }
  }
  return found;
}

const Variable& choose_speeds(const FileModel& model, const Contents& contents) {
  const auto rooted = [](const std::string& path) { return std::filesystem::path("/") / path; };
  for (const Variable& each : contents.variables) {
    if (rooted(each.path) == rooted(model.dataset)) return each;
  }
  auto found = data_of_rank(contents, 3);
  if (found.empty()) found = data_of_rank(contents, 2);
  if (found.empty()) throw bad_input("{} has no 3D or 2D dataset", model.path.string());
  if (found.size() == 1 && model.dataset.empty()) return *found.front();
  std::vector<std::string> paths(found.size());
  std::ranges::transform(found, paths.begin(), &Variable::path);
  throw bad_input("{}: set model.dataset to one of its {}D datasets: {}", model.path.string(),
                  found.front()->shape.size(), fmt::join(paths, ", "));
}

}  // namespace

std::string Variable::text(const std::string& attribute) const {
  const auto found = texts.find(attribute);
  if (found == texts.end()) return {};
  std::string text = found->second;
  text.erase(0, text.find_first_not_of(' '));
  return text.erase(text.find_last_not_of(' ') + 1);
}

bool Variable::lists(const std::string& attribute, const Variable& other) const {
  std::istringstream list(text(attribute));
  return std::any_of(
      std::istream_iterator<std::string>(list), {},
      [&](const std::filesystem::path& entry) { return entry.filename() == other.name(); });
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

std::vector<double> read_unpacked(const FileModel& model, const Variable& variable,
                                  const Box& box) {
  return Packing(model, variable).read(box);
}

std::vector<double> read_contents(const FileModel& model, const Problem& problem, const Box& box,
                                  const Contents& contents) {
  const Variable& speeds = choose_speeds(model, contents);
  if (!speeds.read) {
    throw bad_input("{}: {} must hold integers or real numbers", model.path.string(),
                    speeds.name());
  }
  const Orientation orientation = orient(model, problem, contents, speeds);
  const double unit = speed_unit(model, speeds);
  const auto of_section = [](const Index3& index) { return Index3{index[1], index[2], index[0]}; };
  auto values = read_oriented(orientation, problem.grid, box, [&](const Box& stored) {
    const Box flat{of_section(stored.origin), of_section(stored.extent)};
    return read_unpacked(model, speeds, speeds.shape.size() == 2 ? flat : stored);
  });
  for (double& value : values) value *= unit;
  return values;
}

}  // namespace wave
