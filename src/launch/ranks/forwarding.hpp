// How `sbx supervise` gets its variables to other hosts. See journal/variables-on-other-hosts.md.
#pragma once

#include <string>
#include <vector>

#include "launch/os/process.hpp"

namespace sbx::launch {

/// Whether the command is Open MPI 4's mpirun itself, and `-x` is sure to be allowed in it. Open
/// MPI refuses that beside `mca_base_env_list`.
bool takes_x_options(const std::vector<std::string>& command);

/// Adds the copies of `pulse::kCarrierPrefixes` for each `SBX_` variable, from which libsbx
/// restores them. With `adds_x_options`, scripts around the ranks see them too. No setting that the
/// user may have made in a file or in a script is overridden.
void forward_variables(Child& launcher, bool adds_x_options);

/// Takes `pulse::kHostVariables` out of this process's environment, and marks them with its host.
void keep_variables_on_this_host();

}  // namespace sbx::launch
