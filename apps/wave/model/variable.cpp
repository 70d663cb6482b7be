#include "model/variable.hpp"

#include <fmt/ranges.h>
#include <netcdf.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <set>
#include <sstream>

#include "model/coordinates.hpp"
#include "model/signs.hpp"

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
    if (variable.fill == default_fill(variable.type)) gaps_.push_back(*variable.fill);
    for (const auto& [name, marks] : variable.numbers) {
      if (matches(name, kMarks)) gaps_.insert(gaps_.end(), marks.begin(), marks.end());
    }
    for (const auto& [name, mark] : variable.texts) {
      if (double gap = 0; matches(name, kMarks) && std::istringstream(mark) >> gap)
        gaps_.push_back(gap);
    }
    for (double& gap : gaps_) gap = as_stored(gap);
  }

  [[nodiscard]] std::vector<double> read(const Box& box) const {
    auto values = variable_.read(box);
    for (double& value : values) {
      value = as_stored(value);
      const bool gap = value < least_ || value > most_ || std::ranges::count(gaps_, value) > 0;
      value = gap && model_.check_gaps ? NAN : value * scale_ + offset_;
    }
    return values;
  }

 private:
  /// As many as `otherwise` has.
  [[nodiscard]] std::vector<double> numbers(const std::string& name,
                                            const std::vector<double>& otherwise) const {
    const auto found = variable_.numbers.find(name);
    if (found == variable_.numbers.end() && !variable_.texts.contains(name)) return otherwise;
    if (found == variable_.numbers.end() || found->second.size() != otherwise.size()) {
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
  std::set<std::string> passed;
  for (const Variable& each : contents.variables) {
    std::istringstream list(each.text("coordinates") + ' ' + each.text("bounds"));
    for (std::string name; list >> name;) passed.insert(std::filesystem::path(name).filename());
  }
  std::vector<const Variable*> found;
  for (const Variable& each : contents.variables) {
    const bool is_vector = rank == 2 && each.shape.size() == 2 && std::ranges::min(each.shape) == 1;
    if (each.shape.size() == rank && !is_vector && !passed.contains(each.name()) &&
        !axis_named(each.name()) && passed.insert(each.id + '/').second) {
      found.push_back(&each);
    }
  }
  return found;
}

/// Whether all of the text is such a phrase, with at most a unit after it.
bool is_phrase(const std::string& text, const std::string& phrase) {
  return matches(
      words_of(text),
      fmt::format(" ?({})( model)?( in)?( (k?m|cm|ft)( ?p|( per)? ?)s(ec)?)? ?", phrase));
}

/// A plain "velocity" counts only if nothing about the array says more, as "shear" or "c44" would.
bool is_sound_speed(const Variable& array, const Contents& contents) {
  const std::string speed = "[vc]|vel|velocit(y|ies)|(wave ?)?speeds?";
  const auto sound = fmt::format(
      R"([vc] ?p|(p|sound|acoustic|compressional)( wave)? ?({})|speed of sound( in \w+( \w+)?)?)",
      speed);
  const auto either = sound + '|' + speed;
  bool is_explicit = is_phrase(array.name(), sound);
  for (const char* key : {"standard_name", "long_name"}) {
    const auto text = array.text(key);
    is_explicit = is_explicit || is_phrase(text, sound);
    if (!text.empty() && !is_phrase(text, either)) return false;
  }
  const auto is_plain = [&](const std::string& text) {
    return is_phrase(text, "|model|" + either);
  };
  const auto says_more = [&](const Variable& each) {
    return (&each == &array || each.shape.empty()) &&
           std::ranges::any_of(each.texts, [&](const auto& attribute) {
             const auto& [name, text] = attribute;
             return !matches(
                        name,
                        "units?|coordinates|positive|Conventions|_.*|MATLAB_.*|history|institution|"
                        "license|(creator|publisher|contributor|author|date)(_.*)?") &&
                    !is_plain(text);
           });
  };
  return is_explicit ||
         (is_phrase(array.name(), speed) && !matches(array.name(), R"(.*\d.*)") &&
          std::ranges::none_of(contents.variables, says_more) &&
          std::ranges::all_of(std::filesystem::path(array.path).parent_path(), is_plain));
}

/// A writer's own fill value is often the speed of water, and HDF5 does not say which was meant.
void refuse_fill(const FileModel& model, const Box& box, const std::vector<double>& stored,
                 double fill) {
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    if (stored[at] != fill) return;
    doubt(model,
          fmt::format("node [{}] has the fill value {:g}, and may never have been written",
                      fmt::join(node, ", "), fill),
          kGaps);
  });
}

