#include "model/vertical.hpp"

#include <algorithm>

#include "model/geometry.hpp"

namespace wave {
namespace {

constexpr auto kHeights = "z?elev(ation)?s?|heights?|hgt|alt(itude)?s?|radi(us|i)";
constexpr auto kDepths = "z?depths?|tvd(ss)?";
constexpr auto kUpward = "z?up(wards?)?|above|m?am?sl|agl|bottom (to )?top";
constexpr auto kDownward = "z?down(wards?)?|below|m?bsl";

/// Where a coordinate rises, by all that was heard of it.
struct Sense {
  bool up = false;
  bool down = false;

  [[nodiscard]] bool is_heard() const { return up || down; }
  void hear(const std::string& words, const char* of_up, const char* of_down) {
    up = up || has_word(words, of_up);
    down = down || has_word(words, of_down);
  }
};

/// Only for a run file that has not settled it, so this always throws.
bool leave_open(const FileModel& model, const std::string& reason) {
  doubt(
      model,
      reason +
          R"(, which leaves it open whether that is a depth or an elevation (the attribute positive = "up" or "down" would say))",
      end_of(2));
  return false;
}

/// Its name first.
std::vector<std::string> descriptions_of(const Variable& coordinate) {
  std::vector<std::string> all{words_of(coordinate.name())};
  for (const char* key :
       {"label", "standard_name", "long_name", "NAME", "description", "direction"}) {
    all.push_back(words_of(coordinate.text(key)));
  }
  return all;
}

/// What the quantity is. Lesser words count only without these, as in "depth above the Moho".
Sense by_quantity(const Variable& coordinate) {
  Sense sense;
  for (const auto& words : descriptions_of(coordinate)) sense.hear(words, kHeights, kDepths);
  return sense;
}

Sense by_lesser_words(const Variable& coordinate) {
  Sense sense;
  for (const auto& words : descriptions_of(coordinate)) sense.hear(words, kUpward, kDownward);
  return sense;
}

/// Whether its name has such a word, or a description begins with one. Later in a description it
/// may be the datum's or a cell's, as in "distance below ground elevation".
bool is_called(const Variable& coordinate, const std::string& pattern) {
  constexpr auto kBefore =
      "z|vertical|coord(inate)?s?|axis|model|level|grid|nodes?|distance|position|k?m|met(er|re)s|"
      "geo(potential|metric)|ellipsoid(al)?|orthometric|true|absolute|the|is|in";
  constexpr std::size_t kHead = 120;
  const auto all = descriptions_of(coordinate);
  return has_word(all.front(), pattern) || std::ranges::any_of(all, [&](const std::string& words) {
           return matches(words.substr(0, kHead),
                          fmt::format(" ?(({}) )*({})( .*)?", kBefore, pattern));
         });
}

Sense by_statement(const FileModel& model, const Variable& coordinate, const Variable& speeds,
                   const Variable& file) {
  for (const auto& stated : {coordinate.text("positive"), coordinate.text("_CoordinateZisPositive"),
                             speeds.text("positive"), file.text("geospatial_vertical_positive")}) {
    if (stated.empty()) continue;
    const Sense sense{matches(stated, "up(wards?)?"), matches(stated, "down(wards?)?")};
    if (sense.is_heard()) return sense;
    leave_open(model, fmt::format(R"({} is positive "{:.40}")", coordinate.name(), stated));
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

bool starts_at_bottom(const FileModel& model, const Variable& coordinate,
                      const std::vector<double>& values, const Variable& speeds,
                      const Variable& file) {
  const Sense stated = by_statement(model, coordinate, speeds, file);
  Sense named = by_quantity(coordinate);
  if (!named.is_heard() && !stated.is_heard()) named = by_lesser_words(coordinate);
  const Sense sense = stated.is_heard() ? stated : named;
  const std::string name = coordinate.name();
  if (sense.up && sense.down) return leave_open(model, name + " is described in both ways");
  if (values.empty()) {
    return sense.up && leave_open(model, "its vertical axis points upward, but has no coordinates");
  }
  const auto [least, most] = std::minmax(values.front(), values.back());
  const bool falls = values.back() < values.front();
  // The earth lies mostly at positive depths, and at negative elevations.
  const bool looks_up = least + most < 0;
  const Sense lesser = by_lesser_words(coordinate);
  if (stated.is_heard()) {
    const bool is_gainsaid = stated.up ? named.down && !named.up : named.up && !named.down;
    if (!is_gainsaid || stated.up == looks_up) return falls != stated.up;
  } else if (named.up) {
    const bool is_height = is_called(coordinate, fmt::format("{}|{}", kHeights, kUpward));
    if (looks_up || (is_height && !lesser.down)) return !falls;
  } else if (named.down && most <= 0) {
    return !falls;
  } else if (named.down && !looks_up && (!lesser.up || is_called(coordinate, kDepths))) {
    return falls;
  }
  return leave_open(model,
                    fmt::format("{} runs from {:g} to {:g}{}", name, values.front(), values.back(),
                                stated.is_heard() ? " and is positive against its name" : ""));
}

}  // namespace wave
