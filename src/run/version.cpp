#include "sbx/version.hpp"

const char* sbx::version() { return SBX_VERSION; }
