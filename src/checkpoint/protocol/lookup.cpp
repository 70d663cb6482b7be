#include "checkpoint/protocol/lookup.hpp"

#include <algorithm>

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
    for (const PieceId& id : store->pieces) pieces_[id.set].push_back({id.rank, m});
  }
  for (const auto& [machine, pieces] : found.stranded) {
    for (const PieceId& id : pieces) {
      stranded_.try_emplace(id, machine);
      pieces_[id.set].push_back({id.rank});
    }
  }
  if (found.archive) {
    add_records(*found.archive, {0, Place::archive});
    for (const PieceId& id : found.archive->pieces) pieces_[id.set].push_back({id.rank});
  }
  for (auto& [set, files] : pieces_) std::ranges::sort(files);
}

std::span<const Lookup::File> Lookup::files_of(const SetId& id) const {
  const auto found = pieces_.find(id);
  return found == pieces_.end() ? std::span<const File>() : found->second;
}

std::vector<Source> Lookup::sources_of_manifest(const SetId& id) const {
  return value_or_empty(manifests_, id);
}

std::vector<Source> Lookup::sources_of_list(const SetId& id) const {
  return value_or_empty(lists_, id);
}

std::vector<int> Lookup::machines_with(const PieceId& id) const {
  std::vector<int> machines;
  const std::span<const File> files = files_of(id.set);
  for (auto file = std::ranges::lower_bound(files, File{id.rank, 0});
       file != files.end() && file->rank == id.rank; ++file) {
    machines.push_back(file->machine);
  }
  if (machines.empty() && stranded_.contains(id)) machines.push_back(stranded_.at(id));
  return machines;
}

std::size_t Lookup::count_named(const PieceSet& set) const {
  std::size_t count = 0;
  for (int next = 0; const File& file : files_of(set.id)) {
    if (file.rank < next || file.rank >= std::ssize(set.pieces)) continue;
    next = file.rank + 1;
    ++count;
  }
  return count;
}

bool Lookup::has_all(const PieceSet& set) const { return count_named(set) == set.pieces.size(); }
bool Lookup::has_any(const PieceSet& set) const { return count_named(set) > 0; }

Task<std::optional<Manifest>> Lookup::fetch_from(Source source, SetId id) {
  auto get = cluster_->calls().ask_all(std::vector(1, source.rank),
                                       request::GetRecord{source.place, manifest_name(id)},
                                       cluster_->deadline_s());
  const auto replies = co_await get;
  throw_if_final(replies);
  if (const auto& error = replies[0].error) disk_failure_ = error->what();
  auto manifest = unseal_if_whole<Manifest>(replies[0].value);
  if (!manifest || manifest->id() != id) co_return std::nullopt;
  if (!takes_any_problem_) require_same_problem(*cluster_, manifest->fingerprint);
  co_return manifest;
}

Task<std::optional<Manifest>> Lookup::fetch(SetId id) {
  const std::vector<Source> sources = sources_of_manifest(id);
  Cluster::Manifests& read = cluster_->manifests_read();
  for (const Source& source : sources) {
    const std::tuple key(id, source.rank, source.place);
    if (const auto known = read.find(key); known != read.end()) {
      if (!takes_any_problem_) require_same_problem(*cluster_, known->second.fingerprint);
      co_return known->second;
    }
    auto manifest = co_await fetch_from(source, id);
    if (manifest) co_return read.emplace(key, std::move(*manifest)).first->second;
  }
  co_return std::nullopt;
}

}  // namespace sbx::checkpoint
