#include "checkpoint/protocol/parts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

namespace sbx::checkpoint {
namespace {

/// Parts whose lists are fetched, and whose copies are made, side by side.
constexpr std::size_t kPartsAtOnce = 64;

std::vector<SetId> ids_of_parts(const Manifest& manifest) {
  std::vector<SetId> ids;
  for (const auto& part : manifest.parts()) ids.push_back(part.set);
  return ids;
}

}  // namespace

void Parts::note_earlier_machines(const std::vector<std::string>& names) {
  const std::set earlier(names.begin(), names.end());
  for (int m = 0; m < std::ssize(cluster_->names()); ++m) {
    if (!earlier.contains(cluster_->names()[m])) returned_.insert(m);
  }
}

// With machines away, it takes a holder that still has the manifest, and so was not wiped.
bool Parts::is_gone(const PieceSet& part, const Manifest& manifest, const Lookup& files) const {
  if (files.has_any(part)) return false;
  if (cluster_->absent().empty()) return true;
  std::set<std::string> holders;
  for (const PieceEntry& piece : part.pieces) {
    for (const int machine : piece.holders) holders.insert(manifest.machines[machine]);
  }
  return std::ranges::any_of(files.sources_of_manifest(manifest.id()), [&](const Source& source) {
    return source.place == Place::machine &&
           holders.contains(cluster_->names()[cluster_->placement().machine_of(source.rank)]);
  });
}

Task<std::set<SetId>> Parts::find_erased(const Manifest& manifest, const Lookup& files) const {
  if (std::ranges::none_of(manifest.sets, &PieceSet::is_of_series)) co_return std::set<SetId>();
  const request::AskErased ask;
  auto round = cluster_->calls().ask_all(cluster_->keepers(), ask, cluster_->deadline_s());
  const auto replies = co_await round;
  throw_if_final(replies);
  std::vector<std::optional<bool>> logs;
  logs.reserve(replies.size());
  for (const auto& reply : replies) logs.push_back(reply.value);
  const auto has_no_files = [&](const PieceSet& part) { return is_gone(part, manifest, files); };
  co_return manifest.erased_inline_parts(has_no_files, logs);
}

Task<std::vector<PieceSet>> Parts::only_of(const Manifest& parent, const Manifest& child,
                                           const Lookup& files) {
  std::set<SetId> ids;
  for (const auto& part : parent.parts()) ids.insert(part.set);
  for (const auto& part : child.parts()) ids.erase(part.set);
  std::vector<PieceSet> sets;
  for (const SetId& id : ids) {
    auto fetch = fetch_list(id, files.sources_of_list(id));
    if (auto listed = co_await fetch) sets.push_back(std::move(listed->set));
  }
  co_return sets;
}

Task<bool> Parts::are_all_there(const Manifest& manifest, const Lookup& files) {
  const std::set<SetId> erased = co_await find_erased(manifest, files);
  const auto parts = manifest.parts();
  for (const auto& part : parts) {
    const auto held = std::ranges::find(manifest.sets, part.set, &PieceSet::id);
    if (held != manifest.sets.end()) {
      if (files.has_all(*held) || erased.contains(part.set)) continue;
      co_return false;
    }
    auto fetch = fetch_list(part.set, files.sources_of_list(part.set));
    const auto listed = co_await fetch;
    if (!listed || !files.has_all(listed->set)) co_return false;
  }
  co_return true;
}

Task<bool> Parts::can_read_own(const Manifest& manifest, const Manifest& other,
                               const Lookup& files) {
  std::set<SetId> skipped = co_await find_erased(manifest, files);
  for (const auto& part : other.parts()) skipped.insert(part.set);
  const auto parts = manifest.parts();
  for (const auto& part : parts) {
    if (skipped.contains(part.set)) continue;
    const auto held = std::ranges::find(manifest.sets, part.set, &PieceSet::id);
    PieceSet set;
    if (held != manifest.sets.end()) {
      set = *held;
    } else {
      auto fetch = fetch_list(part.set, files.sources_of_list(part.set));
      auto listed = co_await fetch;
      if (!listed) co_return false;
      set = std::move(listed->set);
    }
    std::vector<Need> needs = needs_of(set);
    for (const Need& need : needs) need.holders() = files.machines_with({set.id, need.rank});
    co_await cluster_->check(needs);
    const std::vector<Need> unreadable = co_await cluster_->remove_unreadable(needs);
    if (!unreadable.empty()) co_return false;
  }
  co_return true;
}

Task<> Parts::restore(Manifest& manifest, const Lookup& files) {
  const std::set<SetId> erased = co_await find_erased(manifest, files);
  manifest.discard_inline_parts(erased);
  for (SeriesIndex& index : manifest.series) {
    const auto asked = asked_.find(index.item.name);
    index.has_own_copies |= asked != asked_.end();
    if (asked != asked_.end()) index.copies = asked->second;
    index.copies = cluster_->settings().of_series(index).wanted;
  }
  std::map<SetId, PieceSet> inline_sets;
  for (const PieceSet& set : manifest.sets) {
    if (set.is_of_series()) inline_sets[set.id] = set;
  }
  std::erase_if(manifest.sets, [](const PieceSet& set) { return set.is_of_series(); });
  const std::set doubted(manifest.missing.begin(), manifest.missing.end());

  const auto parts = manifest.parts();
  for (std::size_t first = 0; first < parts.size(); first += kPartsAtOnce) {
    const auto batch =
        std::span(parts).subspan(first, std::min(kPartsAtOnce, parts.size() - first));
    std::vector<Task<std::optional<Replicas::Held>>> lists;
    for (const auto& part : batch)
      lists.push_back(fetch_list(part.set, files.sources_of_list(part.set)));
    std::vector<Replicas::Held> listed;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const SetId id = batch[i].set;
      std::optional<Replicas::Held> part = co_await lists[i];
      if (!part && inline_sets.contains(id)) part = {std::move(inline_sets[id])};
      if (!part) continue;
      part->quota = cluster_->settings().of_series(*batch[i].series);
      count_copies(*part, files);
      if (doubted.contains(id)) part->doubt_all();
      listed.push_back(std::move(*part));
    }
    auto work = replicas_->adopt(std::move(listed));
    co_await work;
  }
}

