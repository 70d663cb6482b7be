// Who owns a store, what it holds, and how a start takes it over.
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "store/format/piece.hpp"
#include "store/store.hpp"

namespace sbx::checkpoint {
namespace {

/// For work that fails when another start renames the folder under it.
template <class Work>
auto retrying(const Work& work) {
  for (int attempts_left = 3;; --attempts_left) {
    try {
      return work();
    } catch (const std::system_error& error) {
      const bool raced = is_gone(error.code()) || error.code() == std::errc::directory_not_empty ||
                         error.code() == std::errc::file_exists;
      if (!raced || attempts_left == 0) throw;
    }
  }
}

}  // namespace

bool Inventory::holds_run(std::uint64_t run) const {
  return std::ranges::any_of(manifests, [&](auto& id) { return id.incarnation.run() == run; });
}

/// Two copies on one disk would be lost together.
Error shared_by_machines(const Path& root) {
  return {Exit::halted,
          fmt::format("{} is in use by another machine of this job; each needs a store of its own",
                      root.string())};
}

std::vector<Incarnation> Store::holders() const {
  std::vector<Incarnation> all;
  for (const auto& name : files_->list(root_ / kCheckpointsFolder)) {
    if (const auto holder = parse_folder_name(name)) all.push_back(*holder);
  }
  std::ranges::sort(all, std::greater());
  return all;
}

std::optional<Incarnation> Store::owner() const {
  const auto all = holders();
  return all.empty() ? std::nullopt : std::optional(all.front());
}

Inventory Store::list(const Incarnation& holder) const {
  Inventory found;
  found.owner = holder;
  std::set<std::string> names;
  for (const Incarnation& each : holders()) {
    if (each > holder) continue;
    for (auto& name : files_->list(folder_of(each))) names.insert(std::move(name));
  }
  for (const auto& name : names) {
    if (const auto set = parse_manifest_name(name)) found.manifests.push_back(*set);
    if (const auto set = parse_list_name(name)) found.lists.push_back(*set);
    if (const auto set = parse_veto_name(name)) found.vetoes.push_back(*set);
    if (const auto set = parse_refusal_name(name)) found.refusals.push_back(*set);
    if (const auto piece = parse_piece_name(name)) found.pieces.push_back(*piece);
    if (name == kMarkName) {
      found.mark = unseal_if_whole<Mark>(read_record(name));
      if (!found.mark) found.damaged.push_back(name);
    }
    if (name == kReachedName) {
      const Buffer bytes = read_record(name);
      if (const auto note = unseal_if_whole<Reached>(bytes)) found.reached = note->save;
      if (const auto older = unseal_if_whole<Mark>(bytes)) found.reached = older->saved;
    }
    if (name != kRosterName) continue;
    if (const auto roster = unseal_if_whole<Roster>(read_record(name))) {
      found.start = roster->start;
      found.archive = roster->archive;
    } else {
      found.damaged.push_back(name);
    }
  }
  // A folder that was renamed meanwhile would pass for an empty one.
  if (owner() != holder) {
    throw std::system_error(std::make_error_code(std::errc::no_such_file_or_directory),
                            folder_of(holder).string());
  }
  return found;
}

Inventory Store::inventory() const {
  return retrying([&] {
    const auto holder = owner();
    return holder ? list(*holder) : Inventory{};
  });
}

void Store::check_fence() const {
  if (const auto holder = owner(); self_ && holder > self_) {
    throw Error(Exit::fenced,
                fmt::format("another job (incarnation {}) has taken over {}; this one stops. Runs "
                            "that go side by side each need their own folder and archive",
                            holder.value().number, root_.string()));
  }
}

/// A rename cannot replace a folder that has contents, so of two first starts only one succeeds.
void Store::create() const {
  const std::string name = folder_name(self_.value());
  const Path nest = root_ / (name + std::string(kDraft));
  files_->make_folder(nest / name);
  files_->sync_folder(nest);
  try {
    files_->rename(nest, root_ / kCheckpointsFolder);
  } catch (const std::system_error&) {
    files_->remove(nest / name);
    files_->remove(nest);
    throw;
  }
}

void Store::take_over() const {
  const auto holder = owner();
  if (!holder) return create();
  if (holder < self_) return files_->rename(folder_of(*holder), folder());
  check_fence();
  throw shared_by_machines(root_);
}

std::map<std::string, Digest> Store::listed_pieces() const {
  std::map<std::string, Digest> listed;
  const auto add = [&](const PieceSet& set) {
    for (int p = 0; p < std::ssize(set.pieces); ++p)
      listed[piece_name({set.id, p})] = {set.pieces[p].size, set.pieces[p].checksum};
  };
  for (const Incarnation& holder : holders()) {
    for (const auto& name : files_->list(folder_of(holder))) {
      if (!parse_manifest_name(name) && !parse_list_name(name)) continue;
      const Buffer bytes = files_->read(folder_of(holder) / name, 0, kMostRecordBytes);
      if (parse_list_name(name)) {
        if (const auto list = unseal_if_whole<PartList>(bytes)) add(list->set);
      } else if (const auto manifest = unseal_if_whole<Manifest>(bytes)) {
        std::ranges::for_each(manifest->sets, add);
      }
    }
  }
  return listed;
}

bool Store::is_whole(const std::string& name, const std::map<std::string, Digest>& listed) const {
  try {
    if (parse_manifest_name(name)) return unseal_if_whole<Manifest>(read_record(name)).has_value();
    if (parse_list_name(name)) return unseal_if_whole<PartList>(read_record(name)).has_value();
    if (!listed.contains(name)) return !parse_piece_name(name);
    Digest read;
    for (std::int64_t offset = 0; offset < listed.at(name).size; offset += kSegmentBytes)
      read = digest(name, read, Reading::cached);
    return read == listed.at(name);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::io_error) throw;
    return false;
  }
}

