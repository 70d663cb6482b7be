#include "store/store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <set>
#include <system_error>

#include "base/checksum.hpp"
#include "sbx/error.hpp"
#include "store/format/piece.hpp"
#include "store/format/upgrade.hpp"

namespace sbx::checkpoint {
namespace {

/// An archive has files of every rank, and each call there waits for a round trip.
constexpr std::size_t kDeletionsPerThread = 128;
constexpr std::size_t kMostDeletingThreads = 16;

std::span<const std::byte> bytes_of(const std::string& text) {
  return std::as_bytes(std::span(text));
}

/// The pieces and lists of these sets that the store has, and the folder `target` lacks.
std::vector<std::string> files_to_link(const Store& store, const std::set<SetId>& sets,
                                       const Path& target) {
  const std::vector<std::string> listed = store.files().list(target);
  const std::set present(listed.begin(), listed.end());
  std::vector<std::string> names;
  const auto add = [&](const SetId& set, std::string name) {
    if (sets.contains(set) && !present.contains(name)) names.push_back(std::move(name));
  };
  const Inventory held = store.inventory();
  for (const PieceId& piece : held.pieces) add(piece.set, piece_name(piece));
  for (const SetId& set : held.lists) add(set, list_name(set));
  return names;
}

}  // namespace

Store::Store(FileSystem& files, Path root, std::optional<Incarnation> self)
    : files_(&files), root_(std::move(root)), self_(self) {}

Path Store::folder_of(const Incarnation& incarnation) const {
  return root_ / kCheckpointsFolder / folder_name(incarnation);
}

Path Store::folder() const { return folder_of(self_ ? *self_ : owner().value_or(Incarnation{})); }

Path Store::draft(const std::string& name, std::uint64_t nonce) const {
  return gate().path_of(draft_name(name, nonce));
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
  std::exception_ptr failure;
  for (const auto& name : files_to_link(*this, {taken.sets.begin(), taken.sets.end()}, target)) {
    try {
      with_file(name, [&](const Path& file) { files_->link(file, target / name); });
    } catch (const std::system_error& error) {
      // A job that runs here may have just deleted it.
      if (!is_gone(error.code())) failure = std::current_exception();
    }
  }
  files_->sync_folder(target);
  // The claim that follows syncs the folders.
  for (const auto& [name, bytes] : taken.manifests) files_->write_and_sync(target / name, 0, bytes);
  if (failure) std::rethrow_exception(failure);
}

void Store::lend(const std::set<SetId>& sets, const Store& other) const {
  const Path target = other.folder();
  for (const auto& name : files_to_link(*this, sets, target)) {
    // Without hard links it is a copy, which may be cut short.
    const Path draft = target / (name + std::string(kDraft));
    files_->remove(draft);
    with_file(name, [&](const Path& file) { files_->link(file, draft); });
    files_->rename(draft, target / name);
  }
  files_->sync_folder(target);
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
  for (const auto& name : files_->list(own)) {
    const auto set = parse_set_prefix(name);
    if (!set || *set > retention.horizon) continue;
    const auto is_refused = [&](const SetId& id) { return id.step <= set->step; };
    if (parse_refusal_name(name) &&
        (kept_manifests.empty() || std::ranges::any_of(kept_manifests, is_refused)))
      continue;
    const bool is_manifest = parse_manifest_name(name).has_value();
    const auto& retained = is_manifest ? kept_manifests : kept_pieces;
    if (!retained.contains(*set)) (is_manifest ? manifests : others).push_back(name);
  }
  for (const PieceId& piece : retention.surplus) others.push_back(piece_name(piece));
  std::atomic<std::int64_t> deleted = 0;
  const auto delete_all = [&](const std::vector<std::string>& names) {
    std::atomic<std::size_t> next = 0;
    const std::function<void()> work = [&] {
      for (std::size_t i = next++; i < names.size() && lease(); i = next++) {
        gate().delete_through(own / names[i]);
        ++deleted;
      }
    };
    const std::size_t threads = std::min(names.size() / kDeletionsPerThread, kMostDeletingThreads);
    threads < 2 ? work() : files_->side_by_side(std::vector(threads, work));
  };
  // Manifests go first, so that a crash leaves none that names a deleted piece.
  delete_all(manifests);
  if (deleted < std::ssize(manifests)) return deleted;
  if (deleted > 0) files_->sync_folder(own);
  delete_all(others);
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

std::string Store::folders() const { return text_of(kFoldersName); }

std::optional<bool> Store::erased_after_end() const {
  return shows_erasure_after_end(text_of(kEventsName));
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
