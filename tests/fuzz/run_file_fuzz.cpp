// The last line of the input is a --set, and the rest is the run file.
#include <cstdint>
#include <cstdlib>

#include "input/settings.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const auto last_line = text.rfind('\n') + 1;
  try {
    const auto settings = wave::parse_settings(text.substr(0, last_line), "fuzz.toml",
                                               {std::string(text.substr(last_line))});
    for (const auto& [node, shift] : settings.problem.receivers) {
      if (wave::offset_in({{}, settings.problem.grid}, node) < 0) std::abort();
    }
  } catch (const sbx::Error& error) {
    if (error.exit() != sbx::Exit::bad_input) std::abort();
  }
  return 0;
}
