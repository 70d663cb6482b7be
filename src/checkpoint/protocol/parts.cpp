#include "checkpoint/protocol/parts.hpp"

#include <algorithm>
#include <iterator>

namespace sbx::checkpoint {
namespace {

/// Parts whose lists are fetched, and whose copies are made, side by side.
constexpr std::size_t kPartsAtOnce = 64;

std::map<SetId, std::vector<Source>> sources_of_lists(const Cluster& cluster,
                                                      const Holdings& found) {
  std::map<SetId, std::vector<Source>> sources;
  for (std::size_t m = 0; m < found.machines.size(); ++m) {
    if (!found.machines[m]) continue;
    for (const SetId& id : found.machines[m]->lists) sources[id].push_back({cluster.keepers()[m]});
  }
  if (found.archive) {
    for (const SetId& id : found.archive->lists) sources[id].push_back({0, Place::archive});
  }
  return sources;
}

void note_discarded(Manifest& manifest, const Holdings& found, const NamedCopies& copies) {
  std::set<SetId> have_files;
  for (const auto& [piece, machines] : copies) have_files.insert(have_files.end(), piece.set);
  if (found.archive) {
    for (const PieceId& piece : found.archive->pieces) have_files.insert(piece.set);
  }
  manifest.discard_inline_parts([&](const SetId& id) { return !have_files.contains(id); });
}

}  // namespace

void Parts::note_earlier_machines(const std::vector<std::string>& names) {
  const std::set earlier(names.begin(), names.end());
  for (int m = 0; m < std::ssize(cluster_->names()); ++m) {
    if (!earlier.contains(cluster_->names()[m])) returned_.insert(m);
  }
}

Task<> Parts::restore(Manifest& manifest, const Holdings& found, const NamedCopies& copies) {
  const bool has_inline = std::ranges::any_of(manifest.sets, &PieceSet::is_of_series);
  if (has_inline && cluster_->absent().empty()) note_discarded(manifest, found, copies);
  auto sources = sources_of_lists(*cluster_, found);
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
    std::vector<Task<std::optional<PieceSet>>> lists;
    for (const auto& part : batch) lists.push_back(fetch_list(part.set, sources[part.set]));
    std::vector<Found> listed;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const SetId id = batch[i].set;
      std::optional<PieceSet> set = co_await lists[i];
      if (!set && inline_sets.contains(id)) {
        set = std::move(inline_sets[id]);
        co_await put_list(*set);
      }
      if (!set) continue;
      for (int p = 0; p < std::ssize(set->pieces); ++p) {
        const auto named = copies.find({id, p});
        set->pieces[p].holders = named == copies.end() ? std::vector<int>() : named->second;
      }
      listed.push_back({std::move(*set), batch[i].series->copies, doubted.contains(id)});
    }
    auto work = repair(std::move(listed));
    co_await work;
  }
}

Task<std::optional<PieceSet>> Parts::fetch_list(SetId id, std::vector<Source> sources) {
  auto holders = std::ranges::count(sources, Place::machine, &Source::place);
  // Each list is read from another machine first, so that they share the work.
  if (holders > 0) std::swap(sources[0], sources[id.serial % holders]);
  bool met_damage = false;
  for (const Source& source : sources) {
    auto get = cluster_->calls().ask_all(std::vector(1, source.rank),
                                         request::GetRecord{source.place, list_name(id)},
                                         cluster_->deadline_s());
    const auto replies = co_await get;
    throw_if_final(replies);
    auto list = unseal_if_whole<PartList>(replies[0].value);
    if (!list || list->set.id != id) {
      met_damage = true;
      continue;
    }
    if (met_damage || 2 * holders <= std::ssize(cluster_->names())) co_await put_list(list->set);
    co_return std::move(list->set);
  }
  co_return std::nullopt;
}

Task<> Parts::put_list(const PieceSet& set) {
  auto put = cluster_->put_on_majority(list_name(set.id), seal_readable(PartList::of(set)));
  co_await put;
}

Task<> Parts::repair(std::vector<Found> parts) {
  std::vector<Need> needs;
  for (Found& part : parts) {
    const int wanted = std::min<int>(part.copies, std::ssize(cluster_->names()));
    std::optional<int> shift;
    for (int p = 0; p < std::ssize(part.set.pieces); ++p) {
      const auto& holders = part.set.pieces[p].holders;
      const bool is_in_doubt = part.is_in_doubt || std::ranges::any_of(holders, [&](int m) {
                                 return returned_.contains(m);
                               });
      if (!is_in_doubt && std::ssize(holders) >= wanted) continue;
      if (!shift) shift = cluster_->placement().shift_like(part.set);
      needs.push_back({&part.set, p, wanted, *shift});
    }
  }
  co_await cluster_->check(needs);
  const std::vector<Need> unreadable = co_await cluster_->remove_unreadable(needs);
  const Fallback none;
  const auto origin =
      cluster_->settings().has_archive ? Cluster::Origin::archive : Cluster::Origin::holders;
  co_await cluster_->replicate(needs, none, origin, cluster_->long_deadline_s());

  std::set<SetId> missing;
  for (const Need& need : unreadable) {
    missing.insert(need.set->id);
    // The disk may only have failed this once.
    need.holders() = need.damaged;
  }
  for (const Found& part : parts) remember(part.set, part.copies, !missing.contains(part.set.id));
}

Task<bool> Parts::load(SetId id) {
  if (!entries_.contains(id)) co_return false;
  std::vector<Found> part(1);
  part[0] = {find(id), entries_[id].copies, true};
  std::exception_ptr failure;
  try {
    if (const bool met_damage = co_await cluster_->load(part[0].set); !met_damage) co_return true;
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    failure = std::current_exception();
  }
  auto work = repair(std::move(part));
  co_await work;
  if (failure && is_whole(id)) std::rethrow_exception(failure);
  co_return !failure;
}

void Parts::remember(const PieceSet& set, int copies, bool is_whole) {
  entries_[set.id] = {to_bytes(set), copies, is_whole};
}

void Parts::forget_all_but(const std::vector<SetId>& ids) {
  const std::set retained(ids.begin(), ids.end());
  std::erase_if(entries_, [&](const auto& entry) { return !retained.contains(entry.first); });
}

bool Parts::is_whole(const SetId& id) const {
  const auto entry = entries_.find(id);
  return entry != entries_.end() && entry->second.is_whole;
}

std::vector<SetId> Parts::missing_of(const Manifest& manifest) const {
  std::vector<SetId> missing;
  for (const auto& part : manifest.parts()) {
    if (!is_whole(part.set)) missing.push_back(part.set);
  }
  return missing;
}

PieceSet Parts::find(const SetId& id) const {
  return from_bytes<PieceSet>(entries_.at(id).set, "part");
}

}  // namespace sbx::checkpoint
