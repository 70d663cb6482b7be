// The small files of a store. Each is written once, whole, and ends in its own checksum.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sbx/state.hpp"
#include "store/format/cut.hpp"
#include "store/format/names.hpp"
#include "store/format/serial.hpp"

namespace sbx::checkpoint {

inline constexpr std::int64_t kMostRecordBytes = std::int64_t{1} << 30;

enum class ItemKind : std::uint8_t { bytes, field, wave_pair, series, last = series };

/// Something that the client protects.
struct Item {
  std::string name;
  ItemKind kind = ItemKind::bytes;
  int value_bytes = 1;
  Index3 grid{};
  /// Tells readers that the values pair up along the last axis. All else here counts reals.
  bool is_complex = false;

  /// Whether the one loads into the other. Stores of 0.2 have complex data with no mark.
  bool operator==(const Item& other) const {
    return std::tie(name, kind, value_bytes, grid) ==
           std::tie(other.name, other.kind, other.value_bytes, other.grid);
  }

  struct Stored {
    enum class Code : std::uint8_t { complex_field = 4, complex_series, last = complex_series };
    std::string name;
    Code code{};  ///< An `ItemKind`, if the item is not complex.
    int value_bytes = 1;
    Index3 grid{};
    static auto fields(auto& s) { return std::tie(s.name, s.code, s.value_bytes, s.grid); }
  };
  Stored stored() const;
  static Item from_stored(Stored stored);
};

/// Whether a grid and a box that count reals could be complex.
constexpr bool holds_pairs(const Index3& grid, const Box& box) {
  return grid[2] % 2 == 0 && box.origin[2] % 2 == 0 && box.extent[2] % 2 == 0;
}
inline constexpr const char* kNotInPairs =
    "it is complex, so its grid and its box must count reals: use sbx::as_reals on both";

struct PieceEntry {
  std::vector<Box> boxes;  ///< One for each item. That of n bytes is 1 x 1 x n.
  std::int64_t size = 0;
  std::uint64_t checksum = 0;
  std::vector<int> holders;  ///< Places in `Manifest::machines`.

  static auto fields(auto& s) { return std::tie(s.boxes, s.size, s.checksum, s.holders); }
};

struct PieceSet {
  SetId id;
  std::vector<Item> items;
  std::vector<PieceEntry> pieces;  ///< By saving rank.

  bool is_of_series() const { return !items.empty() && items[0].kind == ItemKind::series; }
  static auto fields(auto& s) { return std::tie(s.id, s.items, s.pieces); }
};

/// What was measured of one item, in one piece or in all.
struct Measures {
  double max_error = 0;     ///< No value is further off.
  double error_energy = 0;  ///< What restoring it costs the run's budget.
  /// Of a wave pair, before it was coded. NaN if its medium has changed since the restore.
  double kinetic_energy = 0;

  static auto fields(auto& s) { return std::tie(s.max_error, s.error_energy, s.kinetic_energy); }
};

/// Where the frames of a series are.
struct SeriesIndex {
  /// A set of frames.
  struct Part {
    SetId set;
    std::vector<std::optional<std::int64_t>> steps;  ///< Of each frame; none once it is erased.
    static auto fields(auto& s) { return std::tie(s.set, s.steps); }
  };
  struct Frame {
    SetId set;
    std::int64_t number = 0;
  };

  Item item;
  int copies = 0;
  double peak = 0;  ///< The largest squared norm so far. Of a stream, the steps that it has.
  std::vector<Part> parts;
  /// What the frames were coded under. Formats 1 and 2 do not say.
  Norm norm = Norm::lossless;
  double bound = 0;
  double floor = 0;
  /// Whether the program gave `copies`. Otherwise they follow each start's setting. From format 4.
  bool has_own_copies = false;

  /// Whether the parts hold a file of the program's, and no field.
  bool is_stream() const { return item.value_bytes == 1; }
  /// By step.
  std::map<std::int64_t, Frame> frames() const;
  static auto fields(auto& s) { return std::tie(s.item, s.copies, s.peak, s.parts); }
};

/// The pieces of one part of a series, written once so that no manifest need repeat them.
struct PartList {
  static constexpr std::string_view kMagic = "SBXPARTS";
  static constexpr std::string_view kWhat = "list of pieces";
  static constexpr std::uint32_t kLatest = 1;

  PieceSet set;  ///< With no holders, since those change.

  static PartList of(PieceSet set);
  static auto fields(auto& s) { return std::tie(s.set); }
};

/// The run as a whole at a checkpoint.
struct Summary {
  Buffer ledger;
  double energy = 0;
  std::vector<Measures> items;           ///< Those of the state.
  Cut cut{};                             ///< These two are in format 4.
  std::vector<std::uint64_t> spectra{};  ///< See `FieldLayouts::digests`.

