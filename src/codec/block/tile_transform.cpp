#include "codec/block/tile_transform.hpp"

#include <algorithm>
#include <optional>

#include "codec/kernels/dispatch.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/block/tile_transform.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/block/cosines-inl.hpp"
#include "codec/block/transpose-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {
namespace {

// Of the tile's rows in the client's array, which the hardware's prefetcher takes to be unrelated.
constexpr std::int64_t kBytesAhead = 2048;

// Walks some rows ahead of a copy.
template <class T>
class Prefetcher {
 public:
  explicit Prefetcher(View<T> tile) : tile_(tile), row_(tile.data) {
    for (std::int64_t bytes = 0; bytes < kBytesAhead; bytes += tile.extent[2] * sizeof(T)) next();
  }

  HWY_INLINE void next() {
    if (i_ == tile_.extent[0]) return;
    prefetch_bytes(row_, tile_.extent[2] * sizeof(T));
    if (++j_ < tile_.extent[1]) {
      row_ += tile_.stride[1];
    } else if (j_ = 0; ++i_ < tile_.extent[0]) {
      row_ = tile_.row(i_, 0);
    }
  }

 private:
  View<T> tile_;
  T* row_;
  std::int64_t i_ = 0;
  std::int64_t j_ = 0;
};

// The first `count` lanes, and zeros. It reads nothing from `end` on.
template <class D, class T>
HWY_INLINE auto load_some(D d, const T* from, std::ptrdiff_t count, const T* end) {
  constexpr std::ptrdiff_t kStep = hn::MaxLanes(D());
  if (end - from >= kStep) return hn::IfThenElseZero(hn::FirstN(d, count), hn::LoadU(d, from));
  T lanes[kStep]{};
  std::copy_n(from, count, lanes);
  return hn::LoadU(d, lanes);
}

template <class T, class W>
Moments load_values(View<const T> tile, double gain, const TileLayout& layout, W* values) {
  using Wide = std::common_type_t<T, W>;
  const Tag<Wide> wide;
  const hn::Rebind<T, Tag<Wide>> from;
  const hn::Rebind<W, Tag<Wide>> to;
  constexpr auto kStep = kWidth<Wide>;
  const std::ptrdiff_t length = layout.extent[2];
  const std::ptrdiff_t padded = round_up(layout.extent[2], kLanes);
  const T* end = tile.row(tile.extent[0] - 1, tile.extent[1] - 1) + length;
  Sum<decltype(to)> sum;
  Sum<decltype(to)> squares;
  Prefetcher ahead(tile);
  for (int i = 0; i < layout.extent[0]; ++i) {
    for (int j = 0; j < layout.extent[1]; ++j) {
      ahead.next();
      const T* row = tile.row(i, j);
      W* out = values + i * layout.plane + j * layout.pitch;
      for (std::ptrdiff_t k = 0; k < padded; k += kStep) {
        const auto given = k + kStep <= length ? hn::LoadU(from, row + k)
                           : k < length        ? load_some(from, row + k, length - k, end)
                                               : hn::Zero(from);
        const auto scaled = converted(to, converted(wide, given) * all(static_cast<Wide>(gain)));
        sum.add(scaled);
        squares.add_product(scaled, scaled);
        hn::Store(scaled, to, out + k);
      }
    }
  }
  return {sum.total(), squares.total()};
}

template <class T, class W>
void store_values(const W* values, const TileLayout& layout, double gain, View<T> tile) {
  using Wide = std::common_type_t<T, W>;
  const Tag<Wide> wide;
  const hn::Rebind<W, Tag<Wide>> from;
  const hn::Rebind<T, Tag<Wide>> to;
  constexpr auto kStep = kWidth<Wide>;
  const auto scale = static_cast<Wide>(1 / gain);
  const std::ptrdiff_t length = layout.extent[2];
  Prefetcher ahead(tile);
  for (int i = 0; i < layout.extent[0]; ++i) {
    for (int j = 0; j < layout.extent[1]; ++j) {
      ahead.next();
      const W* in = values + i * layout.plane + j * layout.pitch;
      T* row = tile.row(i, j);
      if (length < kStep) {
        for (std::ptrdiff_t k = 0; k < length; ++k) row[k] = static_cast<T>(in[k] * scale);
        continue;
      }
      for (std::ptrdiff_t next = 0; next < length; next += kStep) {
        const auto k = std::min(next, length - kStep);
        const auto scaled = converted(wide, hn::LoadU(from, in + k)) * all(scale);
        hn::StoreU(converted(to, scaled), to, row + k);
      }
    }
  }
}

// Along axis 0 or 1. Two lines that are transformed together share their round-off, so the rows'
// padding is paired only with padding.
template <Direction kDirection, class W>
void transform_across(const TileLayout& layout, int axis, std::uint64_t key, W* values) {
  if (!layout.cosines[axis]) return;
  const std::array strides{layout.plane, layout.pitch};
  CosineTransform<W, kDirection> transform(*layout.cosines[axis], derive_key(key, axis),
                                           strides[axis]);
  const auto transform_columns = [&](int first, int end) HWY_ATTR {
    for (int other = 0; other < layout.extent[1 - axis]; ++other) {
      for (int k = first; k < end; k += kLanes) {
        transform.add(values + other * strides[1 - axis] + k, std::min(end - k, kLanes));
      }
    }
    transform.finish();
  };
  const int whole = layout.extent[2] / kLanes * kLanes;
  transform_columns(0, whole);
  transform_columns(whole, layout.extent[2]);
}

// Along axis 2. Two batches of rows are transposed and transformed at a time, in the first cache.
template <Direction kDirection, class W>
void transform_along(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space) {
  constexpr bool kForward = kDirection == Direction::forward;
  const int parts = layout.complex ? 2 : 1;
  const int length = layout.row_length;
  std::optional<CosineTransform<W, kDirection>> transform;
  if (layout.cosines[2]) transform.emplace(*layout.cosines[2], derive_key(key, 2), parts * kLanes);
  const auto rows = std::ssize(layout.rows);
  for (std::ptrdiff_t first = 0; first < rows; first += 2 * kLanes) {
    const auto end = std::min(first + 2 * kLanes, rows);
    const auto move = [&]() HWY_ATTR {
      for (auto row = first; row < end; row += kLanes) {
        transpose<kForward>(space.values.data(), &layout.rows[row], length,
                            &space.strips[row * length]);
      }
    };
    if (kForward) move();
    for (auto row = first; transform && row < end; row += kLanes) {
      for (int part = 0; part < parts; ++part) {
        transform->add(&space.strips[row * length + part * kLanes], kLanes);
      }
    }
    if (transform) transform->finish();
    if (!kForward) move();
  }
}

template <class W>
void to_strips(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space) {
  transform_across<Direction::forward>(layout, 1, key, space.values.data());
  transform_across<Direction::forward>(layout, 0, key, space.values.data());
  std::fill_n(&space.values[layout.empty_row()], layout.pitch, W{});
  transform_along<Direction::forward>(layout, key, space);
  std::fill_n(&space.strips[layout.strips() * kLanes], kLanes, W{});
}

template <class W>
void to_values(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space) {
  transform_along<Direction::inverse>(layout, ~key, space);
  transform_across<Direction::inverse>(layout, 0, ~key, space.values.data());
  transform_across<Direction::inverse>(layout, 1, ~key, space.values.data());
}

template <class T>
constexpr auto& load_as_floats = load_values<T, float>;
template <class T>
constexpr auto& load_as_doubles = load_values<T, double>;
template <class T>
constexpr auto& store_floats = store_values<T, float>;
template <class T>
constexpr auto& store_doubles = store_values<T, double>;

}  // namespace

