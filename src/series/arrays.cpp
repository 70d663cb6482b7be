#include "series/arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <numbers>
#include <set>

#include "codec/field/field_codec.hpp"
#include "sbx/complex.hpp"
#include "series/steps.hpp"
#include "series/stored_traces.hpp"

namespace sbx::series {

using checkpoint::Item;
using checkpoint::ItemKind;
using checkpoint::PieceSet;
using Kind = StoredArray::Kind;

namespace {

/// An item counts reals, and an array its own values.
StoredArray array_of(const Item& item) {
  const int reals = item.is_complex ? 2 : 1;
  const Kind of_state = item.kind == ItemKind::field ? Kind::field : Kind::wave_pair;
  return {.name = item.name,
          .kind = item.kind == ItemKind::series ? Kind::series : of_state,
          .grid = {item.grid[0], item.grid[1], item.grid[2] / reals},
          .value_bytes = item.value_bytes * reals,
          .is_complex = item.is_complex};
}

}  // namespace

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
      fmt::format("the frame of step {} of {} is on none of these machines. If some are away, "
                  "bring them back and give the same command again. If it was erased after the "
                  "run's end, or lost with every machine that held it, start over with new stores",
                  step, name)};
}

Arrays::Arrays(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest)
    : catalog_(&catalog), manifest_(&manifest) {
  std::map<checkpoint::SetId, const PieceSet*> parts;
  for (const PieceSet& set : manifest.sets) {
    if (set.is_of_series()) parts[set.id] = &set;
    for (std::size_t i = 0; i < set.items.size(); ++i) {
      const Item& item = set.items[i];
      if (item.kind != ItemKind::field && item.kind != ItemKind::wave_pair) continue;
      if (!is_the_clients(item)) continue;
      const bool is_taken = manifest.series_named(item.name) != nullptr ||
                            std::ranges::count(all_, item.name, &StoredArray::name) > 0;
      all_.emplace_back(array_of(item)).stored_bytes = stored_bytes(set);
      if (is_taken) all_.back().name += &set == &manifest.state() ? ".state" : ".kept";
      locations_.push_back({{0, {&set, i, 0}}});
      if (item.kind == ItemKind::wave_pair) locations_.back()[1] = {&set, i, 1};
    }
  }
  for (const checkpoint::SeriesIndex& index : manifest.series) {
    if (index.is_stream()) continue;
    all_.push_back(array_of(index.item));
    for (const auto& part : index.parts) {
      if (const PieceSet* set = parts[part.set]) all_.back().stored_bytes += stored_bytes(*set);
    }
    auto& locations = locations_.emplace_back();
    for (const auto& [step, frame] : index.frames()) {
      if (!std::ranges::binary_search(manifest.discarded, frame.set))
        locations[step] = {parts[frame.set], 0, frame.number};
    }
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
  if (has_traces(*manifest_)) names.emplace_back(kTracesName);
  throw Error(Exit::bad_input, fmt::format("step {} has no such array; it has: {}",
                                           step_of(*manifest_), fmt::join(names, ", ")));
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
  const int reals = named(name).is_complex ? 2 : 1;
  for (const auto& piece : location.set->pieces) {
    Box& box = all.emplace_back(piece.boxes[location.item]);
    box.origin[2] /= reals;
    box.extent[2] /= reals;
  }
  return all;
}

// Up to 0.7 each real of a complex value had the whole of an absolute bound.
double Arrays::bound_of(const StoredArray& series) const {
  const checkpoint::SeriesIndex& index = *manifest_->series_named(series.name);
  if (!series.is_complex || index.norm != Norm::absolute) return index.bound;
  double most = 0;
  std::set<const checkpoint::PieceSet*> seen;
  for (const std::int64_t frame : series.frames) {
    const auto [set, item, number] = locate(series.name, frame);
    if (!seen.insert(set).second) continue;
    for (int p = 0; p < std::ssize(set->pieces); ++p) {
      if (volume(set->pieces[p].boxes[item].extent) == 0) continue;
      const codec::FramesDecoder piece(catalog_->section(*set, item, p), index.item.grid);
      most = std::max(most, piece.max_error());
    }
  }
  return most > index.bound / std::numbers::sqrt2 ? index.bound * std::numbers::sqrt2 : index.bound;
}

template <class T>
void Arrays::read(const std::string& name, std::int64_t frame, const Box& box,
                  std::span<T> values) {
  constexpr bool kIsComplex = !std::floating_point<T>;
  const StoredArray& array = named(name);
  if (array.value_bytes != sizeof(T) || array.is_complex != kIsComplex) {
    throw Error(Exit::bad_input,
                fmt::format("{} holds {}{}", array.name, array.is_complex ? "complex" : "float",
                            8 * array.value_bytes));
  }
  if (const auto complaint =
          complaint_of_box({.name = array.name, .grid = array.grid}, box, values.size());
      !complaint.empty()) {
    throw Error(Exit::bad_input, complaint);
  }
  if constexpr (kIsComplex) {
    decode(locate(name, frame), as_reals(box), as_reals(values));
  } else {
    decode(locate(name, frame), box, values);
  }
}

template <class T>
void Arrays::decode(const Location& location, const Box& box, std::span<T> values) {
  const Item& item = location.set->items[location.item];
  const auto section = [&](int p) { return catalog_->section(*location.set, location.item, p); };
  std::ranges::fill(values, T{});
  if (std::exchange(open_, location.set) != location.set) decoders_.clear();
  std::vector<T> other_level(item.kind == ItemKind::wave_pair ? values.size() : 0);
  for (int p = 0; p < std::ssize(location.set->pieces); ++p) {
    if (volume(intersect(location.set->pieces[p].boxes[location.item], box).extent) == 0) {
      decoders_.erase(p);
    } else if (item.kind == ItemKind::series) {
      if (!decoders_.contains(p)) decoders_.try_emplace(p, section(p), item.grid);
      decoders_.at(p).decode(location.number, box, values);
    } else if (location.number == 0) {
      codec::decode_field<T>(section(p), box, values, other_level);
    } else {
      codec::decode_field<T>(section(p), box, other_level, values);
    }
  }
}

template void Arrays::read(const std::string&, std::int64_t, const Box&, std::span<float>);
template void Arrays::read(const std::string&, std::int64_t, const Box&, std::span<double>);
template void Arrays::read(const std::string&, std::int64_t, const Box&,
                           std::span<std::complex<float>>);
template void Arrays::read(const std::string&, std::int64_t, const Box&,
                           std::span<std::complex<double>>);

}  // namespace sbx::series
