#include <cstdlib>
#include <string>

#include "preload/settings.hpp"
#include "sbx/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size == 0) return 0;
  const std::array names{"SBX_COMPRESS", "SBX_RELATIVE_ERROR", "SBX_ABSOLUTE_ERROR",
                         "SBX_PLANES",   "SBX_MEMORY_MB",      "SBX_BYTES"};
  const char* name = names.at(data[0] % names.size());
  // `setenv` would keep a copy of every value for ever.
  std::string entry = std::string(name) + '=';
  entry.append(data + 1, data + size);
  putenv(entry.data());
  try {
    const auto settings = sbx::preload::settings_from_environment();
    if (!(settings.relative_error >= 0 && settings.absolute_error >= 0)) std::abort();
    for (const auto [rows, reals] : settings.planes) {
      if (rows * reals < 1) std::abort();
    }
  } catch (const sbx::Error&) {
  }
  unsetenv(name);
  return 0;
}