SBX_INSTANTIATE_BOTH(load_as_floats);
SBX_INSTANTIATE_BOTH(load_as_doubles);
SBX_INSTANTIATE_BOTH(store_floats);
SBX_INSTANTIATE_BOTH(store_doubles);
SBX_INSTANTIATE_BOTH(to_strips);
SBX_INSTANTIATE_BOTH(to_values);

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

SBX_EXPORT_BOTH(load_as_floats);
SBX_EXPORT_BOTH(load_as_doubles);
SBX_EXPORT_BOTH(store_floats);
SBX_EXPORT_BOTH(store_doubles);
SBX_EXPORT_BOTH(to_strips);
SBX_EXPORT_BOTH(to_values);

template <class W>
TileSpace<W>& TileSpace<W>::of_thread(const TileLayout& layout) {
  thread_local TileSpace space;
  const auto grow = [](AlignedVector<W>& buffer, std::size_t size) {
    if (buffer.size() >= size) return;
    buffer = {};
    buffer.resize(size);
  };
  grow(space.values, layout.empty_row() + layout.pitch);
  grow(space.strips, (layout.strips() + kLanes) * kLanes);
  return space;
}

template <class T, class W>
Moments load_tile(View<const T> tile, double gain, const TileLayout& layout, TileSpace<W>& space) {
  const auto load =
      for_type<W>(SBX_DISPATCH_FOR(T, load_as_floats), SBX_DISPATCH_FOR(T, load_as_doubles));
  return load(tile, gain, layout, space.values.data());
}

template <class T, class W>
void store_tile(const TileSpace<W>& space, const TileLayout& layout, double gain, View<T> tile) {
  const auto store =
      for_type<W>(SBX_DISPATCH_FOR(T, store_floats), SBX_DISPATCH_FOR(T, store_doubles));
  store(space.values.data(), layout, gain, tile);
}

template <class W>
void analyse(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space) {
  SBX_DISPATCH_FOR(W, to_strips)(layout, key, space);
}

template <class W>
void synthesise(const TileLayout& layout, std::uint64_t key, TileSpace<W>& space) {
  SBX_DISPATCH_FOR(W, to_values)(layout, key, space);
}

template struct TileSpace<float>;
template struct TileSpace<double>;
template Moments load_tile(View<const float>, double, const TileLayout&, TileSpace<float>&);
template Moments load_tile(View<const float>, double, const TileLayout&, TileSpace<double>&);
template Moments load_tile(View<const double>, double, const TileLayout&, TileSpace<float>&);
template Moments load_tile(View<const double>, double, const TileLayout&, TileSpace<double>&);
template void store_tile(const TileSpace<float>&, const TileLayout&, double, View<float>);
template void store_tile(const TileSpace<double>&, const TileLayout&, double, View<float>);
template void store_tile(const TileSpace<float>&, const TileLayout&, double, View<double>);
template void store_tile(const TileSpace<double>&, const TileLayout&, double, View<double>);
template void analyse(const TileLayout&, std::uint64_t, TileSpace<float>&);
template void analyse(const TileLayout&, std::uint64_t, TileSpace<double>&);
template void synthesise(const TileLayout&, std::uint64_t, TileSpace<float>&);
template void synthesise(const TileLayout&, std::uint64_t, TileSpace<double>&);

}  // namespace sbx::codec
#endif
