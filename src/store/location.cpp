#include "store/location.hpp"

#include <fmt/format.h>

#include <system_error>

namespace sbx::checkpoint {
namespace {

constexpr const char* kInodeName = "inode";

std::string inode_line(const Store& store) {
  const auto inode = store.files().inode_of(store.root());
  return inode ? fmt::format("{}\n", inode->number) : "";
}

/// Empty if there is none.
std::string inode_note(const Store& store) {
  try {
    const Buffer bytes = store.read_record(kInodeName);
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  } catch (const std::system_error& error) {
    if (!is_gone(error.code())) throw;
    return {};
  }
}

}  // namespace

void note_inode(const Store& store, const Path& archive, std::uint64_t nonce, bool replaces) {
  const std::string line = inode_line(store);
  if (line.empty()) return;
  const std::string note = line + archive.string();
  const std::string old = inode_note(store);
  if (old.empty() || (replaces && old != note))
    store.put(kInodeName, nonce, std::as_bytes(std::span(note)));
}

Location location_of(const Store& store) {
  Location found;
  if (const std::string note = inode_note(store); !note.empty()) {
    found.is_original = note.starts_with(inode_line(store));
    found.archive = note.substr(note.find('\n') + 1);
  }
  const Path& root = store.root();
  for (Path level = root; level.has_relative_path(); level = level.parent_path()) {
    const auto inode = store.files().inode_of(level);
    if (!inode) continue;
    if (level == root) found.path = inode->path;
    found.stamp = fmt::format("{} {} {}", inode->number, inode->changed_ns, root.string());
    break;
  }
  return found;
}

}  // namespace sbx::checkpoint
