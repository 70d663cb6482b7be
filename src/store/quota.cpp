#include "store/quota.hpp"

namespace sbx::checkpoint {
namespace {

/// The fewest that any was saved with, or 0 if it has no kept set.
int copies_of_kept_sets(const Manifest& manifest) {
  std::optional<int> fewest;
  for (const PieceSet& set : std::span(manifest.sets).subspan(1)) {
    if (set.is_of_series()) continue;
    const int copies = manifest.copies_of(set);
    fewest = std::min(fewest.value_or(copies), copies);
  }
  return fewest.value_or(0);
}

}  // namespace

Quotas::Quotas(const Manifest& manifest, Cover cover, bool may_be_large, std::size_t machines)
    : manifest_(&manifest),
      cover_(cover),
      is_large_(manifest.saves > 0 ||
                (may_be_large && copies_of_kept_sets(manifest) >= kGroupSize)),
      machines_(std::max(machines, manifest.machines.size())) {}

Quota Quotas::of(const PieceSet& set) const {
  if (set.is_of_series()) return of(*manifest_->series_named(set.items[0].name));
  const int saved = manifest_->copies_of(set);
  int wanted = set.id == manifest_->state().id ? saved : with_extra(saved);
  if (set.id != manifest_->state().id) wanted = std::max(wanted, copies_once_mended(set));
  if (set.id == manifest_->state().id && cover_ == Cover::nothing) {
    if (outlives_two(saved, machines_)) wanted = saved + 1;
    if (is_large_) wanted = std::max({saved, kGroupSize, copies_of_kept_sets(*manifest_)});
  }
  return {wanted, manifest_->least_copies_of(set)};
}

Quota Quotas::of(const SeriesIndex& series) const {
  const bool has_fourth = is_large_ && cover_ != Cover::archive && !series.has_own_copies &&
                          series.copies == kGroupSize - 1;
  const int wanted = series.has_own_copies ? series.copies : with_extra(series.copies);
  return {has_fourth ? kGroupSize : wanted, manifest_->least_copies_of(series)};
}

int Quotas::copies_once_mended(const PieceSet& kept) const {
  std::size_t most = 0;
  for (const PieceEntry& piece : std::ranges::find(manifest_->sets, kept.id, &PieceSet::id)->pieces)
    most = std::max(most, piece.holders.size());
  const Quota quota = Quota::of_kept(manifest_->copies_of(manifest_->state()), is_large_);
  return std::min(static_cast<int>(most), quota.wanted);
}

int Quotas::with_extra(int saved) const {
  const bool was_lean = saved == 2 && manifest_->copies_of(manifest_->state()) >= 2;
  return was_lean && cover_ != Cover::archive ? Quota::of_kept(saved, is_large_).wanted : saved;
}

}  // namespace sbx::checkpoint
