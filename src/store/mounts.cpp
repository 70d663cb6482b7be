#include "store/mounts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <vector>

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

struct Mount {
  fs::path point;
  bool has_nocto = false;
};

/// The kernel writes a blank or a backslash as a backslash and three octal digits.
std::string unescaped(const std::string& text) {
  std::string plain;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '\\' && i + 3 < text.size()) {
      plain += static_cast<char>(std::strtol(text.substr(i + 1, 3).c_str(), nullptr, 8));
      i += 3;
    } else {
      plain += text[i];
    }
  }
  return plain;
}

/// In the order in which they were mounted.
std::vector<Mount> read_mounts() {
  std::vector<Mount> mounts;
  std::ifstream table("/proc/self/mounts");
  for (std::string line; std::getline(table, line);) {
    std::string source;
    std::string point;
    std::string type;
    std::string options;
    if (!(std::istringstream(line) >> source >> point >> type >> options)) continue;
    const bool has_nocto = fmt::format(",{},", options).find(",nocto,") != std::string::npos;
    mounts.push_back({unescaped(point), has_nocto});
  }
  return mounts;
}

bool lies_in(const fs::path& place, const fs::path& folder) {
  return std::ranges::mismatch(folder, place).in1 == folder.end();
}

/// The deepest one, and of those at one point the last.
const Mount* mount_of(const fs::path& place, const std::vector<Mount>& mounts) {
  const Mount* found = nullptr;
  for (const Mount& mount : mounts) {
    if (lies_in(place, mount.point) && (found == nullptr || lies_in(mount.point, found->point)))
      found = &mount;
  }
  return found;
}

}  // namespace

std::string why_mounts_are_unfit(std::span<const fs::path> places) {
  const std::vector<Mount> mounts = read_mounts();
  if (std::ranges::none_of(mounts, &Mount::has_nocto)) return "";
  for (const fs::path& place : places) {
    if (place.empty()) continue;
    std::error_code error;
    const fs::path real = fs::weakly_canonical(place, error);
    const Mount* mount = mount_of(error ? place : real, mounts);
    if (mount == nullptr || !mount->has_nocto) continue;
    return fmt::format(
        "{} is on {}, which is mounted with nocto, so one machine could miss what another has "
        "saved there. Use a mount without that option",
        place.string(), mount->point.string());
  }
  return "";
}

}  // namespace sbx::checkpoint
