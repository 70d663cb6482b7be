#pragma once

#include <string>

#include "pulse/page.hpp"

namespace sbx::pulse {

/// Makes this process's page, in the launcher's folder if it can, and hands it to the launcher.
/// Returns null if the launcher could not see it, as on another host.
Page* map_page();

}  // namespace sbx::pulse
