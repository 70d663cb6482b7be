#include "launch/os/mpi_segments.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <span>
#include <vector>

#include "base/checksum.hpp"

namespace sbx::launch {

Segments segments_of(pid_t pid) {
  Segments segments;
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);) {
    const std::size_t path = line.find('/');
    if (path == std::string::npos) continue;
    const std::filesystem::path file = fmt::format("/proc/{}/root{}", pid, line.substr(path));
    const std::string name = file.filename();
    // Open MPI 4's name, and that of 5.
    if ((name.starts_with("vader_segment.") || name.starts_with("sm_segment.")) &&
        access(file.c_str(), R_OK) == 0) {
      segments.emplace(name, file);
    }
  }
  return segments;
}

std::uint64_t digest_of(const Segments& segments) {
  std::uint64_t digest = 0;
  std::vector<char> part(1 << 18);
  for (const auto& [name, path] : segments) {
    std::ifstream file(path, std::ios::binary);
    while (file.read(part.data(), std::ssize(part)).gcount() > 0) {
      digest = base::checksum(std::as_bytes(std::span(part).first(file.gcount())), digest);
    }
  }
  return digest;
}

}  // namespace sbx::launch
