// `SBX_` variables that a launcher such as mpirun has dropped on the way to this host. See
// journal/variables-on-other-hosts.md.
#pragma once

#include <string>
#include <tuple>
#include <vector>

namespace sbx::pulse {

struct Variable {
  std::string name;
  std::string value;
  static auto fields(auto& s) { return std::tie(s.name, s.value); }
};
using Variables = std::vector<Variable>;

/// Whether this process got the supervisor's copies in their place, as it loaded libsbx. A script
/// between the supervisor and the launcher may have changed the variables since.
bool has_carried_variables();

/// The variables that this process was started with, but for those that describe it or its host.
const Variables& given_variables();

/// Replaces the supervisor's copies by another rank's `given_variables`.
void take_given_variables(const Variables& given);

}  // namespace sbx::pulse
