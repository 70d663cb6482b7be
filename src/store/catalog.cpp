#include "store/catalog.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "sbx/error.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {

Catalog::Catalog(const StoredRun& run) : name_(run.name()) {
  std::map<SetId, Checkpoint> found;
  for (const auto& [root, role] : run.roles) add_store(root, role, found);
  // No start reads the roster of a machine that has left. The next to use it writes a new one.
  std::erase_if(damaged_records_, [&](const Copy& copy) {
    return copy.name == kRosterName && !copy.is_archived && has_settled_ &&
           Store(*files_, copy.store).owner() < last_start_;
  });
  for (const Path& root : run.backups) {
    const Inventory inventory = Store(*files_, root).inventory();
    add_files({.store = root, .name = {}, .is_backup = true}, inventory, found);
  }
  for (const Path& folder : run.rescued) {
    for (const std::string& name : files_->list(folder)) {
      if (const auto id = parse_piece_name(name))
        pieces_[*id].push_back(
            {.store = folder, .name = name, .is_backup = true, .is_rescued = true});
    }
  }
  for (const SetId& id : holdings_.candidates()) {
    if (found.contains(id)) checkpoints_.emplace_back(std::move(found[id])).id = id;
  }
  for (Checkpoint& checkpoint : checkpoints_) add_parts(checkpoint);
}

void Catalog::add_parts(Checkpoint& checkpoint) const {
  if (!checkpoint.manifest) return;
  Manifest& manifest = *checkpoint.manifest;
  if (std::ranges::any_of(manifest.sets, &PieceSet::is_of_series)) {
    const auto has_no_files = [&](const PieceSet& set) {
      const auto piece = pieces_.lower_bound({set.id, 0});
      return piece == pieces_.end() || piece->first.set != set.id;
    };
    std::vector<std::optional<bool>> logs;
    logs.reserve(machines_.size());
    for (const Path& root : machines_) logs.push_back(Store(*files_, root).erased_after_end());
    return manifest.discard_inline_parts(manifest.erased_inline_parts(has_no_files, logs));
  }
  for (const auto& part : manifest.parts()) {
    Count& good_copies = checkpoint.list_copies[part.set];
    const auto copies = lists_.find(part.set);
    if (copies == lists_.end()) continue;
    for (const Copy& copy : copies->second) {
      const auto bytes = read_file(copy, kMostRecordBytes);
      if (!bytes) continue;
      auto list = unseal_if_whole<PartList>(*bytes);
      if (!list || list->set.id != part.set || list->set.items[0] != part.series->item) {
        checkpoint.damaged_manifests.push_back(copy);
        continue;
      }
      good_copies.add(copy);
      if (manifest.sets.back().id != part.set) manifest.sets.push_back(std::move(list->set));
    }
  }
}

void Catalog::add_store(const Path& root, Role role, std::map<SetId, Checkpoint>& found) {
  stores_.push_back(root);
  const Inventory inventory = Store(*files_, root).inventory();
  if (inventory.mark) found[inventory.mark->saved];
  manifests_[root] = inventory.manifests;
  const bool is_archive = role == Role::archive;
  for (const std::string& name : inventory.damaged)
    damaged_records_.push_back({root, name, is_archive});
  if (is_archive) {
    holdings_.archive = inventory;
  } else if (role == Role::out) {
    holdings_.outs.push_back(inventory);
  } else {
    holdings_.machines.emplace_back(inventory);
    machines_.push_back(root);
  }
  if (inventory.start && inventory.start->incarnation > last_start_) {
    const auto bytes = read_file({root, kRosterName}, kMostRecordBytes);
    if (const auto roster = unseal_if_whole<Roster>(bytes.value_or(Buffer()))) {
      last_start_ = roster->start.incarnation;
      has_settled_ = roster->groups.size() == 1;
      machine_count_ = static_cast<int>(roster->groups.at(0).size());
    }
  }
  add_files({root, {}, is_archive}, inventory, found);
}

