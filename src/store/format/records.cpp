#include "store/format/records.hpp"

#include <algorithm>
#include <set>

#include "base/checksum.hpp"
#include "sbx/error.hpp"
#include "store/format/columns.hpp"
#include "store/format/header.hpp"

namespace sbx::checkpoint {
namespace {

/// Keeps every sum and product over a manifest inside 64 bits.
constexpr double kMostBytes = 0x1p60;

/// From this format on, a manifest ends with its pieces in columns. So many ranks are worth it.
constexpr std::uint32_t kColumnsFormat = 7;
constexpr std::size_t kFewestPiecesInColumns = 16;

enum class SeriesNorm : std::uint8_t { last = static_cast<int>(Norm::l2) };

double values_in(const Index3& extent) {
  const auto side = [&](int axis) { return std::max(static_cast<double>(extent[axis]), 1.0); };
  return side(0) * side(1) * side(2);
}

bool fits(const Box& box, const Item& item) {
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const auto end = item.kind == ItemKind::bytes ? std::int64_t{1} << 60 : item.grid[axis];
    if (box.origin[axis] > end || box.extent[axis] > end - box.origin[axis]) return false;
  }
  return true;
}

bool consistent(const PieceSet& set, std::size_t machines) {
  double total = 0;
  for (const Item& item : set.items) {
    if (item.value_bytes > 8 || 16 * values_in(item.grid) > kMostBytes) return false;
  }
  for (const PieceEntry& piece : set.pieces) {
    if (!std::ranges::equal(piece.boxes, set.items, fits)) return false;
    if (std::ranges::any_of(piece.holders, [&](std::size_t m) { return m >= machines; })) {
      return false;
    }
    total += static_cast<double>(piece.size);
    for (const Box& box : piece.boxes) total += 16 * values_in(box.extent);
  }
  return !set.pieces.empty() && total <= kMostBytes;
}

bool consistent(const Manifest& manifest) {
  const auto whole = [&](const PieceSet& set) { return consistent(set, manifest.machines.size()); };
  const auto single = [](const PieceSet& set) { return set.items.size() == 1; };
  const auto indexed = [&](const PieceSet& set) {
    const SeriesIndex* index =
        set.is_of_series() ? manifest.series_named(set.items[0].name) : nullptr;
    return !set.is_of_series() || (index != nullptr && index->item == set.items[0]);
  };
  return std::ranges::all_of(manifest.sets, indexed) &&
         std::ranges::is_sorted(manifest.discarded) && !manifest.sets.empty() &&
         !manifest.state().is_of_series() && std::ranges::all_of(manifest.sets, whole) &&
         std::all_of(manifest.sets.begin() + 1, manifest.sets.end(), single) &&
         manifest.summary.items.size() == manifest.state().items.size();
}

bool consistent(const PartList& list) {
  return list.set.items.size() == 1 && list.set.is_of_series() && consistent(list.set, 0);
}

bool consistent(const Roster& roster) { return !roster.groups.empty(); }
bool consistent(const Reached& note) {
  return note.versions.empty() || note.versions.size() == note.files.size();
}
bool consistent(const auto& /*record*/) { return true; }

/// The lowest format that can hold the record.
std::uint32_t version_of(const Manifest& manifest) {
  const auto is_complex = [](const PieceSet& set) {
    return std::ranges::any_of(set.items, &Item::is_complex);
  };
  if (manifest.saves > 0) return 10;
  if (!manifest.writers.empty()) return 9;
  if (manifest.own_files != OwnFiles::none_known) return 8;
  // Format 2 alone has the parts of series among its sets.
  if (!manifest.sets.empty() && manifest.state().pieces.size() >= kFewestPiecesInColumns &&
      std::ranges::none_of(manifest.sets, &PieceSet::is_of_series))
    return kColumnsFormat;
  if (!manifest.summary.cut.partner_folders.empty()) return 6;
  if (manifest.alias != 0) return 5;
  if (!manifest.summary.cut.is_empty() || !manifest.summary.spectra.empty()) return 4;
  if (std::ranges::any_of(manifest.series, &SeriesIndex::has_own_copies)) return 4;
  if (manifest.own_id || std::ranges::any_of(manifest.sets, is_complex)) return 3;
  if (std::ranges::any_of(manifest.sets, &PieceSet::is_of_series)) return 2;
  return manifest.series.empty() ? 1 : 3;
}

std::uint32_t version_of(const Roster& roster) {
  if (roster.has_met_loss || roster.has_met_damage) return 7;
  if (!roster.launch.list.empty()) return 6;
  if (!roster.archived_in.empty()) return 5;
  if (!roster.failed.steps.empty()) return 4;
  if (!roster.archive.empty()) return 3;
  return roster.failed.count == 0 ? 1 : 2;
}

std::uint32_t version_of(const Reached& note) {
  return note.versions.empty() && note.born_ns == 0 && !note.noted ? 1 : 2;
}

std::uint32_t version_of(const auto& /*record*/) { return 1; }

/// Visits what each format after the first appends to the one before.
template <class Record>
void visit_additions(Record& record, std::uint32_t version, const auto& visit) {
  if constexpr (std::derived_from<Record, Roster>) {
    if (version >= 2) visit(record.failed);
    if (version >= 3) visit(record.archive);
    if (version >= 4) visit(record.failed.steps);
    if (version >= 5) visit(record.archived_in);
    if (version >= 5) visit(record.archived);
    if (version >= 6) visit(record.launch);
    if (version >= 7) visit(record.has_met_loss);
    if (version >= 7) visit(record.has_met_damage);
  } else if constexpr (std::derived_from<Record, Reached>) {
    if (version >= 2) visit(record.versions);
    if (version >= 2) visit(record.born_ns);
    if (version >= 2) visit(record.youngest_ns);
    if (version >= 2) visit(record.noted);
    if (version >= 2) visit(record.folder);
  } else if constexpr (std::derived_from<Record, Manifest>) {
    if (version >= 2) visit(record.series);
    if (version < 3) return;
    for (auto& index : record.series) {
      auto norm = static_cast<SeriesNorm>(index.norm);
      visit(norm);
      if constexpr (!std::is_const_v<Record>) index.norm = static_cast<Norm>(norm);
      visit(index.bound);
      visit(index.floor);
    }
    visit(record.own_id);
    visit(record.missing);
    visit(record.discarded);
    visit(record.former_machines);
    if (version < 4) return;
    visit(record.summary.cut);
    for (auto& index : record.series) visit(index.has_own_copies);
    visit(record.summary.spectra);
    if (version >= 5) visit(record.alias);
    if (version >= 6) visit(record.summary.cut.partner_folders);
    if (version >= 8) visit(record.own_files);
    if (version >= 9) visit(record.writers);
    if (version >= 10) visit(record.saves);
  }
}

template <class Record>
void write_fields(base::ByteWriter& out, const Record& record, std::uint32_t version) {
  Serial::write(out, record);
  visit_additions(record, version, [&](const auto& added) { Serial::write(out, added); });
}

void write_fields(base::ByteWriter& out, const Manifest& manifest, std::uint32_t version) {
  if (version < kColumnsFormat) return write_fields<Manifest>(out, manifest, version);
  Manifest head = manifest;
  for (PieceSet& set : head.sets) set.pieces.clear();
  write_fields<Manifest>(out, head, version);
  write_columns(out, manifest.sets);
}

}  // namespace

