#include "preload/settings.hpp"

#include <fmt/format.h>

#include <locale>
#include <sstream>

#include "base/environment.hpp"
#include "sbx/error.hpp"

namespace sbx::preload {
namespace {

struct Variable {
  const char* name;
  std::string value;

  [[noreturn]] void refuse(std::string_view expected) const {
    throw Error(Exit::bad_input, fmt::format("{} is '{}', but must be {}", name, value, expected));
  }

  [[nodiscard]] std::istringstream stream() const {
    std::istringstream text(value);
    text.imbue(std::locale::classic());
    return text;
  }

  [[nodiscard]] double number_below(double limit) const {
    if (value.empty()) return 0;
    double number = 0;
    auto text = stream();
    if (!(text >> number) || !text.eof() || number < 0 || number >= limit) {
      refuse(fmt::format("a number from 0 to below {}", limit));
    }
    return number;
  }
};

Compress compress_of(const Variable& variable) {
  if (variable.value.empty() || variable.value == "auto") return Compress::automatic;
  if (variable.value == "always") return Compress::always;
  if (variable.value == "off") return Compress::off;
  variable.refuse("auto, always or off");
}

int real_bytes_of(const Variable& variable) {
  if (variable.value.empty()) return 0;
  if (variable.value == "float32") return sizeof(float);
  if (variable.value == "float64") return sizeof(double);
  variable.refuse("float32 or float64");
}

std::vector<std::array<std::int64_t, 2>> planes_of(const Variable& variable) {
  std::vector<std::array<std::int64_t, 2>> planes;
  auto text = variable.stream();
  for (bool more = !variable.value.empty(); more;) {
    int rows = 0;
    int reals = 0;
    char times = 0;
    char comma = ',';
    const bool complete = static_cast<bool>(text >> rows >> times >> reals);
    more = static_cast<bool>(text >> comma);
    if (!complete || times != 'x' || comma != ',' || rows < 1 || reals < 1) {
      variable.refuse("a list such as 16x130,8x256");
    }
    planes.push_back({rows, reals});
  }
  return planes;
}

}  // namespace

Settings settings_from_environment() {
  Settings settings;
  const auto read = [&](const char* name) {
    Variable variable{name, base::environment_text(name)};
    settings.text += variable.value + '\n';
    return variable;
  };
  settings.compress = compress_of(read("SBX_COMPRESS"));
  settings.relative_error = read("SBX_RELATIVE_ERROR").number_below(1);
  settings.absolute_error = read("SBX_ABSOLUTE_ERROR").number_below(1e300);
  settings.bytes_hold = real_bytes_of(read("SBX_BYTES"));
  settings.planes = planes_of(read("SBX_PLANES"));
  if (const auto memory = read("SBX_MEMORY_MB"); !memory.value.empty()) {
    settings.memory_bytes = static_cast<std::int64_t>(1e6 * memory.number_below(1e9));
  }
  return settings;
}

}  // namespace sbx::preload