/// The speeds, with the marks of missing values that lie beside them or on their groups.
Variable with_marks(const Contents& contents, Variable speeds) {
  auto& marks = speeds.numbers["missing_value"];
  for (const Variable& each : contents.variables) {
    if (!each.is_near || each.size() != 1) continue;
    if (each.read && matches(each.name(), kMarks)) marks.push_back(each.read({{}, {1, 1, 1}})[0]);
    for (const auto& [name, numbers] : each.numbers) {
      if (!each.read && matches(name, kMarks))
        marks.insert(marks.end(), numbers.begin(), numbers.end());
    }
  }
  return speeds;
}

/// A mask marks some nodes as unlike the rest, by a convention of its own.
void refuse_masks(const FileModel& model, const Contents& contents, const Variable& speeds,
                  const std::function<std::vector<double>(const Variable&)>& read) {
  for (const Variable& each : contents.variables) {
    const auto words = words_of(each.name());
    if (!each.is_near || each.id == speeds.id || each.shape.size() > speeds.shape.size() ||
        each.size() == 0 || !each.read ||
        (!(speeds.lists("ancillary_variables", each) && each.texts.contains("flag_meanings")) &&
         !matches(words, "((" + words_of(speeds.name()) +
                             "|data|is) )?(mask|masked|valid|invalid|missing|no ?data)( mask)?"))) {
      continue;
    }
    const auto values = each.shape == speeds.shape ? read(each) : each.read({{}, each.extent()});
    const double corner = each.read({{}, {1, 1, 1}})[0];
    if (std::ranges::count(values, corner) == std::ssize(values)) continue;
    doubt(model, each.path + " may mark some speeds as missing", kGaps);
  }
}

}  // namespace

const Variable& choose_speeds(const FileModel& model, const Contents& contents) {
  const auto rooted = [](const std::string& path) { return std::filesystem::path("/") / path; };
  for (const Variable& each : contents.variables) {
    if (rooted(each.path) == rooted(model.dataset)) return each;
  }
  auto found = data_of_rank(contents, 3);
  if (found.empty()) found = data_of_rank(contents, 2);
  if (found.empty()) {
    throw bad_input(
        "{} has no 3D or 2D dataset; a model has no time axis, and a link needs its file",
        model.path.string());
  }
  if (found.size() == 1 && model.dataset.empty()) {
    if (is_sound_speed(*found.front(), contents)) return *found.front();
    throw bad_input(
        R"({}: nothing says that its only array is the speed of sound; if it is, set model.dataset = "{}")",
        model.path.string(), found.front()->path);
  }
  std::vector<std::string> paths(found.size());
  std::ranges::transform(found, paths.begin(), &Variable::path);
  throw bad_input("{}: set model.dataset to one of its {}D datasets: {}", model.path.string(),
                  found.front()->shape.size(), fmt::join(paths, ", "));
}

Index3 Variable::extent() const {
  Index3 all{1, 1, 1};
  std::copy_n(shape.begin(), std::min(shape.size(), all.size()), all.begin());
  return all;
}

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
                                  const Contents& contents, const Variable& speeds) {
  if (!speeds.read) {
    throw bad_input("{}: {} must hold integers or real numbers", model.path.string(),
                    speeds.name());
  }
  const Orientation orientation = orient(model, problem, box, contents, speeds);
  model.has_order(orientation.axes);
  const double unit = speed_unit(model, speeds);
  const auto of_section = [](const Index3& index) { return Index3{index[1], index[2], index[0]}; };
  const auto in_grid = [&](const Box& part,
                           const std::function<std::vector<double>(const Box&)>& read) {
    return read_oriented(orientation, problem.grid, part, [&](const Box& stored) {
      const Box flat{of_section(stored.origin), of_section(stored.extent)};
      return read(speeds.shape.size() == 2 ? flat : stored);
    });
  };
  auto values = in_grid(box, [&](const Box& part) {
    return read_unpacked(model, with_marks(contents, speeds), part);
  });
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    if (!std::isnan(values[at]) || std::isnan(in_grid({node, {1, 1, 1}}, speeds.read)[0])) return;
    doubt(model,
          fmt::format(
              "the speed at node [{}] is nan, missing, a fill value or outside the valid range",
              fmt::join(node, ", ")),
          kGaps);
  });
  if (model.check_gaps && !values.empty()) {
    refuse_masks(model, contents, speeds,
                 [&](const Variable& mask) { return in_grid(box, mask.read); });
  }
  // Packed bytes use all of their values.
  if (model.check_gaps && speeds.fill && speeds.type.bytes > 1 && std::isfinite(*speeds.fill) &&
      *speeds.fill != default_fill(speeds.type) && !values.empty()) {
    refuse_fill(model, box, in_grid(box, speeds.read), *speeds.fill);
  }
  for (double& value : values) value *= unit;
  return values;
}

}  // namespace wave