Item::Stored Item::stored() const {
  using enum Stored::Code;
  const auto complex = kind == ItemKind::series ? complex_series : complex_field;
  return {name, is_complex ? complex : static_cast<Stored::Code>(kind), value_bytes, grid};
}

Item Item::from_stored(Stored stored) {
  using enum Stored::Code;
  const bool is_complex = stored.code >= complex_field;
  const auto complex = stored.code == complex_series ? ItemKind::series : ItemKind::field;
  return {std::move(stored.name), is_complex ? complex : static_cast<ItemKind>(stored.code),
          stored.value_bytes, stored.grid, is_complex};
}

template <class Record>
Buffer seal(const Record& record) {
  Buffer bytes;
  base::ByteWriter out(bytes);
  const std::uint32_t version = version_of(record);
  write_header(out, Record::kMagic, version);
  write_fields(out, record, version);
  out.put(base::checksum(bytes));
  return bytes;
}

template <class Record>
Record unseal(std::span<const std::byte> bytes) {
  // The checksum comes first, so that a flipped version is damage and not a later format.
  base::ByteReader file(bytes, Record::kWhat);
  if (std::ssize(bytes) > kMostRecordBytes) file.fail("it is over the limit of 1 GiB");
  const auto body = file.get_bytes(bytes.size() - std::min(bytes.size(), sizeof(std::uint64_t)));
  if (file.get<std::uint64_t>() != base::checksum(body)) file.fail("its checksum is wrong");

  base::ByteReader in(body, Record::kWhat);
  Record record{};
  const auto version = read_header(in, Record::kMagic, Record::kLatest);
  Serial::read(in, record);
  visit_additions(record, version, [&](auto& added) { Serial::read(in, added); });
  if constexpr (std::same_as<Record, Manifest>) {
    if (version >= kColumnsFormat) read_columns(in, record.sets);
  }
  in.expect_end();
  if (!consistent(record)) in.fail("its parts disagree");
  return record;
}

template <class Record>
std::optional<Record> unseal_if_whole(std::span<const std::byte> bytes) {
  try {
    return unseal<Record>(bytes);
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    return std::nullopt;
  }
}

