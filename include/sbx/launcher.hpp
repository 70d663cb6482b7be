// What a rank may tell `sbx node` and `sbx supervise`. These calls are not collective, and do
// nothing under another launcher.
#pragma once

#include <string_view>

#include "sbx/export.h"

namespace sbx {

/// Says that the coming failure arose on this rank's machine, which the launcher cannot see when
/// all ranks fail together. A machine that fails twice in a row is left out. `why` follows its
/// name, as in "is short of memory".
SBX_EXPORT void note_unfit(std::string_view why);

/// Says that this start has added for good to long work of an earlier one, such as a large file.
/// Like a new save, that keeps a job whose machines fail from giving up.
SBX_EXPORT void note_kept_work();

}  // namespace sbx
