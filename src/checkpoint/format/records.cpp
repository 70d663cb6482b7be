#include "checkpoint/format/records.hpp"

#include <algorithm>

#include "base/checksum.hpp"
#include "checkpoint/format/header.hpp"
#include "sbx/error.hpp"

namespace sbx::checkpoint {
namespace {

/// Keeps every sum and product over a manifest inside 64 bits.
constexpr double kMostBytes = 0x1p60;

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
  return std::ranges::all_of(manifest.sets, indexed) && !manifest.sets.empty() &&
         !manifest.state().is_of_series() && std::ranges::all_of(manifest.sets, whole) &&
         std::all_of(manifest.sets.begin() + 1, manifest.sets.end(), single) &&
         manifest.summary.items.size() == manifest.state().items.size();
}

bool consistent(const Roster& roster) { return !roster.groups.empty(); }
bool consistent(const Mark& /*mark*/) { return true; }

/// The lowest format that can hold the record.
std::uint32_t version_of(const Manifest& manifest) { return manifest.series.empty() ? 1 : 2; }
std::uint32_t version_of(const Roster& roster) { return roster.failed.count == 0 ? 1 : 2; }
std::uint32_t version_of(const Mark& /*mark*/) { return 1; }

/// What each format after the first appends to the one before.
template <class Record>
auto additions(Record& record) {
  using Plain = std::remove_const_t<Record>;
  if constexpr (std::same_as<Plain, Manifest>) {
    return std::tie(record.series);
  } else if constexpr (std::same_as<Plain, Roster>) {
    return std::tie(record.failed);
  } else {
    return std::tuple();
  }
}

template <class Record>
void visit_additions(Record& record, std::uint32_t version, const auto& visit) {
  [[maybe_unused]] std::uint32_t format = 1;
  std::apply([&](auto&... added) { ((++format <= version ? visit(added) : void()), ...); },
             additions(record));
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
  Serial::write(out, record);
  visit_additions(record, version, [&](const auto& added) { Serial::write(out, added); });
  out.put(base::checksum(bytes));
  return bytes;
}

template <class Record>
Record unseal(std::span<const std::byte> bytes) {
  // The checksum comes first, so that a flipped version is damage and not a later format.
  base::ByteReader file(bytes, Record::kWhat);
  const auto body = file.get_bytes(bytes.size() - std::min(bytes.size(), sizeof(std::uint64_t)));
  if (file.get<std::uint64_t>() != base::checksum(body)) file.fail("its checksum is wrong");

  base::ByteReader in(body, Record::kWhat);
  Record record{};
  const auto version =
      read_header(in, Record::kMagic, 1 + std::tuple_size_v<decltype(additions(record))>);
  Serial::read(in, record);
  visit_additions(record, version, [&](auto& added) { Serial::read(in, added); });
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
template Buffer seal(const Roster&);
template Buffer seal(const Mark&);
template Manifest unseal(std::span<const std::byte>);
template Roster unseal(std::span<const std::byte>);
template Mark unseal(std::span<const std::byte>);
template std::optional<Manifest> unseal_if_whole(std::span<const std::byte>);
template std::optional<Roster> unseal_if_whole(std::span<const std::byte>);
template std::optional<Mark> unseal_if_whole(std::span<const std::byte>);

std::map<std::int64_t, SeriesIndex::Frame> SeriesIndex::frames() const {
  std::map<std::int64_t, Frame> found;
  for (const Part& part : parts) {
    for (std::int64_t n = 0; n < std::ssize(part.steps); ++n) {
      if (const auto step = part.steps[n]) found[*step] = {part.set, n};
    }
  }
  return found;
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