  double error_energy() const;
  static auto fields(auto& s) { return std::tie(s.ledger, s.energy, s.items); }
};

/// Whether an output folder had files of the program's at a save, which no store can write again.
enum class OwnFiles : std::uint8_t {
  none_known,
  on_first_machine,  ///< No other machine of the job saw that folder.
  in_shared_folder,
  last = in_shared_folder,
};

/// A checkpoint. It exists only once every piece that it lists is durable.
struct Manifest {
  static constexpr std::string_view kMagic = "SBXMANIF";
  static constexpr std::string_view kWhat = "manifest";
  static constexpr std::uint32_t kLatest = 10;

  std::string fingerprint;
  std::optional<SetId> parent;
  Summary summary;
  std::vector<std::string> machines;
  /// The state, then the kept ones. In format 2, and from a `Catalog`, the parts of series too.
  std::vector<PieceSet> sets;
  std::vector<SeriesIndex> series;  ///< From format 2 on. The rest is from format 3 on.
  /// Of one that was saved after the run's end, and shares its state with the one before.
  std::optional<SetId> own_id;
  std::vector<SetId> missing;    ///< Parts that could not be read when it was saved.
  std::vector<SetId> discarded;  ///< Parts that were erased after the run's end. Sorted.
  std::vector<std::string> former_machines;   ///< Which may still hold parts.
  bool is_from_other_machines = false;        ///< Not stored: they now share the ranks otherwise.
  std::uint64_t alias = 0;                    ///< Of a branch of a run in turn. From format 5 on.
  OwnFiles own_files = OwnFiles::none_known;  ///< At this or an earlier save. From format 8 on.
  /// The machines in whose own output folders the program had written. From format 9 on.
  std::vector<std::string> writers;
  std::int64_t saves = 0;  ///< Of a large job, up to this one. From format 10 on.

  struct Part {
    SetId set;
    const SeriesIndex* series = nullptr;
  };
  /// Those that are not discarded.
  std::vector<Part> parts() const;
  /// Sorts `discarded`, and drops from it what no series lists.
  void tidy_discarded();
  /// Format 2 has no word for a discarded part: it only has no files, like a lost one. `logs` has
  /// `Store::erased_after_end` of each machine. If none knows, only the last parts of a series
  /// count as erased, since a purge takes the oldest.
  std::set<SetId> erased_inline_parts(const std::function<bool(const PieceSet&)>& has_no_files,
                                      const std::vector<std::optional<bool>>& logs) const;
  /// Moves them from `sets` to `discarded`.
  void discard_inline_parts(const std::set<SetId>& erased);

  const PieceSet& state() const { return sets.front(); }
  const SetId& id() const { return own_id ? *own_id : state().id; }
  /// What its partners' cuts call the run. A branch keeps its original's name there.
  std::uint64_t name_in_cuts() const { return alias != 0 ? alias : id().incarnation.run(); }
  /// Those that the set was saved with. A few pieces of a state may have had more than the rest.
  int copies_of(const PieceSet& set) const;
  /// Without the extra one, which gives way on full disks.
  int least_copies_of(const SeriesIndex& index) const;
  int least_copies_of(const PieceSet& set) const;
  /// Null if there is none of that name.
  const SeriesIndex* series_named(const std::string& name) const;
  static auto fields(auto& s) {
    return std::tie(s.fingerprint, s.parent, s.summary, s.machines, s.sets);
  }
};

/// The part of a roster whose size does not grow with the machines.
struct Start {
  Incarnation incarnation;
  std::string fingerprint;
  std::int64_t vote = 0;      ///< The last number that a launcher voted, or 0.
  std::int64_t restarts = 0;  ///< Starts before this one.

  static auto fields(auto& s) { return std::tie(s.incarnation, s.fingerprint, s.vote, s.restarts); }
};

/// The starts that have failed since the last one that ended in good order.
struct FailedStarts {
  std::int64_t count = 0;
  std::int64_t fruitless = 0;  ///< The latest of them, which saved nothing.
  /// The steps that the run went back to after its latest failures, which outlast a good end.
  /// They end a roster of format 4.
  std::vector<std::int64_t> steps{};

  static auto fields(auto& s) { return std::tie(s.count, s.fruitless); }
};

/// The job of `sbx node` that has made a start.
struct Launch {
  std::string list{};  ///< A digest of its members. Empty under any other launcher.
  std::string job{};
  std::int64_t successions = 0;  ///< How often a place in that list had changed hands.

  bool operator==(const Launch&) const = default;
  static auto fields(auto& s) { return std::tie(s.list, s.job, s.successions); }
};

/// The machines of an incarnation, recorded before its first step.
struct Roster {
  static constexpr std::string_view kMagic = "SBXROSTR";
  static constexpr std::string_view kWhat = "roster";
  static constexpr std::uint32_t kLatest = 7;

