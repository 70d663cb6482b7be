// A folder of immutable files that one incarnation at a time may change.
//
//     ROOT/events.jsonl
//     ROOT/checkpoints/INCARNATION/{roster, mark, *.manifest, *.list, *.piece, *.veto, *.refused}
//     ROOT/drafts/INCARNATION/
//
// The one folder in `checkpoints` bears its owner's name, and a successor takes it by renaming it.
// A backup that is unpacked there may add another, whose files count too, and are then moved over.
// The successor removes the owner's gate, so whatever a paused owner does on waking fails.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sbx/error.hpp"
#include "store/format/records.hpp"
#include "store/gate.hpp"
#include "store/piece_ids.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kCheckpointsFolder = "checkpoints";
inline constexpr const char* kEventsName = "events.jsonl";
inline constexpr const char* kFoldersName = "folders";

/// What a store holds, going by names. A damaged roster or mark counts as none.
struct Inventory {
  Incarnation owner;
  std::optional<Start> start;
  std::optional<Mark> mark;
  /// Of an output folder: the last save that was begun in it. Of a machine's store: the last that
  /// the folder's disk failed to note.
  std::optional<SetId> reached;
  std::optional<SetId> noted;   ///< See `Reached`.
  bool has_same_stamp = false;  ///< As when `reached` was written.
  std::vector<SetId> manifests;
  std::vector<SetId> lists;
  PieceIds pieces;
  std::vector<SetId> vetoes;         ///< Checkpoints of a cut that another run could not read.
  std::vector<SetId> refusals;       ///< A start was refused that had saved up to that step.
  std::vector<std::string> damaged;  ///< Of the roster and the mark.
  bool has_gate = false;             ///< After a claim: whether the disk had room for it.

  /// Whether it has a manifest of that `Incarnation::run`.
  bool holds_run(std::uint64_t run) const;
  static auto fields(auto& s) {
    return std::tie(s.owner, s.start, s.mark, s.reached, s.noted, s.has_same_stamp, s.manifests,
                    s.lists, s.pieces, s.vetoes, s.refusals, s.damaged, s.has_gate);
  }
};

/// What to delete: the sets up to `horizon` that are not listed. The horizon makes it harmless to
/// carry the order out late, when newer sets have come.
struct Retention {
  SetId horizon;
  std::vector<SetId> manifests;
  std::vector<SetId> pieces;
  std::vector<PieceId> surplus{};  ///< These go too, although their sets stay.

  /// Keeps what `other` keeps too.
  void add(const Retention& other) {
    manifests.insert(manifests.end(), other.manifests.begin(), other.manifests.end());
    pieces.insert(pieces.end(), other.pieces.begin(), other.pieces.end());
  }
  static auto fields(auto& s) { return std::tie(s.horizon, s.manifests, s.pieces, s.surplus); }
};

/// What a new store takes from another, so that a run can go on from there and leave that one
/// whole.
struct BranchFiles {
  struct File {
    std::string name;
    Buffer bytes;
    static auto fields(auto& s) { return std::tie(s.name, s.bytes); }
  };

  Incarnation founder;  ///< Of the new run. It never ran.
  std::vector<File> manifests;
  std::vector<SetId> sets;  ///< Whose pieces and lists are wanted.
  static auto fields(auto& s) { return std::tie(s.founder, s.manifests, s.sets); }
};

/// Whether an order to delete still stands. A process that was stopped may have been replaced, and
/// a successor that runs without this machine cannot fence its store. Any thread may ask.
using Lease = std::function<bool()>;

/// An empty file that never changes. No copy can have its change time, and a copy has its
/// modification time only if it has kept those of all files.
inline constexpr const char* kStampName = "stamp";

enum class Sync : std::uint8_t { no, yes, with_name, last = with_name };

/// A file that was read or written lately may be sound in memory, and damaged on the disk.
enum class Reading : std::uint8_t { cached, from_disk, last = from_disk };

/// Of the first `size` bytes of a file, with the checksum chained as for a piece.
struct Digest {
  std::int64_t size = 0;
  std::uint64_t checksum = 0;
  bool operator==(const Digest&) const = default;
};

/// Where a store lies, whatever it is called.
struct Location {
  std::string path;  ///< With no links in it. Empty if it does not exist.
  /// Of the nearest folder that exists. Machines that share the store see the same.
  std::string stamp;
  /// False for a copy, and nothing if no inode was noted in it. See `Store::note_inode`.
  std::optional<bool> is_original;
  std::string archive;  ///< What was noted with that.
  static auto fields(auto& s) { return std::tie(s.path, s.stamp, s.is_original, s.archive); }
};

/// For a machine that finds its store in use by another.
Error shared_by_machines(const Path& root);

/// Every call blocks on the disk. Failures throw; `check_fence` tells whether a successor is why.
class Store {
 public:
  /// Without an incarnation it only reads, from whichever folder is there.
  Store(FileSystem& files, Path root, std::optional<Incarnation> self = {});

