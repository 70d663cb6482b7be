#include "series/arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "checkpoint/format/piece.hpp"
#include "codec/field/field_codec.hpp"

namespace sbx::series {

using checkpoint::Item;
using checkpoint::ItemKind;
using checkpoint::PieceSet;
using Kind = StoredArray::Kind;

bool lies_in(const Box& box, const Index3& grid) {
  return std::ranges::min(box.extent) == 0 || intersect(box, {{}, grid}) == box;
}

std::string complaint_of_box(const Item& item, const Box& box, std::size_t size) {
  if (lies_in(box, item.grid) && std::cmp_equal(size, volume(box.extent))) return {};
  return fmt::format(
      "{}: the box of {} at {} must lie in the grid of {}, and the array has {} values for it",
      item.name, fmt::join(box.extent, " x "), fmt::join(box.origin, ", "),
      fmt::join(item.grid, " x "), size);
}

Error no_such_frame(const std::string& name, std::int64_t step,
                    const std::vector<std::int64_t>& steps) {
  const std::string held =
      steps.empty() ? "none"
                    : fmt::format("{}, from {} to {}", steps.size(), steps.front(), steps.back());
  return {Exit::bad_input, fmt::format("{} has no frame of step {}; it has {}", name, step, held)};
}

Error lost_frame(const std::string& name, std::int64_t step) {
  return {
      Exit::bad_input,
      fmt::format("the frame of step {} of {} was erased after the run's end, or lost with every "
                  "machine that held it. To make it again, start over with new stores",
                  step, name)};
}

Arrays::Arrays(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest)
    : catalog_(&catalog), manifest_(&manifest) {
  std::map<checkpoint::SetId, const PieceSet*> parts;
  for (const PieceSet& set : manifest.sets) {
    if (set.is_of_series()) parts[set.id] = &set;
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      const auto& [name, kind, value_bytes, grid, is_complex] = set.items[i];
      if (kind != ItemKind::field && kind != ItemKind::wave_pair) continue;
      all_.push_back({name,
                      kind == ItemKind::field ? Kind::field : Kind::wave_pair,
                      grid,
                      value_bytes,
                      {},
                      stored_bytes(set)});
      locations_.push_back({{0, {&set, i, 0}}});
      if (kind == ItemKind::wave_pair) locations_.back()[1] = {&set, i, 1};
    }
  }
  for (const checkpoint::SeriesIndex& index : manifest.series) {
    all_.push_back({index.item.name, Kind::series, index.item.grid, index.item.value_bytes});
    for (const auto& part : index.parts) {
      if (const PieceSet* set = parts[part.set]) all_.back().stored_bytes += stored_bytes(*set);
    }
    auto& locations = locations_.emplace_back();
    for (const auto& [step, frame] : index.frames())
      locations[step] = {parts[frame.set], 0, frame.number};
  }
  for (std::size_t i = 0; i < all_.size(); ++i) {
    for (const auto& [frame, location] : locations_[i]) all_[i].frames.push_back(frame);
  }
}

const StoredArray& Arrays::named(const std::string& name) const {
  std::vector<std::string> names;
  for (const StoredArray& array : all_) {
    if (name.empty() || array.name == name) return array;
    names.push_back(array.name);
  }
  throw Error(Exit::bad_input, fmt::format("step {} has no such array; it has: {}",
                                           manifest_->id().step, fmt::join(names, ", ")));
}

Arrays::Location Arrays::locate(const std::string& name, std::int64_t frame) const {
  const StoredArray& array = named(name);
  const auto& locations = locations_[&array - all_.data()];
  const auto found = locations.find(frame);
  if (found == locations.end()) throw no_such_frame(array.name, frame, array.frames);
  if (found->second.set == nullptr) throw lost_frame(array.name, frame);
  return found->second;
}

std::vector<Box> Arrays::boxes(const std::string& name, std::int64_t frame) const {
  const Location location = locate(name, frame);
  std::vector<Box> all;
  for (const auto& piece : location.set->pieces) all.push_back(piece.boxes[location.item]);
  return all;
}

checkpoint::Buffer Arrays::section(const Location& location, int piece) const {
  const checkpoint::PieceId id{location.set->id, piece};
  const auto found = catalog_->read(*location.set, piece, checkpoint::Catalog::Copies::first_good);
  if (found.good_copies == 0) {
    throw Error(Exit::halted,
                fmt::format("{} has no good copy here. Give the stores of all machines, or "
                            "open them again if a job has deleted it",
                            piece_name(id)));
  }
  const auto bytes = checkpoint::parse_piece(found.file, id).at(location.item);
  return {bytes.begin(), bytes.end()};
}

template <class T>
void Arrays::read(const std::string& name, std::int64_t frame, const Box& box,
                  std::span<T> values) {
  const Location location = locate(name, frame);
  const Item& item = location.set->items[location.item];
  if (const std::string complaint = complaint_of_box(item, box, values.size());
      !complaint.empty()) {
    throw Error(Exit::bad_input, complaint);
  }
  if (item.value_bytes != sizeof(T)) {
    throw Error(Exit::bad_input, fmt::format("{} holds float{}", item.name, 8 * item.value_bytes));
  }
  std::ranges::fill(values, T{});
  if (std::exchange(open_, location.set) != location.set) decoders_.clear();
  std::vector<T> other_level(item.kind == ItemKind::wave_pair ? values.size() : 0);
  for (int p = 0; p < std::ssize(location.set->pieces); ++p) {
    if (volume(intersect(location.set->pieces[p].boxes[location.item], box).extent) == 0) {
      decoders_.erase(p);
    } else if (item.kind == ItemKind::series) {
      if (!decoders_.contains(p)) decoders_.try_emplace(p, section(location, p), item.grid);
      decoders_.at(p).decode(location.number, box, values);
    } else if (location.number == 0) {
      codec::decode_field<T>(section(location, p), box, values, other_level);
    } else {
      codec::decode_field<T>(section(location, p), box, other_level, values);
    }
  }
}

template void Arrays::read(const std::string&, std::int64_t, const Box&, std::span<float>);
template void Arrays::read(const std::string&, std::int64_t, const Box&, std::span<double>);

}  // namespace sbx::series
