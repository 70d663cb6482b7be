#include "base/usage.hpp"

#include <fstream>
#include <string>

#include "base/process.hpp"

namespace sbx::base {

Usage usage_of(pid_t pid) {
  constexpr std::int64_t kPageBytes = 4096;
  const auto field = process_stat(pid);
  Usage usage{(field[10] + field[12]) * kPageBytes, field[14], field[15]};
  std::ifstream io("/proc/" + std::to_string(pid) + "/io");
  std::string name;
  // Calls that move nothing, `syscr` and `syscw`, are how some programs poll.
  for (std::int64_t count = 0; io >> name >> count;) {
    if (!name.starts_with("sysc")) usage.transfers += count;
  }
  return usage;
}

}  // namespace sbx::base