  FileSystem& files() const { return *files_; }
  Store through(FileSystem& files) const { return {files, root_, self_}; }
  const Path& root() const { return root_; }

  /// The latest incarnation to have claimed it.
  std::optional<Incarnation> owner() const;
  Inventory inventory() const;
  /// The same as one with no incarnation sees it, which no owner can fence.
  Inventory as_stranger() const { return Store(*files_, root_).inventory(); }
  /// At most `count` bytes.
  Buffer read(const std::string& name, std::int64_t offset, std::int64_t count) const;
  Buffer read_record(const std::string& name) const;
  /// Adds the file's next segment, if it has one.
  Digest digest(const std::string& name, Digest so_far, Reading reading) const;

  /// Makes a new store at `root` on the same disk, or adds to one. Files never change, so the two
  /// share them. If some cannot be linked it does the rest, and then throws.
  void branch(const Path& root, const BranchFiles& taken) const;
  /// Gives another store of the same run hard links to the files of these sets that it lacks.
  void lend(const std::set<SetId>& sets, const Store& other) const;

  /// Takes the store over, or throws `Exit::fenced` if a later incarnation has it.
  Inventory claim() const;
  /// The same for a store that may be this incarnation's already. It makes the gate if the disk was
  /// full before, or if a purge has taken it.
  Inventory reclaim() const;
  void check_fence() const;
  /// Only a hint, which no promise rests on. See `FileSystem::occupy`.
  std::shared_ptr<void> occupy() const { return files_->occupy(root_ / kCheckpointsFolder); }
  bool is_occupied() const { return owner() && files_->is_occupied(root_ / kCheckpointsFolder); }

  /// A file is written under a name of its own for each attempt, which `nonce` gives, and appears
  /// whole and durable when it is published.
  void write_draft(const std::string& name, std::uint64_t nonce, std::int64_t offset,
                   std::span<const std::byte> bytes) const;
  void publish(const std::string& name, std::uint64_t nonce) const;
  void discard(const std::string& name, std::uint64_t nonce) const;
  void put(const std::string& name, std::uint64_t nonce, std::span<const std::byte> bytes) const;

  /// Deletes while the lease holds. Returns how many files went.
  std::int64_t prune(const Retention& retention, const Lease& lease) const;

  /// Writes and deletes a small file, to see how long that takes.
  void probe(std::uint64_t nonce) const;
  /// Throws unless the next start could claim the store and read it, as it can a full one.
  void attest(std::uint64_t nonce) const;
  /// Adds to a text file in the root.
  void add_line(const std::string& name, const std::string& line, Sync sync) const;
  /// Adds to the list of output folders, unless it has the line.
  void note_folder(const std::string& line) const;
  /// That list, or an empty text.
  std::string folders() const;
  /// Notes which folder on its disk the root is, and its run's archive, unless a note is there and
  /// not to be replaced. A move keeps the inode, and a copy does not.
  void note_inode(const Path& archive, std::uint64_t nonce, bool replaces) const;
  Location locate() const;
  /// Whether the log shows files deleted after a run's end, which is how 0.2 erased frames then.
  /// Nothing if it shows no end.
  std::optional<bool> erased_after_end() const;

  /// Adds to a scratch file, which is never synced. `discard(name, 0)` or the next start deletes
  /// it.
  void stash(const std::string& name, std::span<const std::byte> bytes) const;
  Buffer read_stash(const std::string& name, std::int64_t offset, std::int64_t count) const;

 private:
  /// Those that have a folder, the latest first.
  std::vector<Incarnation> holders() const;
  /// Gives the file's path to `call`. If it is gone, that tries the folders of earlier owners.
  template <class Call>
  auto with_file(const std::string& name, const Call& call) const;
  Path folder_of(const Incarnation& incarnation) const;
  Path folder() const;
  Gate gate() const { return {*files_, root_, self_.value()}; }
  Path draft(const std::string& name, std::uint64_t nonce) const;
  Inventory list(const Incarnation& holder) const;
  void create() const;
  void take_over() const;
  Inventory open() const;
  /// The same after the gate has gone.
  Inventory reopen() const;
  /// Makes a file in the gate, and the gate again if need be.
  template <class Write>
  void in_gate(const Write& write) const;
  std::string inode_line() const;
  /// Empty if there is none.
  std::string inode_note() const;
  /// Of a file in the root, or empty.
  std::string text_of(const std::string& name) const;
  /// By name, from the records in all folders.
  std::map<std::string, Digest> listed_pieces() const;
  /// A piece that nothing lists does not count as whole.
  bool is_whole(const std::string& name, const std::map<std::string, Digest>& listed) const;
  void merge_earlier_folders() const;

  FileSystem* files_;
  Path root_;
  std::optional<Incarnation> self_;
};

}  // namespace sbx::checkpoint
