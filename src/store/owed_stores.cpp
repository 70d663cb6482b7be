#include "store/owed_stores.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

fs::path links_of(const fs::path& store) {
  return store.parent_path().parent_path() / ".sbx-unarchived";
}

}  // namespace

void note_owed(const fs::path& store, bool is_owed) {
  const fs::path links = links_of(store);
  const std::string target = store.lexically_relative(links);
  const fs::path link =
      links / fmt::format("{:016x}", base::checksum(std::as_bytes(std::span(target))));
  std::error_code ignored;
  if (is_owed) {
    fs::create_directory(links, ignored);
    fs::create_symlink(target, link, ignored);
  } else if (fs::is_symlink(link, ignored)) {
    fs::remove(link, ignored);
  }
}

std::set<fs::path> owed_beside(const fs::path& store, bool of_all) {
  std::set<fs::path> stores;
  std::error_code error;
  for (fs::directory_iterator link(links_of(store), error), end; !error && link != end;
       link.increment(error)) {
    std::error_code gone;
    const fs::path target = (links_of(store) / fs::read_symlink(*link, gone)).lexically_normal();
    if (!gone && (of_all || target.filename() == store.filename())) stores.insert(target);
  }
  return stores;
}

}  // namespace sbx::checkpoint