  Start start;
  /// The next start needs a majority of each group. The first is this incarnation's machines. Those
  /// of earlier ones follow until a majority of the first has the roster.
  std::vector<std::vector<std::string>> groups;
  /// With this start, until it ends in good order. It follows the other fields in format 2.
  FailedStarts failed;
  std::string archive{};  ///< Its path, while it may lack a save. From format 3 on.
  /// In its place once the start has ended with all archived, and that checkpoint. From format 5
  /// on.
  std::string archived_in{};
  SetId archived{};
  Launch launch{};  ///< Of a run with an archive. From format 6 on.
  /// A piece of a kept array has had no good copy since the last save, so a start reads them all.
  /// From format 7 on.
  bool has_met_loss = false;
  /// A start has met a bad copy, and none has read all frames since. From format 7 on.
  bool has_met_damage = false;

  static auto fields(auto& s) { return std::tie(s.start, s.groups); }
};

/// Left outside the machines' stores, to say that a checkpoint was saved.
struct Mark {
  static constexpr std::string_view kMagic = "SBXMARK.";
  static constexpr std::string_view kWhat = "mark";
  static constexpr std::uint32_t kLatest = 1;

  std::string fingerprint;
  SetId saved;

  static auto fields(auto& s) { return std::tie(s.fingerprint, s.saved); }
};

/// The last save that was begun in an output folder, and the files that the folder had then.
struct Reached {
  static constexpr std::string_view kMagic = "SBXREACH";
  static constexpr std::string_view kWhat = "list of files";
  static constexpr std::uint32_t kLatest = 2;

  struct File {
    std::string name;  ///< Relative to the folder.
    std::int64_t size = 0;
    std::int64_t modified_ns = 0;
    static auto fields(auto& s) { return std::tie(s.name, s.size, s.modified_ns); }
  };

  SetId save;
  std::int64_t stamp_modified_ns = 0;
  std::int64_t stamp_changed_ns = 0;
  std::vector<File> files{};
  /// For each of those, the checksums that it had at the last saves which found it changed, the
  /// latest first. Empty for one that was not read. From format 2 on.
  std::vector<std::vector<std::uint64_t>> versions{};
  /// The later birth of that `.sbx` and its stamp, if known. From format 2 on, as are the rest.
  std::int64_t born_ns = 0;
  std::int64_t youngest_ns = 0;  ///< The latest birth of a listed file.
  std::optional<SetId> noted{};  ///< In a machine's store: this start's last that the folder took.
  std::string folder{};          ///< The one that was listed.

  static auto fields(auto& s) {
    return std::tie(s.save, s.stamp_modified_ns, s.stamp_changed_ns, s.files);
  }
};

/// How far failed starts have got with reading an archived checkpoint's files again.
struct Reread {
  static constexpr std::string_view kMagic = "SBXREREA";
  static constexpr std::string_view kWhat = "note of a reading";
  static constexpr std::uint32_t kLatest = 1;

  struct Set {
    SetId id;
    int files = 0;  ///< Its first so many were sound.
    static auto fields(auto& s) { return std::tie(s.id, s.files); }
  };

  SetId checkpoint;
  std::int64_t restarts = 0;  ///< Of the start that wrote this.
  std::vector<Set> sets{};

  static auto fields(auto& s) { return std::tie(s.checkpoint, s.restarts, s.sets); }
};

/// Which run wrote a stream's file.
struct StreamNote {
  static constexpr std::string_view kMagic = "SBXSTREA";
  static constexpr std::string_view kWhat = "note of a stream";
  static constexpr std::uint32_t kLatest = 1;

  std::uint64_t run = 0;
  std::string folder;  ///< The run's output folder, relative to the file's.
  bool is_whole = false;
  std::optional<SetId> last_part{};  ///< Of a whole file.

  static auto fields(auto& s) { return std::tie(s.run, s.folder, s.is_whole, s.last_part); }
};

/// `Record` is any struct above that has a `kMagic`.
template <class Record>
Buffer seal(const Record& record);

/// Throws `Exit::halted` if it is damaged, and `Exit::bad_input` if it has a later format.
template <class Record>
Record unseal(std::span<const std::byte> bytes);

/// The same, but a damaged record gives nothing.
template <class Record>
std::optional<Record> unseal_if_whole(std::span<const std::byte> bytes);

/// Throws `Exit::halted` rather than give a file that could not be read back.
template <class Record>
Buffer seal_readable(const Record& record) {
  Buffer bytes = seal(record);
  std::ignore = unseal<Record>(bytes);
  return bytes;
}

std::int64_t stored_bytes(const PieceSet& set);
std::int64_t raw_bytes(const Item& item, const Box& box);
std::int64_t raw_bytes(const PieceSet& set);

}  // namespace sbx::checkpoint
