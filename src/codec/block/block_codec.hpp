// sbx's own codec for the blocks of a repeated exchange.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>

#include "codec/block/geometry.hpp"
#include "codec/coder.hpp"

namespace sbx::codec {

/// A payload's first byte. A method that cannot meet the order, or does not shrink the block,
/// yields to the one before it.
enum class Method : std::uint8_t {
  lossless,
  packed,  ///< Round and bit-pack. Keeps no history.
  tiles,   ///< Transform, round, predict and entropy-code.
};

template <class T>
class BlockEncoder final : public Encoder<T> {
 public:
  /// Both ends give the same. `groups` is 1 or `kShells`.
  BlockEncoder(const Geometry& geometry, int groups = kShells);
  ~BlockEncoder() override;

  std::optional<double> encode(View<const T> values, Step step, const Order& order,
                               std::span<double> squared_errors,
                               std::vector<std::byte>& payload) override;
  [[nodiscard]] std::optional<int> memory_price() const override { return price_; }

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::optional<int> price_;
};

template <class T>
class BlockDecoder final : public Decoder<T> {
 public:
  BlockDecoder(const Geometry& geometry, int groups = kShells);
  ~BlockDecoder() override;

  void decode(std::span<const std::byte> payload, Step step, View<T> values) override;
  [[nodiscard]] std::optional<int> memory_price() const override { return price_; }

 private:
  struct State;
  std::unique_ptr<State> state_;
  std::optional<int> price_;
};

template <class T>
class BlockCodec : public Codec<T> {
 public:
  using Describe = std::function<std::array<Axis, 3>(const Site&)>;

  /// With no `describe`, the axes are unknown. `groups` is 1, or `kShells` for shells of |k|.
  explicit BlockCodec(Describe describe = {}, int groups = kShells);

  [[nodiscard]] Geometry geometry(const Site& site) const;

  [[nodiscard]] std::size_t groups() const override { return groups_; }
  void count(const Site& site, std::span<double> values) const override;
  std::unique_ptr<Encoder<T>> encoder(const Site& site) override;
  std::unique_ptr<Decoder<T>> decoder(const Site& site) override;
  void add_noise(const Site& site, Step step, std::span<const double> rms, View<T> values) override;

 private:
  Describe describe_;
  int groups_;
};

}  // namespace sbx::codec
