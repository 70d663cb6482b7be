#include "model/vertical.hpp"

#include <algorithm>
#include <regex>

#include "model/geometry.hpp"

namespace wave {
namespace {

/// Where a coordinate rises, by all that was heard of it.
struct Sense {
  bool up = false;
  bool down = false;

  [[nodiscard]] bool is_heard() const { return up || down; }
  void hear(const std::string& words, const char* of_up, const char* of_down) {
    const auto has = [&](const char* pattern) {
      return matches(words, fmt::format("(.* )?({})( .*)?", pattern));
    };
    up = up || has(of_up);
    down = down || has(of_down);
  }
};

/// "zElev_m" and "z (elev., m)" both have the words z, elev and m.
std::string words_of(const std::string& text) {
  static const std::regex kHump("([a-z])([A-Z])");
  static const std::regex kBetween("[^A-Za-z]+");
  constexpr std::size_t kLongest = 120;
  return std::regex_replace(std::regex_replace(text.substr(0, kLongest), kHump, "$1 $2"), kBetween,
                            " ");
}

/// Its name first.
std::vector<std::string> descriptions_of(const Variable& coordinate) {
  std::vector<std::string> all{words_of(coordinate.name())};
  for (const Dimension& dimension : coordinate.dimensions) all.push_back(words_of(dimension.label));
  for (const char* key : {"standard_name", "long_name", "NAME", "description", "direction"}) {
    all.push_back(words_of(coordinate.text(key)));
  }
  return all;
}

/// What the quantity is. Lesser words count only without these, as in "depth above the Moho".
Sense by_quantity(const Variable& coordinate) {
  Sense sense;
  for (const auto& words : descriptions_of(coordinate)) {
    sense.hear(words, "z?elev(ation)?s?|heights?|hgt|alt(itude)?s?|radi(us|i)",
               "z?depths?|tvd(ss)?");
  }
  return sense;
}

Sense by_lesser_words(const Variable& coordinate) {
  Sense sense;
  for (const auto& words : descriptions_of(coordinate)) {
    sense.hear(words, "z?up(wards?)?|above|m?am?sl|agl", "z?down(wards?)?|below|m?bsl");
  }
  return sense;
}

Sense by_statement(const FileModel& model, const Variable& coordinate, const Variable& speeds,
                   const Variable& file) {
  for (const auto& stated : {coordinate.text("positive"), coordinate.text("_CoordinateZisPositive"),
                             speeds.text("positive"), file.text("geospatial_vertical_positive")}) {
    if (stated.empty()) continue;
    const Sense sense{matches(stated, "up(wards?)?"), matches(stated, "down(wards?)?")};
    if (sense.is_heard()) return sense;
    throw open_vertical(model,
                        fmt::format(R"({} is positive "{:.40}")", coordinate.name(), stated));
  }
  Sense sense;
  for (const auto& words : descriptions_of(coordinate)) {
    sense.hear(words, R"((positive|increas\w+) (is )?(up\w*|above)|negative (is )?(down\w*|below))",
               R"((positive|increas\w+) (is )?(down\w*|below)|negative (is )?(up\w*|above))");
  }
  return sense;
}

}  // namespace

bool is_marked_vertical(const Variable& coordinate) {
  return coordinate.texts.contains("positive") || by_quantity(coordinate).is_heard();
}

sbx::Error open_vertical(const FileModel& model, const std::string& reason) {
  return bad_input(
      R"({}: {}, which leaves it open whether that is a depth or an elevation. Give its values the attribute positive = "up" or "down", or set model.z_starts_at = "top" or "bottom")",
      model.path.string(), reason);
}

bool starts_at_bottom(const FileModel& model, const Variable& coordinate,
                      const std::vector<double>& values, const Variable& speeds,
                      const Variable& file) {
  const Sense stated = by_statement(model, coordinate, speeds, file);
  Sense named = by_quantity(coordinate);
  if (!named.is_heard() && !stated.is_heard()) named = by_lesser_words(coordinate);
  const Sense sense = stated.is_heard() ? stated : named;
  const std::string name = coordinate.name();
  if (sense.up && sense.down) throw open_vertical(model, name + " is described in both ways");
  if (values.empty()) {
    if (!sense.up) return false;
    throw bad_input(
        R"({}: its vertical axis points upward, but has no coordinates to say which end comes first; set model.z_starts_at = "top" or "bottom")",
        model.path.string());
  }
  const auto [least, most] = std::minmax(values.front(), values.back());
  const bool falls = values.back() < values.front();
  // The earth lies mostly at positive depths, and at negative elevations.
  const bool looks_up = least + most < 0;
  if (stated.is_heard()) {
    const bool is_gainsaid = stated.up ? named.down && !named.up : named.up && !named.down;
    if (!is_gainsaid || stated.up == looks_up) return falls != stated.up;
  } else if (named.up || most <= 0) {
    return !falls;
  } else if (named.down ? !looks_up : least >= 0) {
    return falls;
  }
  throw open_vertical(
      model, fmt::format("{} runs from {:g} to {:g}{}", name, values.front(), values.back(),
                         stated.is_heard() ? " and is positive against its name" : ""));
}

}  // namespace wave
