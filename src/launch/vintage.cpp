#include "launch/vintage.hpp"

#include <algorithm>
#include <charconv>

#include "launch/os/files.hpp"

namespace sbx::launch {

Vintage vintage_of(const std::filesystem::path& store) {
  Vintage newest = kNoPieces;
  for (const std::filesystem::path& path : list_tree(store)) {
    if (path.extension() != ".piece") continue;
    // The name starts with "i" and the number of the start that saved the piece.
    const std::string name = path.filename();
    std::uint32_t start = 0;
    std::from_chars(name.data() + 1, name.data() + name.size(), start);
    newest = std::max(newest, kMayHoldPieces + start);
  }
  return newest;
}

}  // namespace sbx::launch
