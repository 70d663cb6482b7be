#include "cli/copy_judge.hpp"

#include <algorithm>

namespace sbx::cli {
namespace {

using checkpoint::Catalog;
using checkpoint::Cover;

/// A result gets its extra copies only as the run ends.
Cover cover_of(const Catalog::Checkpoint& checkpoint, const LoggedSaves& logged) {
  if (checkpoint.manifest_copies.archived > 0 || logged.archived_step >= checkpoint.id.step)
    return Cover::archive;
  return logged.finished_steps.contains(checkpoint.id.step) ? Cover::nothing : Cover::parent;
}

}  // namespace

CopyJudge::CopyJudge(const Catalog& catalog, const Catalog::Checkpoint& checkpoint,
                     const LoggedSaves& logged)
    : catalog_(&catalog),
      manifest_(&checkpoint.manifest.value()),
      logged_(&logged),
      quotas_(*manifest_, cover_of(checkpoint, logged),
              std::ssize(manifest_->machines) >= checkpoint::kLargeFrom,
              catalog.machine_count().value_or(0)) {}

int CopyJudge::wanted(const checkpoint::PieceSet& set) const {
  const checkpoint::Quota quota = quotas_.of(set);
  int copies = logged_->has_shed ? quota.least : quota.wanted;
  if (set.id == manifest_->state().id) {
    // Full disks and early releases give a result no extra copy. A lost machine takes only some.
    bool has_extra = false;
    for (int p = 0; p < std::ssize(set.pieces); ++p)
      has_extra |= catalog_->count_copies({set.id, p}).on_machines > quota.least;
    if (!has_extra) copies = quota.least;
  } else if (manifest_->copies_of(set) == quota.least) {
    copies = quota.least;
  }
  const int machines = catalog_->machine_count().value_or(std::ssize(manifest_->machines));
  return std::min(std::max(copies, set.is_of_series() ? 0 : logged_->copies), machines);
}

bool CopyJudge::are_exposed(const std::vector<checkpoint::Path>& holders) const {
  if (holders.size() < 2 || logged_->has_shed) return false;
  const auto first = logged_->seats.find(holders.front());
  if (first == logged_->seats.end() || !logged_->rings.contains(first->second.by)) return false;
  std::vector<int> places;
  for (const checkpoint::Path& store : holders) {
    const auto seat = logged_->seats.find(store);
    if (seat == logged_->seats.end() || seat->second.by != first->second.by) return false;
    places.push_back(seat->second.place);
  }
  return logged_->rings.at(first->second.by).is_exposed(places, {});
}

}  // namespace sbx::cli
