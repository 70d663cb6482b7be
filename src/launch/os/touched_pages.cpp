#include "launch/os/touched_pages.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>

namespace sbx::launch {

std::int64_t take_touched_pages(pid_t pid) {
  std::ifstream mappings(fmt::format("/proc/{}/smaps", pid));
  std::int64_t touched_kib = 0;
  std::int64_t in_mapping_kib = 0;
  for (std::string key; mappings >> key;) {
    std::int64_t kib = 0;
    if (key == "Referenced:") mappings >> in_mapping_kib;
    // Other processes touch a file's pages too.
    if (key == "Anonymous:" && mappings >> kib) in_mapping_kib = std::min(in_mapping_kib, kib);
    // One word marks all of a huge page.
    if (key == "AnonHugePages:" && mappings >> kib) {
      touched_kib += std::max<std::int64_t>(in_mapping_kib - kib, 0);
    }
    mappings.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  std::ofstream marks(fmt::format("/proc/{}/clear_refs", pid));
  return marks << 1 << std::flush ? touched_kib * 1024 / getpagesize() : 0;
}

}  // namespace sbx::launch
