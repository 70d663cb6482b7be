#pragma once

#include "sbx/export.h"

namespace sbx {

/// Of the library that is loaded, such as "0.3.0".
SBX_EXPORT const char* version();

}  // namespace sbx
