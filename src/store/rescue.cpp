#include "store/rescue.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.hpp"
#include "store/format/piece.hpp"
#include "store/store_finder.hpp"

namespace sbx::checkpoint {
namespace {

/// For a piece that came here by a repair, without its manifest. Only one with a copy is repaired.
constexpr int kCopiesOfRepaired = 2;
constexpr const char* kDraftName = "next.draft";

/// Deletes a run's folder, with any draft in it, unless it has a piece.
void remove_if_spent(FileSystem& files, const Path& folder) {
  const std::vector<std::string> names = files.list(folder);
  const auto is_piece = [](const std::string& name) { return parse_piece_name(name).has_value(); };
  if (std::ranges::any_of(names, is_piece)) return;
  for (const std::string& name : names) files.remove(folder / name);
  files.remove(folder);
}

template <class Record>
std::optional<Record> read_if_whole(const Store& store, const std::string& name) try {
  return unseal_if_whole<Record>(store.read_record(name));
} catch (const std::system_error&) {
  return std::nullopt;
}

/// The least that each listed set must have.
std::map<SetId, int> copies_by_set(const Store& store, const Inventory& inventory) {
  std::map<SetId, int> copies;
  for (const SetId& id : inventory.manifests) {
    const auto manifest = read_if_whole<Manifest>(store, manifest_name(id));
    if (!manifest) continue;
    for (const PieceSet& set : manifest->sets) copies[set.id] = manifest->least_copies_of(set);
    for (const auto& part : manifest->parts())
      copies[part.set] = manifest->least_copies_of(*part.series);
  }
  return copies;
}

}  // namespace

std::optional<Roster> Rescue::list_store(const Path& root, std::vector<HeldPiece>& held) {
  const Store store(*files_, root);
  auto roster = read_if_whole<Roster>(store, kRosterName);
  const auto last = roster ? roster : read_if_whole<Roster>(store, kEndedName);
  const bool is_under_way = !last || last->failed.count > 0;
  const Inventory inventory = store.inventory();
  const std::uint64_t run = inventory.owner.run();
  if (!inventory.pieces.empty()) roots_[run] = root;
  const std::map<SetId, int> copies = copies_by_set(store, inventory);
  for (const PieceId& id : inventory.pieces) {
    // A start deletes the unlisted pieces of earlier ones before it writes its roster.
    const bool is_unsaved = roster && roster->start.incarnation == id.set.incarnation;
    const int unlisted = is_unsaved ? 0 : kCopiesOfRepaired;
    held.push_back(
        {{run, id}, copies.contains(id.set) ? copies.at(id.set) : unlisted, is_under_way});
  }
  return roster;
}

HeldPieces Rescue::list() {
  std::vector<HeldPiece> held;
  // These first, since a start may be moving them into its store.
  for (const RunPiece& piece : list_rescued(*files_, base_))
    held.push_back({piece, kCopiesOfRepaired});
  std::vector<Path> roots;
  for (const auto& name : files_->list(base_ / kRunsFolder))
    roots.push_back(base_ / kRunsFolder / name);
  if (Store(*files_, base_).owner()) roots.push_back(base_);
  std::pair<std::int64_t, std::uint64_t> last;  // A start's vote, and its team.
  for (const Path& root : roots) {
    try {
      if (const auto roster = list_store(root, held))
        last = std::max(last, {roster->start.vote, base::checksum(to_bytes(roster->groups[0]))});
    } catch (const std::exception&) {
      continue;  // Damage to one run's store is no reason to give up the others'.
    }
  }
  return {std::move(held), last.second};
}

Buffer Rescue::read(const RunPiece& piece, std::int64_t offset, std::int64_t count) const {
  const std::string name = piece_name(piece.id);
  try {
    return files_->read(rescued_folder(base_, piece.run) / name, offset, count);
  } catch (const std::system_error& error) {
    if (!is_gone(error.code()) || !roots_.contains(piece.run)) throw;
  }
  const Store store(*files_, roots_.at(piece.run));
  try {
    return store.read(name, offset, count);
  } catch (const std::system_error& error) {
    // A start may have just claimed the store, which renames its folder.
    if (!is_gone(error.code())) throw;
    return store.read(name, offset, count);
  }
}

void Rescue::write(const RunPiece& piece, std::int64_t offset, std::span<const std::byte> bytes,
                   bool is_last) const {
  const Path folder = rescued_folder(base_, piece.run);
  const Path draft = folder / kDraftName;
  try {
    if (offset == 0) {
      files_->make_folder(folder);
      files_->remove(draft);
    }
    files_->write_and_sync(draft, offset, bytes);
    if (!is_last) return;
    files_->rename(draft, folder / piece_name(piece.id));
    // The node's vote has made the store's own folder durable.
    for (const Path& level : {folder, folder.parent_path(), base_}) files_->sync_folder(level);
  } catch (const std::system_error&) {
    files_->remove(draft);
    throw;
  }
}

void Rescue::copy_in(const RunPiece& piece, FileSystem& files, const Path& base) const {
  const std::string name = piece_name(piece.id);
  const Path folder = rescued_folder(base_, piece.run);
  const Path draft = folder / draft_name(name, 0);
  files_->make_folder(folder);
  files_->remove(draft);
  try {
    for (std::int64_t offset = 0;; offset += kSegmentBytes) {
      const Buffer bytes =
          files.read(rescued_folder(base, piece.run) / name, offset, kSegmentBytes);
      files_->write_and_sync(draft, offset, bytes);
      if (std::ssize(bytes) < kSegmentBytes) break;
    }
    files_->rename(draft, folder / name);
  } catch (const std::system_error&) {
    files_->remove(draft);
    throw;
  }
}

void Rescue::clear() const {
  const Path all = base_ / kRescuedFolder;
  for (const std::string& run : files_->list(all)) remove_if_spent(*files_, all / run);
  if (files_->list(all).empty()) files_->remove(all);
}

Path rescued_folder(const Path& base, std::uint64_t run) {
  return base / kRescuedFolder / fmt::format("{:016x}", run);
}

std::vector<RunPiece> list_rescued(FileSystem& files, const Path& base) {
  std::vector<RunPiece> pieces;
  for (const std::string& folder : files.list(base / kRescuedFolder)) {
    std::uint64_t run = 0;
    std::from_chars(folder.data(), folder.data() + folder.size(), run, 16);
    for (const std::string& name : files.list(rescued_folder(base, run))) {
      if (const auto id = parse_piece_name(name)) pieces.push_back({run, *id});
    }
  }
  return pieces;
}

std::int64_t take_rescued(const Store& own, std::uint64_t run, const Incarnation& last) {
  FileSystem& files = own.files();
  const Path folder = rescued_folder(base_of(own.root()), run);
  std::int64_t count = 0;
  Path target;
  std::vector<std::string> present;
  for (const std::string& name : files.list(folder)) {
    const auto id = parse_piece_name(name);
    if (!id) continue;
    if (target.empty()) {
      const Incarnation owner = own.owner().value_or(std::max(last, id->set.incarnation));
      target = own.root() / kCheckpointsFolder / folder_name(owner);
      files.make_folder(target);
      present = files.list(target);
    }
    // This holds no lease, and the copy is unchecked, so it must replace nothing.
    if (std::ranges::count(present, name) > 0) continue;
    files.rename(folder / name, target / name);
    ++count;
  }
  if (count > 0) files.sync_folder(target);
  return count;
}

void drop_rescued(FileSystem& files, const Path& base, std::uint64_t run,
                  const std::vector<PieceId>& pieces, const Lease& lease) {
  const Path folder = rescued_folder(base, run);
  for (const PieceId& id : pieces) {
    if (lease()) files.remove(folder / piece_name(id));
  }
  if (lease()) remove_if_spent(files, folder);
}

}  // namespace sbx::checkpoint