std::int64_t Parts::backlog_of(const Manifest& manifest) const {
  return replicas_->backlog_of(ids_of_parts(manifest));
}

Task<> Parts::mend(const Manifest& manifest) {
  if (backlog_of(manifest) == 0) co_return;
  // The first save tries again for any that it cannot make.
  auto work = replicas_->mend(ids_of_parts(manifest));
  co_await work;
}

void Parts::count_copies(Replicas::Held& part, const Lookup& files) {
  for (int p = 0; p < std::ssize(part.set.pieces); ++p) {
    auto& holders = part.set.pieces[p].holders;
    holders = files.machines_with({part.set.id, p});
    if (std::ranges::none_of(holders, [&](int m) { return returned_.contains(m); })) continue;
    bytes_to_read_ -= cost_of_copy(part.set.pieces[p]);
    (bytes_to_read_ >= 0 ? part.doubted : part.unread).insert(p);
  }
}

Task<std::optional<Replicas::Held>> Parts::fetch_list(SetId id, std::vector<Source> sources) {
  Replicas::Held part;
  part.lists.resize(cluster_->names().size());
  for (const auto& [rank, place] : sources) {
    if (place == Place::machine) part.lists[cluster_->placement().machine_of(rank)] = true;
  }
  // Each list is read from another machine first, so that they share the work.
  if (const auto holders = std::ranges::count(part.lists, true); holders > 0) {
    std::swap(sources[0], sources[id.serial % holders]);
  }
  for (const Source& source : sources) {
    auto get = cluster_->calls().ask_all(std::vector(1, source.rank),
                                         request::GetRecord{source.place, list_name(id)},
                                         cluster_->deadline_s());
    const auto replies = co_await get;
    throw_if_final(replies);
    if (auto list = unseal_if_whole<PartList>(replies[0].value); list && list->set.id == id) {
      part.set = std::move(list->set);
      co_return part;
    }
    part.lists.clear();
  }
  co_return std::nullopt;
}

std::vector<SetId> Parts::missing_of(const Manifest& manifest) const {
  std::vector<SetId> missing;
  for (const auto& part : manifest.parts()) {
    if (!replicas_->is_whole(part.set)) missing.push_back(part.set);
  }
  return missing;
}

Task<> Parts::warn_of_missing(const Manifest& manifest) const {
  return cluster_->warn(
      Event("frames_missing", manifest.id().step),
      fmt::format("{} parts of series cannot be read on these machines. Nothing is deleted, and "
                  "the run goes on, but it cannot end well without them",
                  missing_of(manifest).size()));
}

}  // namespace sbx::checkpoint
