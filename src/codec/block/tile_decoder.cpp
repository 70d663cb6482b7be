#include "codec/block/tile_decoder.hpp"

#include <algorithm>
#include <cmath>

#include "codec/block/dither.hpp"
#include "codec/block/groups/rice.hpp"
#include "codec/block/lattice.hpp"
#include "codec/block/transform/tile_transform.hpp"
#include "codec/block/views.hpp"

namespace sbx::codec {

template <class T>
struct TileDecoder<T>::Job {
  base::ByteReader side;
  RiceDecoder& rice;
  std::uint64_t key = 0;
  double gain = 0;
  std::uint64_t digest = 0;
};

template <class T>
void TileDecoder<T>::forget() {
  next_step_.reset();
  tiles_.clear();
  spacings_ = {};
}

template <class T>
template <class W>
void TileDecoder<T>::decode_tile(std::size_t index, bool revised, View<T> values, Job& job) {
  const TileShape& shape = *tiling_.tiles[index].shape;
  const auto key = derive_key(job.key, index);
  auto& space = TileSpace<W>::of_thread(*shape.layout);
  auto& work = Workspace::of_thread();
  std::vector<W> means(shape.means());
  for (W& mean : means) mean = job.side.template get<W>();
  TileHistory& tile = tiles_[index];
  tile.groups.resize(shape.groups.size());
  TileHistory::Pass pass(tile, revised);
  for (std::size_t group = 0; group < shape.groups.size(); ++group) {
    GroupHistory& history = tile.groups[group];
    const auto which = shape.strips_of(group);
    work.group.count = static_cast<int>(which.size()) * kLanes;
    if (!job.rice.get(work.group.ranks, work.group.count)) {
      if (history.filter != Filter()) job.side.fail("it skips a group that has a history");
      scatter_zeros(which, space.strips.data());
      continue;
    }
    const Spacing spacing = spacings_.of(shape.groups[group].shell, history.filter.shaped);
    const Filter filter = revised ? read_filter(job.side, history.filter) : history.filter;
    recall(history, spacing, pass, work);
    draw_dither(derive_key(key, group), work.group);
    const auto sum = find_points(work.group, work.past, filter, work.present);
    job.digest = derive_key(job.digest, sum);
    scatter(work.group, size_of(spacing) * job.gain, which, space.strips.data());
    remember(filter, spacing, work, pass, history);
  }
  pass.finish();
  restore_means(shape, means, space.strips.data());
  synthesise(*shape.layout, key, space);
  store_tile(space, *shape.layout, job.gain, values);
}

template <class T>
void TileDecoder<T>::decode(base::ByteReader& in, std::uint64_t step, std::uint64_t key,
                            View<T> block) {
  const auto fresh = in.get<std::uint8_t>();
  if (fresh > 1) in.fail("it has unknown flags");
  if (fresh == 1) {
    forget();
  } else if (next_step_ != step) {
    in.fail("it assumes a history that its receiver does not hold");
  }
  next_step_.reset();  // A step that fails leaves the history half updated.
  spacings_.read_changes(in);
  if (!spacings_.suit<T>(tiling_)) in.fail("its lattices' spacings are out of range");
  const auto digest = in.get<std::uint32_t>();
  thread_local RiceDecoder rice;
  Job job{{in.get_bytes(in.get_varint()), "block"}, rice, key, spacings_.gain(key)};
  rice.start(in);

  tiles_.resize(tiling_.tiles.size());
  for (std::size_t index = 0; index < tiles_.size(); ++index) {
    const auto& [box, shape] = tiling_.tiles[index];
    const auto flags = job.side.template get<std::uint8_t>();
    if (flags != kSilent && (flags & ~(kPrecise | kRevised | kFresh)) != 0) {
      in.fail("a tile has unknown flags");
    }
    if ((flags & (kSilent | kFresh)) != 0) tiles_[index] = {};
    if (flags == kSilent) {
      const bool with_mean = shape->shortcut == TileShape::Shortcut::mean;
      fill(block.part(box), with_mean ? job.side.template get<T>() : 0);
    } else if ((flags & kPrecise) != 0) {
      decode_tile<double>(index, (flags & kRevised) != 0, block.part(box), job);
    } else {
      decode_tile<float>(index, (flags & kRevised) != 0, block.part(box), job);
    }
  }
  job.side.expect_end();
  rice.finish();
  if (digest != static_cast<std::uint32_t>(job.digest)) {
    in.fail("its sender and its receiver differ in their history");
  }
  next_step_ = step + 1;
}

template <class T>
void add_rounding_noise(const Tiling& tiling, std::span<const double> rms, std::uint64_t key,
                        View<T> block) {
  const double largest = std::ranges::max(rms);
  if (!(largest > 0)) return;
  Group& group = Workspace::of_thread().group;
  group.points.fill(0);
  for (const auto& [box, shape] : tiling.tiles) {
    const TileLayout& layout = *shape->layout;
    auto& space = TileSpace<float>::of_thread(layout);
    for (std::size_t index = 0; index < shape->groups.size(); ++index) {
      const auto which = shape->strips_of(index);
      group.count = static_cast<int>(which.size()) * kLanes;
      draw_dither(key = derive_key(key, 0), group);
      scatter(group, rms[shape->groups[index].shell] / largest, which, space.strips.data());
    }
    restore_means(*shape, std::vector<float>(shape->means()), space.strips.data());
    synthesise(layout, key, space);
    const auto scale = static_cast<T>(largest / std::sqrt(kRoundingVariance));
    const auto add = [&](T* values, const float* noise) {
      for (int k = 0; k < layout.extent[2]; ++k) values[k] += scale * noise[k];
    };
    each_row(add, block.part(box),
             View<float>{space.values.data(), box.extent, {layout.plane, layout.pitch, 1}});
  }
}

template class TileDecoder<float>;
template class TileDecoder<double>;
template void add_rounding_noise(const Tiling&, std::span<const double>, std::uint64_t,
                                 View<float>);
template void add_rounding_noise(const Tiling&, std::span<const double>, std::uint64_t,
                                 View<double>);

}  // namespace sbx::codec