/// A backup's file replaces one that is damaged here, which may be why it was fetched. But it may
/// be damaged itself, and its roster and mark are older.
void Store::merge_earlier_folders() const {
  for (const Incarnation& holder : holders()) {
    if (holder >= self_.value()) continue;
    const auto names = files_->list(folder());
    const std::set own(names.begin(), names.end());
    const auto listed = listed_pieces();
    for (const auto& name : files_->list(folder_of(holder))) {
      const Path file = folder_of(holder) / name;
      const bool is_needless = own.contains(name) && is_whole(name, listed);
      is_needless ? files_->remove(file) : files_->rename(file, folder() / name);
    }
    files_->sync_folder(folder());
    files_->remove(folder_of(holder));
  }
}

Inventory Store::claim() const {
  retrying([&] { take_over(); });
  return open();
}

Inventory Store::reclaim() const {
  if (owner() != self_) return claim();
  return gate().is_open() ? open() : reopen();
}

Inventory Store::reopen() const {
  try {
    return open();
  } catch (const std::system_error&) {
    // A successor may have come, and removed the gates, just before this one was made.
    gate().close();
    throw;
  }
}

Inventory Store::open() const {
  const bool has_gate = gate().open();
  merge_earlier_folders();
  // A predecessor may have died between a rename and its sync, at any level. Folders above the
  // root may be new as well, but need not be ours to open.
  std::vector<std::function<void()>> syncs;
  for (Path level = folder();; level = level.parent_path()) {
    const bool is_ours = syncs.size() < 3;
    syncs.emplace_back([this, level, is_ours] {
      try {
        files_->sync_folder(level);
      } catch (const std::system_error& error) {
        if (is_ours || error.code() == std::errc::io_error) throw;
      }
    });
    if (!level.has_relative_path()) break;
  }
  files_->side_by_side(syncs);
  // This fails unless the store is still ours, in which case any successor will find the gate.
  Inventory found = list(self_.value());
  found.has_gate = has_gate;
  return found;
}

}  // namespace sbx::checkpoint
