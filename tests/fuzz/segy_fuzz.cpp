// The input is a SEG-Y file without its textual header.
#include <sys/mman.h>

#include <cstdint>
#include <cstdlib>

#include "file.hpp"
#include "model/readers.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const auto path = fmt::format("/proc/self/fd/{}", memfd_create("fuzz.sgy", 0));
  wave::File::create(path).write(3200, std::as_bytes(std::span(data, size)));
  try {
    wave::read_segy({.path = path, .check_spacing = size % 2 == 0}, {{2, 3, 4}, {20, 20, 20}},
                    {{}, {2, 3, 4}});
  } catch (const sbx::Error& error) {
    if (error.exit() != sbx::Exit::bad_input) std::abort();
  }
  return 0;
}
