#include "pulse/carried_variables.hpp"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/disk_work.hpp"
#include "pulse/handover.hpp"
#include "pulse/page.hpp"

namespace sbx::pulse {
namespace {

struct AtLoad {
  Variables given;
  Variables carried;
};

/// Never destroyed, since a static object may open a Run.
AtLoad& at_load() {
  static AtLoad& found = *new AtLoad;
  return found;
}

/// The launcher's own variables are in every rank's copies, and no script need pass them on.
bool is_setting(std::string_view name) {
  constexpr std::array kOwn{kFolderVariable,     kSocketVariable,      kRollVariable,
                            kWordPeriodVariable, kClaimVariable,       kJobVariable,
                            kStartVariable,      kStallTimeoutVariable};
  const auto begins = [&](std::string_view other) { return name.starts_with(other); };
  return begins("SBX_") && std::ranges::none_of(kHostVariables, begins) &&
         std::ranges::count(kOwn, name) == 0;
}

/// It runs before any other of libsbx's initializers can read a variable.
[[gnu::constructor(101)]] void restore_dropped_variables() {
  std::map<std::string, std::string> environment;
  for (char** entry = environ; entry != nullptr && *entry != nullptr; ++entry) {
    if (const char* equals = std::strchr(*entry, '='))
      environment.emplace(std::string_view(*entry, equals), equals + 1);
  }
  for (const auto& [name, value] : dropped_variables(environment)) {
    setenv(name.c_str(), value.c_str(), 0);
    at_load().carried.push_back({name, value});
  }
  for (const auto& [name, value] : environment) {
    if (is_setting(name)) at_load().given.push_back({name, value});
  }
}

}  // namespace

bool has_carried_variables() { return !at_load().carried.empty(); }

const Variables& given_variables() { return at_load().given; }

void take_given_variables(const Variables& given) {
  for (const auto& [name, value] : std::exchange(at_load().carried, {})) {
    // The program may have set its own value since.
    if (is_setting(name) && base::environment_text(name.c_str()) == value) unsetenv(name.c_str());
  }
  for (const auto& [name, value] : given) setenv(name.c_str(), value.c_str(), 0);
  at_load().given = given;
}

}  // namespace sbx::pulse
