#include "checkpoint/protocol/archive_progress.hpp"

#include <algorithm>

#include "checkpoint/protocol/anchor.hpp"

namespace sbx::checkpoint {

ArchiveProgress::ArchiveProgress(const Cluster& cluster, const Inventory& archive,
                                 const Manifest& restored, const std::vector<Manifest>& older)
    : cluster_(&cluster), archive_(&archive), restored_(&restored), line_(1, &restored) {
  for (const Manifest& manifest : older) {
    if (precedes(cluster.settings(), manifest, restored)) line_.push_back(&manifest);
  }
  std::ranges::sort(line_, std::greater(), &Manifest::id);
  for (const PieceId& piece : archive.pieces) ++archived_pieces_[piece.set];
}

std::int64_t ArchiveProgress::count_archived(const PieceSet& set) const {
  const auto found = archived_pieces_.find(set.id);
  return found == archived_pieces_.end() ? 0 : found->second;
}

bool ArchiveProgress::is_whole(const Manifest& manifest) const {
  const auto has_set = [this](const PieceSet& set) {
    return count_archived(set) == std::ssize(set.pieces);
  };
  const auto has_part = [this](const Manifest::Part& part) {
    return archived_pieces_.contains(part.set);
  };
  return std::ranges::count(archive_->manifests, manifest.id()) > 0 &&
         std::ranges::all_of(manifest.sets, has_set) &&
         std::ranges::all_of(manifest.parts(), has_part);
}

std::optional<Manifest> ArchiveProgress::archived() const {
  const auto found = std::ranges::find_if(line_, [this](auto* each) { return is_whole(*each); });
  return found == line_.end() ? std::nullopt : std::optional(**found);
}

Task<std::optional<Undrained>> ArchiveProgress::find_undrained(Parts& parts,
                                                               const Lookup& files) const {
  std::vector<const Manifest*> later = line_;
  std::erase_if(later, [this](const Manifest* each) {
    return std::ranges::any_of(archive_->manifests, [&](const SetId& held) {
      return std::pair(held.step, held) >= std::pair(each->id().step, each->id());
    });
  });
  if (later.empty() || restored_->id().incarnation.run() != cluster_->run()) co_return std::nullopt;
  const Manifest* begun = *std::ranges::max_element(
      later, {}, [this](const Manifest* each) { return count_archived(each->state()); });
  if (begun != restored_) {
    auto located = locate(*begun, parts, files);
    if (auto undrained = co_await located) co_return undrained;
  }
  co_return Undrained{*restored_};
}

Task<std::optional<Undrained>> ArchiveProgress::locate(Manifest manifest, Parts& parts,
                                                       const Lookup& files) const {
  Undrained undrained{std::move(manifest)};
  Manifest& own = undrained.manifest;
  undrained.parts = co_await parts.only_of(own, *restored_, files);
  std::set<SetId> known;
  for (const auto& part : restored_->parts()) known.insert(part.set);
  for (const PieceSet& set : undrained.parts) known.insert(set.id);
  if (!std::ranges::all_of(own.parts(), [&](const auto& part) { return known.contains(part.set); }))
    co_return std::nullopt;

  own.machines = cluster_->names();
  for (PieceSet& set : own.sets) {
    const auto shared = std::ranges::find(restored_->sets, set.id, &PieceSet::id);
    if (shared != restored_->sets.end()) set = *shared;
    if (shared == restored_->sets.end() && !files.has_all(set)) co_return std::nullopt;
  }
  for (PieceSet& set : undrained.parts) {
    if (!files.has_all(set)) co_return std::nullopt;
    for (const Need& need : needs_of(set))
      need.holders() = files.machines_with({set.id, need.rank});
  }
  co_return undrained;
}

}  // namespace sbx::checkpoint
