#include "model/signs.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <map>
#include <regex>
#include <set>
#include <sstream>
#include <utility>

namespace wave {
namespace {

/// An attribute, or a small dataset.
struct Sign {
  std::string name;
  std::vector<double> numbers;
  std::string text{};
  std::optional<double> unit_m{};  ///< If the file says what its lengths are in.
  bool is_applied = false;         ///< An array's packing, or a coordinate's name.
  bool is_excerpt = false;         ///< From another sign's text.
  bool is_dataset = false;

  [[nodiscard]] std::string value() const {
    return text.empty() ? fmt::format("{}", fmt::join(numbers, ", ")) : text;
  }
  [[nodiscard]] bool is_called(const char* pattern) const {
    return has_word(words_of(name), pattern);
  }
  [[nodiscard]] bool may_be_about(int axis) const {
    const std::array letters{"[dno]?x|x(min|max|lim)|lon|longitude",
                             "[dno]?y|y(min|max|lim)|lat|latitude",
                             "[dno]?z|z(min|max|lim)|depth|elevation|vertical"};
    return is_called(letters[axis]) ||
           std::ranges::none_of(letters, [&](auto each) { return is_called(each); });
  }
};

/// A text may itself hold numbers, or keys and values as JSON does.
void add_text(const std::string& name, const std::string& text, std::vector<Sign>& signs) {
  // std::regex recurses for each character that it matches.
  static const std::regex kPair(
      R"(\b(\w{1,80})["']? {0,80}[:=] {0,80}([\[(][^\])]{0,1000}|[^,;}\n]{0,1000}))");
  static const std::regex kMarks(R"([,()\[\]"'])");
  const auto add = [&](const std::string& key, const std::string& value) {
    Sign& sign = signs.emplace_back(Sign{key, {}, std::regex_replace(value, kMarks, " ")});
    std::istringstream list(sign.text);
    for (double number = 0; list >> number;) sign.numbers.push_back(number);
  };
  add(name, text);
  for (std::sregex_iterator pair(text.begin(), text.end(), kPair), end; pair != end; ++pair) {
    add(pair->str(1), pair->str(2));
    signs.back().is_excerpt = true;
  }
}

/// A length has its unit at the end of its name, as in `dx_ft`, or in a sign such as `dx_units`.
void add_units(std::vector<Sign>& signs) {
  std::map<std::string, double, AnyCase> stated;
  std::optional<double> of_lengths;
  for (const Sign& sign : signs) {
    const auto unit = metres_in(sign.text);
    if (!unit || !sign.is_called("units?|uom")) continue;
    stated.emplace(sign.name.substr(0, sign.name.rfind('_')), *unit);
    if (sign.is_called("length|distance|spacing|spatial|grid|coord(inate)?s?|xyz"))
      of_lengths = unit;
  }
  for (Sign& sign : signs) {
    const auto words = words_of(sign.name + ' ');
    const auto last = words.substr(0, words.size() - 1);
    if (!sign.unit_m) sign.unit_m = metres_in(last.substr(last.rfind(' ') + 1));
    if (!sign.unit_m) sign.unit_m = stated.contains(sign.name) ? stated[sign.name] : of_lengths;
  }
}

std::vector<Sign> signs_in(const FileModel& model, const Contents& contents,
                           const Variable& speeds) {
  std::vector<Sign> signs;
  for (const Variable& each : contents.variables) {
    const bool is_small = each.shape.size() <= 2 && each.size() > 0 &&
                          each.size() <= std::max<std::int64_t>(16, std::ranges::max(speeds.shape));
    if (!each.is_near || (!is_small && each.id != speeds.id)) continue;
    if (each.id != speeds.id && each.read && !axis_named(each.name())) {
      const auto values = read_unpacked(model, each, {{}, each.extent()});
      if (each.text("MATLAB_class") == "char") {
        add_text(each.name(), {values.begin(), values.end()}, signs);
      } else {
        signs.push_back({each.name(), values, {}, metres_in(each.text("units"))});
        signs.back().is_dataset = true;
      }
    }
    if (each.id != speeds.id && each.read && axis_named(each.name()) != 2) continue;
    const auto first = std::ssize(signs);
    for (const auto& [name, numbers] : each.numbers) signs.push_back({name, numbers});
    for (const auto& [name, text] : each.texts) add_text(name, each.text(name), signs);
    for (Sign& sign : std::span(signs).subspan(first))
      sign.is_applied = each.read && (sign.name == "scale_factor" || sign.name == "add_offset" ||
                                      (each.id != speeds.id && sign.name == "long_name"));
  }
  // The survey and the run that made the file have steps, places and orders of their own.
  std::erase_if(signs, [](const Sign& sign) {
    return sign.is_called(
               "rec|receivers?|src|sources?|shots?|stations?|wells?|snap(shot)?s?|save|output|"
               "checkpoint|contour|byte") &&
           !sign.is_called("units?");
  });
  add_units(signs);
  return signs;
}

/// The axes that a text lists in a row, as "zyx" or "(depth, lat, lon)" do, or nothing.
std::string axes_listed(const std::string& text, std::size_t rank) {
  std::string axes;
  std::istringstream words(words_of(text));
  for (std::string word; axes.size() < rank && words >> word;) {
    if (const auto axis = axis_named(word); axis && *axis != kTime) {
      axes += kAxisNames[*axis];
    } else if (matches(word, "[xyz]{2,3}")) {
      for (const char letter : word) axes += static_cast<char>(std::tolower(letter));
    } else {
      axes.clear();
    }
  }
  return std::set(axes.begin(), axes.end()).size() == rank ? axes : "";
}

bool gainsays_order(const Sign& sign, const Variable& speeds, const AxisOrder& order) {
  const auto rank = speeds.shape.size();
  std::string taken;
  for (const int axis : std::span(order).last(rank)) taken += kAxisNames[axis];
  if (const auto listed = axes_listed(sign.text, rank); !listed.empty()) return listed != taken;
  // A single number is an order of accuracy, unless it is a flag.
  if (sign.numbers.size() == 1 && !sign.is_called("transposed?|fortran")) return false;
  // Otherwise the shape bears the order out, unless two sides are equal.
  return std::set(speeds.shape.begin(), speeds.shape.end()).size() < rank &&
         sign.is_called("matlab|axes|order|ordering|layout|transposed?|fortran") &&
         !matches(sign.text, "c|row.major|false") && sign.numbers != std::vector{0.0};
}

bool is_a_step(const Sign& sign, std::size_t rank) {
  return !sign.numbers.empty() && !sign.is_called("time|t|dt") &&
         ((sign.numbers.size() == 1 && matches(sign.name, "d[123]|h|steps?_m")) ||
          (sign.numbers.size() == rank && matches(sign.name, "d|h|steps?(_m)?")) ||
          sign.is_called(
              "d[xyzh]|dxyz|spacings?|deltas?|resolution|res|(cell|voxel|pixel|element|bin) ?"
              "sizes?|[xyz] ?(step|inc)|(step|inc) [xyz]|(grid|depth) "
              "step|interval|thickness(es)?"));
}

/// A list of steps may be in the array's order or in the grid's.
bool gainsays_step(const Sign& sign, const Problem& problem, std::span<const int> order, int axis) {
  if (!is_a_step(sign, order.size())) return false;
  const auto is_step = [&](double step) {
    return is_length(step, problem.spacing_m[axis], sign.unit_m);
  };
  const auto fits = [&](std::size_t i) {
    return i < sign.numbers.size() && is_step(sign.numbers[i]);
  };
  if (sign.numbers.size() > 3) return !std::ranges::all_of(sign.numbers, is_step);
  if (sign.numbers.size() > 1)
    return !fits(std::ranges::find(order, axis) - order.begin()) && !fits(axis);
  // Which axis is the first is the writer's own affair.
  const auto is_it = [&](double step_m) { return is_length(sign.numbers[0], step_m, sign.unit_m); };
  return matches(sign.name, "d[123]") ? std::ranges::none_of(problem.spacing_m, is_it) : !fits(0);
}

constexpr auto kFarEnd =
    "extents?|bounds|bbox|[xyz] ?(range|lim|max|end|stop|length)|depth (range|max)|max "
    "([xyz]|depth)";
constexpr auto kNearEnd = "origin|o[xyz]|[xyz] ?(min|start)|depth min|min ([xyz]|depth)";

bool is_a_place(const Sign& sign) {
  return sign.is_called(kFarEnd) || sign.is_called(kNearEnd) ||
         matches(sign.name, "[xyz]_?0|o[123]");
}

/// Some two of the places that the file names must be the model's length apart.
bool gainsays_length(const std::vector<Sign>& signs, const Problem& problem, int axis) {
  std::vector places{0.0};
  std::optional<double> unit_m;
  for (const Sign& each : signs) {
    if (!is_a_place(each) || !each.may_be_about(axis)) continue;
    if (each.is_called(kFarEnd)) unit_m = each.unit_m;
    places.insert(places.end(), each.numbers.begin(), each.numbers.end());
  }
  for (const auto cells : {problem.grid[axis] - 1, problem.grid[axis]}) {
    for (auto from = places.begin(); from != places.end(); ++from) {
      const auto spans = [&](double to) {
        return is_length(to - *from, cells * problem.spacing_m[axis], unit_m);
      };
      if (std::any_of(from, places.end(), spans) || std::any_of(places.begin(), from, spans))
        return false;
    }
  }
  return true;
}

constexpr auto kDirection =
    "bottom (first|up)|positive|direction|[z]?dir|orientation|up|upwards?|z "
    "(axis|convention|order)|vertical axis";

bool says_up(const Sign& sign) {
  const auto words = words_of(sign.text);
  if (sign.is_called(kDirection)) {
    return sign.numbers != std::vector{0.0} &&
           !has_word(words, "down|downwards?|depth|false|top to bottom");
  }
  return has_word(words,
                  "upwards?|(z|positive)( is| points)? up|bottom (up|first|to top)|(from|at) the "
                  "bottom") ||
         (has_word(words, "deepest") && has_word(words, R"(first|start\w*|begin\w*|from|index)")) ||
         (has_word(words, "elevation|altitude|height") &&
          has_word(words, "z|axis|vertical|index")) ||
         matches(words, " ?(up|bottom|elevation|altitude|height) ?");
}

bool gainsays_end(const Sign& sign, int axis) {
  const auto words = words_of(sign.text);
  const bool is_zero =
      !sign.numbers.empty() && std::ranges::count(sign.numbers, 0) == std::ssize(sign.numbers);
  if (sign.is_called("transform|geotransform|affine|flip|flipped|reversed?|inverted")) {
    return !is_zero && !matches(sign.text, "false|no|none");
  }
  if (sign.is_called("range|[xyz]?lim") && is_a_place(sign) && sign.numbers.size() == 2 &&
      sign.numbers[0] > sign.numbers[1]) {
    return true;
  }
  if (axis == 1) return has_word(words, "north (up|first|to south)|(top|upper) left");
  if (axis == 0) return has_word(words, "east (first|to west)");
  if (!is_a_place(sign) || sign.numbers.empty()) return says_up(sign);
  return (sign.numbers.size() == 3 ? sign.numbers[2] : std::ranges::min(sign.numbers)) < 0;
}

/// Beside real speeds, a plain "offset" or "gain" is more likely the survey's.
bool gainsays_packing(const Sign& sign, const Variable& speeds) {
  const bool is_own = speeds.numbers.contains(sign.name);
  if (sign.numbers.empty() || (sign.numbers.size() > 1 && !is_own) || sign.is_applied) return false;
  const auto is = [&](const char* clear, const char* plain) {
    const auto named = [&](const char* words) {
      return matches(sign.name, fmt::format("((v|vp|vel|velocity|data|value)[_ ]?)?({})", words));
    };
    return named(clear) || ((is_own || speeds.type.kind != 'f') && named(plain));
  };
  if (is("scal(e|ing)[_ ]?factor", "scal(e|ing)|gain|slope|multiplier")) {
    return sign.numbers[0] != 1 && (is_own || !speeds.numbers.contains("scale_factor"));
  }
  return is("add[_ ]?offset", "offset|intercept|bias") && sign.numbers[0] != 0 &&
         (is_own || !speeds.numbers.contains("add_offset"));
}

/// Where lengths are in feet, speeds with no unit of their own may be too. A sign with no name is
/// the speeds' name. "fps" and "kms" have other meanings, so they count only where speeds are
/// meant.
bool gainsays_unit(const Sign& sign, const Variable& speeds) {
  if (!speeds.text("units").empty() || !speeds.text("unit").empty()) return false;
  const auto says = [&](const char* words) { return has_word(words_of(sign.text), words); };
  const bool is_a_unit = matches(sign.name, "units?|uom|(measurement|units?)[_ ]?system") ||
                         (sign.is_called("units?|uom") &&
                          sign.is_called("v|vp|vel|velocit(y|ies)|speeds?|data|values?"));
  const bool describes_speeds = speeds.texts.contains(sign.name);
  return m_per_s_in(sign.text).value_or(1) != 1 ||
         says("(km|cm|ft|feet|(kilo|centi)met(er|re)s?) (per )?s(ec|econd)?|ftps|kmps") ||
         (is_a_unit && says("ft|feet|foot|imperial")) ||
         ((is_a_unit || sign.name.empty()) && says("fps|kms")) || (describes_speeds && says("fps"));
}

/// Whether a text has a length, such as "every 10 m", that is none of the run's spacings.
bool has_other_length(const std::string& text, const Problem& problem) {
  static const std::regex kLength(
      R"((\d{1,9}(\.\d{1,9})?)[ -]?([a-zA-Z]{1,10})\b(?! ?/| per | s-1))");
  return std::any_of(std::sregex_iterator(text.begin(), text.end(), kLength), {},
                     [&](const auto& match) {
                       const auto unit_m = metres_in(match.str(3));
                       return unit_m && std::ranges::none_of(problem.spacing_m, [&](double step_m) {
                                return is_length(std::stod(match.str(1)), step_m, unit_m);
                              });
                     });
}

/// Prose does so by a number or by an axis. A whole list of the axes is understood.
bool may_describe_geometry(const std::string& text, std::size_t rank) {
  // Not the digits of a name, as in "Marmousi2" and "3D".
  static const std::regex kNumber(R"(\b(?![123]-?[dD]\b)\d)");
  std::istringstream words(words_of(text));
  const auto axes =
      std::count_if(std::istream_iterator<std::string>(words), {},
                    [](const std::string& word) { return axis_named(word).has_value(); });
  return std::regex_search(text, kNumber) || axes > std::ssize(axes_listed(text, rank));
}

/// Whether the rules above have held it against the run, or it can say nothing against that.
bool is_understood(const Sign& sign, const Problem& problem, const Variable& speeds) {
  // Those of CF, ACDD and the libraries that write such files, and two that say when and which.
  constexpr auto kConventional =
      "_.*|MATLAB_.*|CLASS|NAME|FLAVOR|DIMENSION_LABELS|Conventions|title|summary|history|comments?"
      "|"
      "description|institution|references?|license|keywords|id|project|acknowledge?ment|"
      "(creator|publisher|contributor|author|date)(_.*)?|(long|standard)_name|axis|coordinates|"
      "ancillary_variables|(valid|actual)_(min|max|range)|(.*_)?version";
  // The most that bounds have. Longer datasets are coordinates, or data.
  constexpr std::size_t kMostNumbers = 6;
  const auto rank = speeds.shape.size();
  if (sign.is_excerpt || sign.is_applied ||
      (sign.numbers.size() > kMostNumbers && (sign.is_dataset || axis_named(sign.name))) ||
      is_a_step(sign, rank) || matches(sign.name, kMarks))
    return true;
  if (matches(sign.name, "title|summary|comments?|description|long_name") &&
      may_describe_geometry(sign.text, rank))
    return false;
  if (matches(sign.name, kConventional)) return !has_other_length(sign.text, problem);
  if (sign.numbers.empty()) {
    return sign.text.empty() || sign.is_called(kDirection) ||
           !axes_listed(sign.text, rank).empty() || metres_in(sign.text) || m_per_s_in(sign.text) ||
           matches(sign.name, "units?");
  }
  const auto is_a_side = [&](double n) { return std::ranges::count(speeds.shape, n) > 0; };
  const auto is_the_spacing = [&](double step) {
    return std::ranges::all_of(problem.spacing_m,
                               [&](double step_m) { return is_length(step, step_m, sign.unit_m); });
  };
  return is_a_place(sign) || std::ranges::all_of(sign.numbers, is_the_spacing) ||
         (matches(sign.name, "n[xyz123]|shape") && std::ranges::all_of(sign.numbers, is_a_side));
}

/// What coordinates leave open, any other attribute may state, in words of its own.
void refuse_strange_signs(const FileModel& model, const Problem& problem, const Variable& speeds,
                          const std::vector<Sign>& signs, const Openings& open) {
  const bool is_open = (open.order && !model.axes) || (open.axes[2] && !model.backwards[2]) ||
                       (model.check_spacing && std::ranges::count(open.axes, true) > 0);
  if (!is_open || !model.check_other_attributes) return;
  std::set<std::string> strange;
  for (const Sign& sign : signs) {
    if (!is_understood(sign, problem, speeds))
      strange.insert(fmt::format(R"({:.40} = "{:.40}")", sign.name, sign.value()));
  }
  if (strange.empty()) return;
  throw bad_input(
      "{}: these attributes are not understood, and may state its geometry: {:.1000}. Make sure "
      "that the model is in depth, and that spacing_m, model.axes and model.z_starts_at fit it. "
      R"(Then set model.other_attributes = "ignored")",
      model.path.string(), fmt::format("{}", fmt::join(strange, ", ")));
}

}  // namespace

std::optional<int> axis_named(const std::string& name) {
  const std::array patterns{
      "n?x|xx|xs|lon(g|gitude)?s?|east(ing)?s?|i(n_?)?lines?|projection_x_coordinate|degrees?_e("
      "ast)?",
      "n?y|yy|ys|lat(itude)?s?|north(ing)?s?|(x|cross_?)lines?|projection_y_coordinate|degrees?_n("
      "orth)?",
      "n?z|zz|zs|k|lev(el)?|depths?|elev(ation)?s?|heights?|alt(itude)?s?", "t|time|twt"};
  for (int axis = 0; axis <= kTime; ++axis) {
    // A unit or a word such as "grid" may stand beside the name.
    constexpr auto kWord =
        "dim|grid|coord(inate)?s?|axis|vec(tor)?|val(ue)?s|nodes?|edges|"
        "cent(er|re)s|pos|mesh|utm|cdp|index|k?m|ft|deg|c|g|v|i";
    if (matches(name, fmt::format(R"((({1})_?)?({0})([_ ]?[(\[]?({1})[)\]]?)?)", patterns[axis],
                                  kWord))) {
      return axis;
    }
  }
  return {};
}

std::optional<double> unit_of(const Variable& coordinate, const Variable& file) {
  for (const auto& own : {coordinate.text("units"), coordinate.text("unit")}) {
    if (!own.empty() && own != "1") return metres_in(own).value_or(NAN);
  }
  const auto name = coordinate.name();
  if (const auto unit = metres_in(name.substr(name.rfind('_') + 1))) return unit;
  std::set<double> stated;
  for (const auto& [key, text] : coordinate.texts) {
    constexpr std::size_t kLongestLabel = 200;
    const std::regex label(R"((?:.*[(\[] *([a-z_]+) *[)\]]|(?:.* in )?([a-z]+)) *)",
                           std::regex::icase);
    std::smatch match;
    if (text.size() > kLongestLabel || !std::regex_match(text, match, label)) continue;
    const auto unit = metres_in(match.str(1) + match.str(2));
    if (unit) stated.insert(*unit);
    if (!unit && match[1].matched && key == "long_name" && !matches(name, ".*line.*")) return NAN;
  }
  for (const auto& [key, text] : file.texts) {
    const auto unit = metres_in(file.text(key));
    if (!unit || !has_word(words_of(key), "units?")) continue;
    stated.insert(*unit);
    break;
  }
  if (stated.empty()) return {};
  return stated.size() == 1 ? *stated.begin() : NAN;
}

void refuse_signs(const FileModel& model, const Problem& problem, const Contents& contents,
                  const Variable& speeds, const AxisOrder& order, const Openings& open) {
  const auto signs = signs_in(model, contents, speeds);
  if (gainsays_unit({"", {}, speeds.name()}, speeds))
    doubt(model, fmt::format("{:.80} may name its unit", speeds.name()), kUnits);
  std::array<bool, 3> is_length_checked{};
  std::vector<Sign> unquestioned;
  for (const Sign& sign : signs) {
    unsigned doubts = gainsays_packing(sign, speeds) || gainsays_unit(sign, speeds) ? kUnits : 0;
    if (open.order && gainsays_order(sign, speeds, order)) doubts |= kOrder;
    if (open.z_is_plain && sign.may_be_about(2) && says_up(sign)) doubts |= end_of(2);
    for (int axis = 0; axis < 3; ++axis) {
      if (!open.axes[axis] || !sign.may_be_about(axis)) continue;
      if (gainsays_step(sign, problem, std::span(order).last(speeds.shape.size()), axis)) {
        doubts |= kSpacing | (std::ranges::min(sign.numbers) < 0 ? end_of(axis) : 0);
      }
      if (sign.is_called(kFarEnd) && !sign.numbers.empty() &&
          !std::exchange(is_length_checked[axis], true) && gainsays_length(signs, problem, axis)) {
        doubts |= kSpacing;
      }
      if (gainsays_end(sign, axis)) doubts |= end_of(axis);
    }
    doubt(model,
          fmt::format(R"({} is "{:.80}", which is not applied, and may contradict the run)",
                      sign.name, sign.value()),
          doubts);
    if (doubts == 0) unquestioned.push_back(sign);
  }
  refuse_strange_signs(model, problem, speeds, unquestioned, open);
}

}  // namespace wave
