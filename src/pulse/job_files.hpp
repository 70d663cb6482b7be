// The ranks' only way to the files in their launcher's folder.
#pragma once

#include <string>

#include "base/environment.hpp"
#include "base/private_path.hpp"
#include "pulse/page.hpp"

namespace sbx::pulse {

/// A file of this start, in the folder that `kFolderVariable` names.
inline base::PrivatePath start_file(const std::string& name) {
  const std::string folder = base::environment_text(kFolderVariable);
  return base::PrivatePath(folder.empty() ? "" : folder + "/" + name);
}

/// A file that lasts over the job's restarts: the roll, or one whose name goes on with `suffix`.
inline base::PrivatePath job_file(const std::string& suffix = "") {
  const std::string roll = base::environment_text(kRollVariable);
  return base::PrivatePath(roll.empty() ? "" : roll + suffix);
}

}  // namespace sbx::pulse