void Catalog::add_files(const Copy& place, const Inventory& inventory,
                        std::map<SetId, Checkpoint>& found) {
  const auto named = [&](const std::string& name) {
    return Copy{place.store, name, place.is_archived, place.is_backup};
  };
  for (const PieceId& id : inventory.pieces) pieces_[id].push_back(named(piece_name(id)));
  for (const SetId& id : inventory.lists) lists_[id].push_back(named(list_name(id)));
  for (const SetId& id : inventory.manifests) {
    const Copy copy = named(manifest_name(id));
    const auto bytes = read_file(copy, kMostRecordBytes);
    if (!bytes) continue;
    if (auto manifest = unseal_if_whole<Manifest>(*bytes); manifest && manifest->id() == id) {
      found[id].manifest = std::move(manifest);
      found[id].manifest_copies.add(copy);
    } else {
      found[id].damaged_manifests.push_back(copy);
    }
  }
}

std::optional<Buffer> Catalog::read_file(const Copy& copy, std::int64_t most_bytes) const {
  try {
    if (copy.is_rescued) return files_->read(copy.store / copy.name, 0, most_bytes);
    return Store(*files_, copy.store).read(copy.name, 0, most_bytes);
  } catch (const std::system_error& error) {
    return is_gone(error.code()) ? std::nullopt : std::optional(Buffer());
  }
}

std::optional<SetId> Catalog::marked() const {
  std::set<SetId> marks;
  for (const Inventory& out : holdings_.outs) {
    if (out.mark) marks.insert(out.mark->saved);
  }
  return marks.empty() ? std::nullopt : std::optional(best_first(marks).front());
}

bool Catalog::is_outdated() const {
  return std::ranges::any_of(manifests_, [&](const auto& store) {
    return !std::ranges::is_permutation(Store(*files_, store.first).inventory().manifests,
                                        store.second);
  });
}

Catalog::Count Catalog::count_copies(const PieceId& id) const {
  Count count;
  if (const auto copies = pieces_.find(id); copies != pieces_.end()) {
    for (const Copy& copy : copies->second) count.add(copy);
  }
  return count;
}

bool Catalog::is_complete(const Checkpoint& checkpoint) const {
  if (!checkpoint.manifest) return false;
  for (const PieceSet& set : checkpoint.manifest->sets) {
    for (int p = 0; p < std::ssize(set.pieces) && !set.is_of_series(); ++p) {
      if (count_copies({set.id, p}).total() == 0) return false;
    }
  }
  return true;
}

bool Catalog::is_usable(const Checkpoint& checkpoint, bool is_named) const {
  if (is_named) return checkpoint.manifest.has_value();
  if (!is_complete(checkpoint)) return false;
  const SetId& id = checkpoint.id;
  for (const SetId& own : holdings_.displaced_by(id)) {
    const auto displaced = std::ranges::find(checkpoints_, own, &Checkpoint::id);
    if (displaced == checkpoints_.end() || !is_complete(*displaced)) continue;
    throw Error(Exit::bad_input,
                fmt::format("most of these stores hold step {}, but the archive or a few hold step "
                            "{} from another job. Leave those out, or name the step",
                            own.step, id.step));
  }
  return true;
}

Catalog::Piece Catalog::read(const PieceSet& set, int saving_rank, Copies wanted) const {
  Piece piece;
  const PieceEntry& entry = set.pieces[saving_rank];
  const auto copies = pieces_.find({set.id, saving_rank});
  if (copies == pieces_.end()) return piece;
  for (const Copy& copy : copies->second) {
    // These come last, and count for no promise.
    if (copy.is_rescued && piece.good_copies.total() > 0) break;
    auto bytes = read_file(copy, entry.size + 1);
    if (!bytes) continue;
    if (std::ssize(*bytes) == entry.size && piece_checksum(*bytes) == entry.checksum) {
      piece.file = std::move(*bytes);
      piece.good_copies.add(copy);
      if (!copy.is_archived && !copy.is_backup) piece.holders.push_back(copy.store);
      if (wanted == Copies::first_good) break;
    } else {
      piece.damaged.push_back(copy);
    }
  }
  return piece;
}

Buffer Catalog::section(const PieceSet& set, std::size_t item, int saving_rank) const {
  const PieceId id{set.id, saving_rank};
  const Piece found = read(set, saving_rank, Copies::first_good);
  if (found.good_copies.total() == 0) {
    throw Error(Exit::halted,
                fmt::format("{} has no good copy here. Give the stores of all machines, or "
                            "open them again if a job has deleted it",
                            piece_name(id)));
  }
  const auto bytes = parse_piece(found.file, id).at(item);
  return {bytes.begin(), bytes.end()};
}

}  // namespace sbx::checkpoint
