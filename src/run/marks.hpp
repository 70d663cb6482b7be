// C's structs keep their layouts, so there an item gets these members after it has been protected.
#pragma once

#include <string>

#include "sbx/run.hpp"

namespace sbx::run {

/// Both throw `Exit::bad_input` after the restore, and if no such item has that name.
void set_note(Run& run, const std::string& name);
void set_in_space(Run& run, const std::string& name);

}  // namespace sbx::run