template Buffer seal(const Manifest&);
template Buffer seal(const PartList&);
template Buffer seal(const Roster&);
template Buffer seal(const Mark&);
template Buffer seal(const Reached&);
template Buffer seal(const Reread&);
template Buffer seal(const StreamNote&);
template Manifest unseal(std::span<const std::byte>);
template PartList unseal(std::span<const std::byte>);
template Roster unseal(std::span<const std::byte>);
template Mark unseal(std::span<const std::byte>);
template Reached unseal(std::span<const std::byte>);
template Reread unseal(std::span<const std::byte>);
template StreamNote unseal(std::span<const std::byte>);
template std::optional<Manifest> unseal_if_whole(std::span<const std::byte>);
template std::optional<PartList> unseal_if_whole(std::span<const std::byte>);
template std::optional<Roster> unseal_if_whole(std::span<const std::byte>);
template std::optional<Mark> unseal_if_whole(std::span<const std::byte>);
template std::optional<Reached> unseal_if_whole(std::span<const std::byte>);
template std::optional<Reread> unseal_if_whole(std::span<const std::byte>);
template std::optional<StreamNote> unseal_if_whole(std::span<const std::byte>);

std::map<std::int64_t, SeriesIndex::Frame> SeriesIndex::frames() const {
  std::map<std::int64_t, Frame> found;
  for (const Part& part : parts) {
    for (std::int64_t n = 0; n < std::ssize(part.steps); ++n) {
      if (const auto step = part.steps[n]) found[*step] = {part.set, n};
    }
  }
  return found;
}

PartList PartList::of(PieceSet set) {
  for (PieceEntry& piece : set.pieces) piece.holders.clear();
  return {std::move(set)};
}

std::vector<Manifest::Part> Manifest::parts() const {
  std::vector<Part> all;
  for (const SeriesIndex& index : series) {
    for (const auto& part : index.parts) {
      if (!std::ranges::binary_search(discarded, part.set)) all.push_back({part.set, &index});
    }
  }
  return all;
}

void Manifest::tidy_discarded() {
  const std::set noted(discarded.begin(), discarded.end());
  discarded.clear();
  for (const Part& part : parts()) {
    if (noted.contains(part.set)) discarded.push_back(part.set);
  }
  std::ranges::sort(discarded);
}

std::set<SetId> Manifest::erased_inline_parts(
    const std::function<bool(const PieceSet&)>& has_no_files,
    const std::vector<std::optional<bool>>& logs) const {
  const bool has_erased = std::ranges::count(logs, true) > 0;
  if (!has_erased && std::ranges::count(logs, false) > 0) return {};
  std::map<SetId, const PieceSet*> held;
  for (const PieceSet& set : sets) {
    if (set.is_of_series()) held[set.id] = &set;
  }
  std::set<SetId> erased;
  for (const SeriesIndex& index : series) {
    std::vector<SetId> gone;
    for (const auto& part : index.parts) {
      if (held.contains(part.set) && has_no_files(*held[part.set])) {
        gone.push_back(part.set);
      } else if (!has_erased) {
        gone.clear();
      }
    }
    erased.insert(gone.begin(), gone.end());
  }
  return erased;
}

void Manifest::discard_inline_parts(const std::set<SetId>& erased) {
  discarded.insert(discarded.end(), erased.begin(), erased.end());
  std::erase_if(sets, [&](const PieceSet& set) { return erased.contains(set.id); });
  tidy_discarded();
}

int Manifest::copies_of(const PieceSet& set) const {
  if (set.is_of_series()) return series_named(set.items[0].name)->copies;
  const auto own = std::ranges::find(sets, set.id, &PieceSet::id);
  std::size_t fewest = machines.size();
  for (const auto& piece : own->pieces) fewest = std::min(fewest, piece.holders.size());
  return static_cast<int>(fewest);
}

int Manifest::least_copies_of(const SeriesIndex& index) const {
  // Before format 4 it may have asked for any number but the usual one.
  const int of_state = copies_of(state());
  return index.has_own_copies || index.copies != of_state + 1 ? index.copies : of_state;
}

int Manifest::least_copies_of(const PieceSet& set) const {
  if (set.is_of_series()) return least_copies_of(*series_named(set.items[0].name));
  return std::min(copies_of(set), copies_of(state()));
}

const SeriesIndex* Manifest::series_named(const std::string& name) const {
  const auto found =
      std::ranges::find(series, name, [](const auto& index) { return index.item.name; });
  return found == series.end() ? nullptr : &*found;
}

double Summary::error_energy() const {
  double total = 0;
  for (const Measures& item : items) total += item.error_energy;
  return total;
}

std::int64_t stored_bytes(const PieceSet& set) {
  std::int64_t total = 0;
  for (const PieceEntry& piece : set.pieces) total += piece.size;
  return total;
}

std::int64_t raw_bytes(const Item& item, const Box& box) {
  return volume(box.extent) * item.value_bytes * (item.kind == ItemKind::wave_pair ? 2 : 1);
}

std::int64_t raw_bytes(const PieceSet& set) {
  std::int64_t total = 0;
  for (const PieceEntry& piece : set.pieces) {
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      total += raw_bytes(set.items[i], piece.boxes[i]);
    }
  }
  return total;
}

}  // namespace sbx::checkpoint
