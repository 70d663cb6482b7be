#include "store/tape_marker.hpp"

#include <fmt/format.h>

namespace sbx::checkpoint {
namespace {

/// What a marker becomes. It has a line for each run that was archived since. A purge that takes
/// the list thus takes the word too.
constexpr const char* kOutdatedName = "moved.except";

std::string line_of(std::uint64_t run) { return fmt::format("{:08x}\n", run >> 32); }

bool outdated_marker_covers(const Store& archive, std::uint64_t run) {
  const Path file = archive.root() / kOutdatedName;
  if (!archive.files().status_of(file)) return false;
  const Buffer bytes = archive.files().read(file, 0, kMostRecordBytes);
  const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  return !text.empty() && text.find(line_of(run)) == std::string_view::npos;
}

}  // namespace

bool is_marked_as_moved(const Store& archive, std::uint64_t run) {
  return archive.files().status_of(archive.root() / kMovedName) ||
         outdated_marker_covers(archive, run);
}

void outdate_marker(const Store& archive, std::uint64_t run) {
  if (!is_marked_as_moved(archive, run)) return;
  FileSystem& files = archive.files();
  if (files.status_of(archive.root() / kMovedName)) {
    files.remove(archive.root() / kOutdatedName);
    files.remove(archive.root() / kMovedName);
  }
  archive.add_line(kOutdatedName, line_of(run), Sync::with_name);
}

}  // namespace sbx::checkpoint
