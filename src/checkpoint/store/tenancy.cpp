#include "checkpoint/store/tenancy.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.hpp"
#include "checkpoint/store/store.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::size_t kMostLettersShown = 40;

/// Whether the output folder has been moved, copied or lost since the run began.
bool is_same_run(FileSystem& files, const Path& base, const Tenant& tenant, bool has_other_runs) {
  const auto start = Store(files, base).inventory().start;
  if (!start) return false;
  if (const auto mark = Store(files, tenant.folder / kOutStoreName).inventory().mark) {
    if (mark->saved.incarnation.run() == start->incarnation.run()) return true;
  }
  return !has_other_runs && !tenant.fingerprint.empty() && tenant.fingerprint == start->fingerprint;
}

}  // namespace

std::string Tenant::line() const {
  std::string text = folder.string();
  std::ranges::replace(text, '\n', '\r');
  return text + '\n';
}

Path store_of(FileSystem& files, const Path& base, const Tenant& tenant) {
  if (tenant.folder.empty()) return base;
  const std::string line = tenant.line();
  const std::string own =
      fmt::format("{}-{:016x}", tenant.folder.filename().string().substr(0, kMostLettersShown),
                  base::checksum(std::as_bytes(std::span(line))));
  const auto runs = files.list(base / kRunsFolder);
  if (std::ranges::count(runs, own) > 0) return base / kRunsFolder / own;

  const std::string tenants = Store(files, base).tenants();
  if (('\n' + tenants).find('\n' + line) != std::string::npos) return base;
  const bool is_free = tenants.empty();
  if (!tenant.follows_another && (is_free || is_same_run(files, base, tenant, !runs.empty()))) {
    return base;
  }
  return base / kRunsFolder / own;
}

}  // namespace sbx::checkpoint
