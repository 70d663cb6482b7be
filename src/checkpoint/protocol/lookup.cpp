#include "checkpoint/protocol/lookup.hpp"
#include "store/format/upgrade.hpp"

namespace sbx::checkpoint {
namespace {

template <class Key, class Value>
Value value_or_empty(const std::map<Key, Value>& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? Value() : found->second;
}

}  // namespace

Lookup::Lookup(const Cluster& cluster, const StoresFound& found)
    : cluster_(&cluster), disk_failure_(found.disk_failure) {
  const auto add_records = [this](const Inventory& store, Source source) {
    for (const SetId& id : store.manifests) manifests_[id].push_back(source);
    for (const SetId& id : store.lists) lists_[id].push_back(source);
  };
  for (int m = 0; m < std::ssize(found.machines); ++m) {
    const auto& store = found.machines[m];
    if (!store) continue;
    add_records(*store, {cluster.keepers()[m]});
    for (const PieceId& id : store->pieces) pieces_[id].push_back(m);
  }
  for (const auto& [machine, pieces] : found.stranded) {
    for (const PieceId& id : pieces) pieces_.try_emplace(id, 1, machine);
  }
  if (!found.archive) return;
  add_records(*found.archive, {0, Place::archive});
  for (const PieceId& id : found.archive->pieces) pieces_.try_emplace(id);
}

std::vector<Source> Lookup::sources_of_manifest(const SetId& id) const {
  return value_or_empty(manifests_, id);
}

std::vector<Source> Lookup::sources_of_list(const SetId& id) const {
  return value_or_empty(lists_, id);
}

std::vector<int> Lookup::machines_with(const PieceId& id) const {
  return value_or_empty(pieces_, id);
}

std::size_t Lookup::count_named(const PieceSet& set) const {
  return std::distance(pieces_.lower_bound({set.id, 0}),
                       pieces_.lower_bound({set.id, static_cast<int>(set.pieces.size())}));
}

bool Lookup::has_all(const PieceSet& set) const { return count_named(set) == set.pieces.size(); }
bool Lookup::has_all(const Manifest& manifest) const {
  return std::ranges::all_of(manifest.sets, [this](const PieceSet& set) { return has_all(set); });
}
bool Lookup::has_any(const PieceSet& set) const { return count_named(set) > 0; }

Task<std::optional<Manifest>> Lookup::fetch_from(Source source, SetId id) {
  const Reply<Buffer> reply = co_await cluster_->get(source, manifest_name(id));
  if (reply.error) disk_failure_ = reply.error->what();
  auto manifest = read_manifest(reply.value, id);
  if (manifest && !takes_any_problem_) require_same_problem(*cluster_, manifest->fingerprint);
  co_return manifest;
}

Task<std::optional<Manifest>> Lookup::fetch(SetId id) {
  const std::vector<Source> sources = sources_of_manifest(id);
  for (const Source& source : sources) {
    auto manifest = co_await fetch_from(source, id);
    if (manifest) co_return manifest;
  }
  co_return std::nullopt;
}

}  // namespace sbx::checkpoint
