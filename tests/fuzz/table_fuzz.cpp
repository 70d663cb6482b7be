#include <cmath>
#include <cstdint>
#include <cstdlib>

#include "input/table.hpp"
#include "sbx/error.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const wave::Table table({"fuzz.csv"}, std::string(data, data + size), {"x_m", "z_m"}, {"shot"});
    for (std::size_t row = 0; row < table.rows(); ++row) {
      if (!std::isfinite(table.at(row, "x_m")) || !std::isfinite(table.at(row, "z_m")))
        std::abort();
    }
  } catch (const sbx::Error& error) {
    if (error.exit() != sbx::Exit::bad_input) std::abort();
  }
  return 0;
}
