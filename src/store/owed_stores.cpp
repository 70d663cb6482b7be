#include "store/owed_stores.hpp"

#include <fmt/format.h>

#include "base/checksum.hpp"

namespace sbx::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr const char* kOpenSuffix = ".open";

fs::path links_of(const fs::path& store) { return store.parent_path().parent_path() / kOwedFolder; }

}  // namespace

void note_owed(const fs::path& store, Debt debt) {
  const fs::path links = links_of(store);
  const std::string target = store.lexically_relative(links);
  const fs::path of_result =
      links / fmt::format("{:016x}", base::checksum(std::as_bytes(std::span(target))));
  const fs::path of_open_run = of_result.string() + kOpenSuffix;
  std::error_code ignored;
  if (debt == Debt::none) {
    fs::remove(of_result, ignored);
  } else {
    fs::create_directories(links, ignored);
    fs::create_symlink(target, debt == Debt::of_result ? of_result : of_open_run, ignored);
  }
  if (debt != Debt::of_open_run) fs::remove(of_open_run, ignored);
}

std::set<fs::path> owed_beside(const fs::path& store, bool of_all) {
  std::set<fs::path> stores;
  std::error_code error;
  for (fs::directory_iterator link(links_of(store), error), end; !error && link != end;
       link.increment(error)) {
    std::error_code gone;
    const fs::path target = (links_of(store) / fs::read_symlink(*link, gone)).lexically_normal();
    const bool is_ours = target.filename() == store.filename() ||
                         (of_all && link->path().extension() != kOpenSuffix);
    if (!gone && is_ours) stores.insert(target);
  }
  return stores;
}

}  // namespace sbx::checkpoint
