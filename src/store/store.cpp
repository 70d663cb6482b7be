#include "store/store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <sstream>
#include <system_error>

#include "base/checksum.hpp"
#include "sbx/error.hpp"
#include "store/format/piece.hpp"

namespace sbx::checkpoint {
namespace {

constexpr std::string_view kDraft = ".draft";
constexpr const char* kInodeName = "inode";
/// An archive has files of every rank, and each call there waits for a round trip.
constexpr std::size_t kDeletionsPerThread = 128;
constexpr std::size_t kMostDeletingThreads = 16;

std::span<const std::byte> bytes_of(const std::string& text) {
  return std::as_bytes(std::span(text));
}

/// For work that fails when another start renames the folder under it.
template <class Work>
auto retrying(const Work& work) {
  for (int attempts_left = 3;; --attempts_left) {
    try {
      return work();
    } catch (const std::system_error& error) {
      const bool raced = is_gone(error.code()) || error.code().value() == ESTALE ||
                         error.code() == std::errc::directory_not_empty ||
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

Store::Store(FileSystem& files, Path root, std::optional<Incarnation> self)
    : files_(&files), root_(std::move(root)), self_(self) {}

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

Path Store::folder_of(const Incarnation& incarnation) const {
  return root_ / kCheckpointsFolder / folder_name(incarnation);
}

Path Store::folder() const { return folder_of(self_ ? *self_ : owner().value_or(Incarnation{})); }

Path Store::draft(const std::string& name, std::uint64_t nonce) const {
  return gate().path_of(draft_name(name, nonce));
}

Inventory Store::list(const Incarnation& holder) const {
  Inventory found;
  found.owner = holder;
  std::set<std::string> names;
  for (const Incarnation& each : holders()) {
    if (each > holder) continue;
    files_->for_each_name(folder_of(each), [&](std::string name) {
      if (const auto piece = parse_piece_name(name)) return found.pieces.insert(*piece);
      names.insert(std::move(name));
    });
  }
  // Manifests come first in the order of names. With none, a record may be the only sign of a save.
  const auto read_if_sound = [&](const std::string& name) {
    try {
      return read_record(name);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::io_error || found.manifests.empty()) throw;
      return Buffer();
    }
  };
  for (const auto& name : names) {
    if (const auto set = parse_manifest_name(name)) found.manifests.push_back(*set);
    if (const auto set = parse_list_name(name)) found.lists.push_back(*set);
    if (const auto set = parse_veto_name(name)) found.vetoes.push_back(*set);
    if (const auto set = parse_refusal_name(name)) found.refusals.push_back(*set);
    if (name == kMarkName) {
      found.mark = unseal_if_whole<Mark>(read_if_sound(name));
      if (!found.mark) found.damaged.push_back(name);
    }
    if (name == kReachedName) {
      const Buffer bytes = read_record(name);
      if (const auto note = unseal_if_whole<Reached>(bytes)) {
        found.reached = note->save;
        found.noted = note->noted;
        const auto stamp = files_->status_of(root_ / kStampName);
        found.has_same_stamp = stamp && stamp->changed_ns == note->stamp_changed_ns;
      }
      if (const auto older = unseal_if_whole<Mark>(bytes)) found.reached = older->saved;
    }
    if (name != kRosterName) continue;
    if (const auto roster = unseal_if_whole<Roster>(read_if_sound(name))) {
      found.start = roster->start;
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

template <class Call>
auto Store::with_file(const std::string& name, const Call& call) const {
  try {
    return call(folder() / name);
  } catch (const std::system_error& error) {
    if (!is_gone(error.code())) throw;
    for (const Incarnation& holder : holders()) {
      if (self_ && holder >= *self_) continue;
      try {
        return call(folder_of(holder) / name);
      } catch (const std::system_error& other) {
        if (!is_gone(other.code())) throw;
      }
    }
    throw;
  }
}

Buffer Store::read(const std::string& name, std::int64_t offset, std::int64_t count) const {
  return with_file(name, [&](const Path& file) { return files_->read(file, offset, count); });
}

Buffer Store::read_record(const std::string& name) const { return read(name, 0, kMostRecordBytes); }

Digest Store::digest(const std::string& name, Digest so_far, Reading reading) const {
  const Buffer segment = with_file(name, [&](const Path& file) {
    if (reading == Reading::from_disk) files_->uncache(file, so_far.size, kSegmentBytes);
    return files_->read(file, so_far.size, kSegmentBytes);
  });
  return {so_far.size + std::ssize(segment), base::checksum(segment, so_far.checksum)};
}

void Store::branch(const Path& root, const BranchFiles& taken) const {
  const Path target = Store(*files_, root).folder_of(taken.founder);
  files_->make_folder(target);
  const std::set wanted(taken.sets.begin(), taken.sets.end());
  const std::vector<std::string> listed = files_->list(target);
  const std::set present(listed.begin(), listed.end());
  std::exception_ptr failure;
  const auto link = [&](const SetId& set, const std::string& name) {
    if (!wanted.contains(set) || present.contains(name)) return;
    try {
      with_file(name, [&](const Path& file) { files_->link(file, target / name); });
    } catch (const std::system_error& error) {
      // A job that runs here may have just deleted it.
      if (!is_gone(error.code())) failure = std::current_exception();
    }
  };
  const Inventory held = inventory();
  for (const PieceId& piece : held.pieces) link(piece.set, piece_name(piece));
  for (const SetId& set : held.lists) link(set, list_name(set));
  files_->sync_folder(target);
  // The claim that follows syncs the folders.
  for (const auto& [name, bytes] : taken.manifests) files_->write_and_sync(target / name, 0, bytes);
  if (failure) std::rethrow_exception(failure);
}

void Store::lend(const std::set<SetId>& sets, const Store& other) const {
  const Path target = other.folder();
  const std::vector<std::string> listed = files_->list(target);
  const std::set present(listed.begin(), listed.end());
  const auto link = [&](const SetId& set, const std::string& name) {
    if (!sets.contains(set) || present.contains(name)) return;
    // Without hard links it is a copy, which may be cut short.
    const Path draft = target / (name + std::string(kDraft));
    files_->remove(draft);
    with_file(name, [&](const Path& file) { files_->link(file, draft); });
    files_->rename(draft, target / name);
  };
  const Inventory held = inventory();
  for (const PieceId& piece : held.pieces) link(piece.set, piece_name(piece));
  for (const SetId& set : held.lists) link(set, list_name(set));
  files_->sync_folder(target);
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

/// A gate is empty between saves, so whoever clears out empty folders takes it. A successor takes
/// the store before it removes the gate.
template <class Write>
void Store::in_gate(const Write& write) const {
  try {
    write();
  } catch (const std::system_error& error) {
    if (!is_gone(error.code()) || gate().is_open() || owner() != self_) throw;
    reopen();
    write();
  }
}

void Store::write_draft(const std::string& name, std::uint64_t nonce, std::int64_t offset,
                        std::span<const std::byte> bytes) const {
  const auto write = [&] { files_->write_and_sync(draft(name, nonce), offset, bytes); };
  offset == 0 ? in_gate(write) : write();
}

void Store::publish(const std::string& name, std::uint64_t nonce) const {
  files_->rename(draft(name, nonce), folder() / name);
  files_->sync_folder(folder());
}

void Store::discard(const std::string& name, std::uint64_t nonce) const {
  gate().discard(draft(name, nonce));
}

void Store::put(const std::string& name, std::uint64_t nonce,
                std::span<const std::byte> bytes) const {
  try {
    write_draft(name, nonce, 0, bytes);
    publish(name, nonce);
  } catch (const std::system_error&) {
    discard(name, nonce);
    throw;
  }
}

std::int64_t Store::prune(const Retention& retention, const Lease& lease) const {
  const Path own = folder_of(self_.value());
  const std::set kept_manifests(retention.manifests.begin(), retention.manifests.end());
  const std::set kept_pieces(retention.pieces.begin(), retention.pieces.end());
  std::vector<std::string> manifests;
  std::vector<std::string> others;
  files_->for_each_name(own, [&](const std::string& name) {
    const auto set = parse_set_prefix(name);
    if (!set || *set > retention.horizon) return;
    const auto is_refused = [&](const SetId& id) { return id.step <= set->step; };
    if (parse_refusal_name(name) &&
        (kept_manifests.empty() || std::ranges::any_of(kept_manifests, is_refused)))
      return;
    const bool is_manifest = parse_manifest_name(name).has_value();
    const auto& retained = is_manifest ? kept_manifests : kept_pieces;
    if (!retained.contains(*set)) (is_manifest ? manifests : others).push_back(name);
  });
  for (const PieceId& piece : retention.surplus) others.push_back(piece_name(piece));
  std::atomic<std::int64_t> deleted = 0;
  // A file that cannot be deleted must not keep the others.
  std::exception_ptr failure;
  std::once_flag first_failure;
  const auto delete_all = [&](const std::vector<std::string>& names) {
    std::atomic<std::size_t> next = 0;
    const std::function<void()> work = [&] {
      for (std::size_t i = next++; i < names.size() && lease(); i = next++) {
        try {
          gate().delete_through(own / names[i]);
          ++deleted;
        } catch (const std::system_error& error) {
          if (is_gone(error.code())) throw;
          std::call_once(first_failure, [&] { failure = std::current_exception(); });
        }
      }
    };
    const std::size_t threads = std::min(names.size() / kDeletionsPerThread, kMostDeletingThreads);
    threads < 2 ? work() : files_->side_by_side(std::vector(threads, work));
  };
  // Manifests go first, so that a crash leaves none that names a deleted piece.
  delete_all(manifests);
  if (deleted == std::ssize(manifests)) {
    if (deleted > 0) files_->sync_folder(own);
    delete_all(others);
  }
  if (failure) std::rethrow_exception(failure);
  return deleted;
}

void Store::probe(std::uint64_t nonce) const {
  write_draft("probe", nonce, 0, std::as_bytes(std::span(&nonce, 1)));
  discard("probe", nonce);
}

void Store::attest(std::uint64_t nonce) const {
  try {
    probe(nonce);
  } catch (const std::system_error& error) {
    discard("probe", nonce);
    if (!is_full(error.code())) throw;
  }
  files_->sync_folder(folder());
}

void Store::add_line(const std::string& name, const std::string& line, Sync sync) const {
  files_->append(root_ / name, bytes_of(line), sync != Sync::no);
  if (sync == Sync::with_name) files_->sync_folder(root_);
}

void Store::note_folder(const std::string& line) const {
  if (line.empty() || ('\n' + folders()).find('\n' + line) != std::string::npos) return;
  add_line(kFoldersName, line, Sync::with_name);
}

std::string Store::inode_note() const {
  try {
    const Buffer bytes = read_record(kInodeName);
    return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
  } catch (const std::system_error& error) {
    if (!is_gone(error.code())) throw;
    return {};
  }
}

void Store::note_inode(const Path& archive, std::uint64_t nonce, bool replaces) const {
  const std::string line = inode_line();
  if (line.empty()) return;
  const std::string note = line + archive.string();
  const std::string old = inode_note();
  if (old.empty() || (replaces && old != note)) put(kInodeName, nonce, bytes_of(note));
}

Location Store::locate() const {
  Location found;
  if (const std::string note = inode_note(); !note.empty()) {
    found.is_original = note.starts_with(inode_line());
    found.archive = note.substr(note.find('\n') + 1);
  }
  for (Path level = root_; level.has_relative_path(); level = level.parent_path()) {
    const auto inode = files_->inode_of(level);
    if (!inode) continue;
    if (level == root_) found.path = inode->path;
    found.stamp = fmt::format("{} {} {}", inode->number, inode->changed_ns, root_.string());
    break;
  }
  return found;
}

std::string Store::inode_line() const {
  const auto inode = files_->inode_of(root_);
  return inode ? fmt::format("{}\n", inode->number) : "";
}

std::string Store::folders() const { return text_of(kFoldersName); }

std::optional<bool> Store::erased_after_end() const {
  std::istringstream log(text_of(kEventsName));
  std::optional<bool> has_erased;
  bool has_ended = false;
  for (std::string line; std::getline(log, line);) {
    const auto is = [&](const char* event) { return line.find(event) != std::string::npos; };
    if (has_ended && is(R"("files_deleted")")) return true;
    has_ended = is(R"("run_finished")") || (has_ended && !is(R"("store_claimed")"));
    if (has_ended) has_erased = false;
  }
  return has_erased;
}

std::string Store::text_of(const std::string& name) const {
  if (std::ranges::count(files_->list(root_), name) == 0) return {};
  const Buffer bytes = files_->read(root_ / name, 0, kMostRecordBytes);
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

void Store::stash(const std::string& name, std::span<const std::byte> bytes) const {
  in_gate([&] { files_->append(draft(name, 0), bytes, false); });
}

Buffer Store::read_stash(const std::string& name, std::int64_t offset, std::int64_t count) const {
  return files_->read(draft(name, 0), offset, count);
}

}  // namespace sbx::checkpoint
