// What a rank may tell `sbx node` and `sbx supervise`. These calls are not collective, and do
// nothing under another launcher.
#pragma once

#include <string_view>

namespace sbx {

/// Says that this rank is about to fail through a fault of its machine, so the next start should do
/// without that. `why` follows the machine's name, as in "is short of memory".
void note_unfit(std::string_view why);

}  // namespace sbx
