#include "codec/block/block_codec.hpp"

#include <algorithm>
#include <cmath>

#include "base/assert.hpp"
#include "codec/block/dither.hpp"
#include "codec/block/lossless.hpp"
#include "codec/block/packed.hpp"
#include "codec/block/tile_decoder.hpp"
#include "codec/block/tile_encoder.hpp"
#include "codec/block/views.hpp"

namespace sbx::codec {
namespace {

// In a smaller block, the padding of a group costs more than the transform saves.
constexpr std::int64_t kLeastToTransform = 192;

Method first_method(const Order& order, std::int64_t values) {
  const bool noisy = !order.noise.empty() && order.max_error > 0 &&
                     std::ranges::all_of(order.noise, [](const Noise& n) { return n.rms > 0; });
  if (order.effort == Effort::lossless || !noisy || values == 0) return Method::lossless;
  return order.effort == Effort::full && values >= kLeastToTransform ? Method::tiles
                                                                     : Method::packed;
}

// Packing adds noise that is white in the values, and each shell gets its share of that.
template <class T>
std::optional<Report> pack(View<const T> values, std::uint64_t key, const Order& order,
                           const Tiling& tiling, base::ByteWriter& out) {
  const auto count = static_cast<double>(volume(values.extent));
  const double rms = std::sqrt(count / share_spent(tiling.exposure, order.noise));
  const auto errors = encode_packed(values, key, rms, order, out);
  if (!errors) return std::nullopt;
  Report report{errors->bound_rms};
  for (int shell = 0; shell < kShells; ++shell) {
    report.charges[shell] = errors->variance * tiling.exposure[shell];
  }
  return report;
}

}  // namespace

template <class T>
struct BlockEncoder<T>::State {
  Tiling tiling;
  std::uint64_t seed;
  TileEncoder<T> tiles{tiling};
};

template <class T>
BlockEncoder<T>::BlockEncoder(const Geometry& geometry, std::uint64_t seed, int groups)
    : state_(new State{{geometry, groups}, seed}) {}

template <class T>
BlockEncoder<T>::~BlockEncoder() = default;

template <class T>
std::optional<double> BlockEncoder<T>::encode(View<const T> values, std::uint64_t step,
                                              const Order& order, std::span<double> squared_errors,
                                              std::vector<std::byte>& payload, View<T> delivered) {
  SBX_ASSERT(order.noise.size() <= std::min<std::size_t>(squared_errors.size(), kShells));
  const auto key = step_key(state_->seed, step);
  const auto start = payload.size();
  base::ByteWriter out(payload);
  const auto attempt = [&](Method method, const auto& code) {
    out.put(method);
    std::optional<Report> report = code();
    if (payload.size() - start > 1 + volume(values.extent) * sizeof(T)) report.reset();
    if (!report) payload.resize(start);
    return report;
  };

  const Method first = first_method(order, volume(values.extent));
  std::optional<Report> report;
  if (first == Method::tiles) {
    report = attempt(
        first, [&] { return state_->tiles.encode(values, step, key, order, out, delivered); });
  }
  if (!report) state_->tiles.forget();
  if (!report && first != Method::lossless) {
    report = attempt(Method::packed, [&] { return pack(values, key, order, state_->tiling, out); });
    if (report && delivered.data != nullptr) {
      base::ByteReader in({&payload[start + 1], payload.size() - start - 1}, "block");
      decode_packed(in, key, delivered);
    }
  }
  if (!report) {
    report = attempt(Method::lossless, [&] { return encode_lossless(values, out), Report(); });
    if (!report) return std::nullopt;
    if (delivered.data != nullptr) {
      each_row([&](const T* from, T* to) { std::copy_n(from, values.extent[2], to); }, values,
               delivered);
    }
  }
  for (std::size_t shell = 0; shell < order.noise.size(); ++shell) {
    squared_errors[shell] += report->charges[shell];
  }
  return report->bound_rms;
}

template <class T>
struct BlockDecoder<T>::State {
  Tiling tiling;
  std::uint64_t seed;
  TileDecoder<T> tiles{tiling};
};

template <class T>
BlockDecoder<T>::BlockDecoder(const Geometry& geometry, std::uint64_t seed, int groups)
    : state_(new State{{geometry, groups}, seed}) {}

template <class T>
BlockDecoder<T>::~BlockDecoder() = default;

template <class T>
void BlockDecoder<T>::decode(std::span<const std::byte> payload, std::uint64_t step,
                             View<T> values) {
  const auto key = step_key(state_->seed, step);
  base::ByteReader in(payload, "block");
  const auto method = in.get<Method>();
  if (method != Method::tiles) state_->tiles.forget();
  switch (method) {
    case Method::tiles:
      state_->tiles.decode(in, step, key, values);
      break;
    case Method::packed:
      decode_packed(in, key, values);
      break;
    case Method::lossless:
      decode_lossless(in, values);
      break;
    default:
      in.fail("its method is unknown");
  }
  in.expect_end();
}

template <class T>
BlockCodec<T>::BlockCodec(Describe describe, int groups)
    : describe_(std::move(describe)), groups_(groups) {
  SBX_ASSERT(groups == 1 || groups == kShells);
}

template <class T>
Geometry BlockCodec<T>::geometry(const Site& site) const {
  return {site.box.extent, describe_ ? describe_(site) : std::array<Axis, 3>()};
}

template <class T>
void BlockCodec<T>::count(const Site& site, std::span<double> values) const {
  const Tiling tiling(geometry(site), groups_);
  for (int shell = 0; shell < groups_; ++shell) values[shell] += tiling.values[shell];
}

template <class T>
std::unique_ptr<Encoder<T>> BlockCodec<T>::encoder(const Site& site) {
  return std::make_unique<BlockEncoder<T>>(geometry(site), site.seed, groups_);
}

template <class T>
std::unique_ptr<Decoder<T>> BlockCodec<T>::decoder(const Site& site) {
  return std::make_unique<BlockDecoder<T>>(geometry(site), site.seed, groups_);
}

template <class T>
void BlockCodec<T>::add_noise(const Site& site, std::uint64_t step, std::span<const double> rms,
                              View<T> values) {
  add_rounding_noise({geometry(site), groups_}, rms, step_key(site.seed, step), values);
}

template class BlockEncoder<float>;
template class BlockEncoder<double>;
template class BlockDecoder<float>;
template class BlockDecoder<double>;
template class BlockCodec<float>;
template class BlockCodec<double>;

}  // namespace sbx::codec
