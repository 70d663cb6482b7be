#include "codec/block/general.hpp"

#include <cmath>
#include <map>
#include <random>
#include <tuple>

#include "codec/block/block_codec.hpp"

namespace sbx::codec {
namespace {

template <class T>
class GeneralEncoder final : public Encoder<T> {
 public:
  GeneralEncoder(const Site& site, Pair pair)
      : block_(site.box.extent, site.seed, std::move(pair)), mirror_(site.box.extent, site.seed) {}

  std::optional<double> encode(View<const T> values, std::uint64_t step, const Order& order,
                               std::span<double> squared_errors, std::vector<std::byte>& payload,
                               View<T> delivered) override {
    const bool exact = order.effort == Effort::lossless;
    const Level lossy = order.effort == Effort::quick ? Level::packed : Level::transform;
    const Request request{.level = exact ? Level::lossless : lossy,
                          .noise_rms = exact ? 0 : order.noise[0].rms,
                          .max_error = order.max_error,
                          .memory_bytes = order.memory_bytes,
                          .white = order.white,
                          .strict = order.strict};
    const Report report = block_.encode(values, step, request, payload);
    squared_errors[0] += report.charge * static_cast<double>(volume(values.extent));
    if (delivered.data != nullptr) mirror_.decode(payload, step, delivered);
    return report.bound_rms;
  }

 private:
  BlockEncoder<T> block_;
  BlockDecoder<T> mirror_;
};

template <class T>
class GeneralDecoder final : public Decoder<T> {
 public:
  GeneralDecoder(const Site& site, Pair pair)
      : block_(site.box.extent, site.seed, std::move(pair)) {}

  void decode(std::span<const std::byte> payload, std::uint64_t step, View<T> values) override {
    block_.decode(payload, step, values);
  }

 private:
  BlockDecoder<T> block_;
};

/// The link between each chunk that goes out and the one that returns it. The coders own them.
struct Pairings {
  Pair of(const Site& site, Leg leg) {
    auto& known = by_chunk[{site.use, leg == Leg::out ? site.sender : site.receiver,
                            leg == Leg::out ? site.receiver : site.sender, site.chunk}];
    auto pairing = known.lock();
    if (!pairing) known = pairing = make_pairing(axis, taps);
    return {pairing, leg};
  }

  int axis;
  std::vector<double> taps;
  std::map<std::tuple<std::size_t, int, int, std::int64_t>, std::weak_ptr<Pairing>> by_chunk{};
};

template <class T>
class GeneralCodec final : public Codec<T> {
 public:
  GeneralCodec() = default;
  GeneralCodec(std::shared_ptr<Pairings> pairings, Leg leg)
      : pairings_(std::move(pairings)), leg_(leg) {}

  std::unique_ptr<Encoder<T>> encoder(const Site& site) override {
    return std::make_unique<GeneralEncoder<T>>(site, pair_of(site));
  }
  std::unique_ptr<Decoder<T>> decoder(const Site& site) override {
    return std::make_unique<GeneralDecoder<T>>(site, pair_of(site));
  }

  void add_noise(const Site& site, std::uint64_t step, std::span<const double> rms,
                 View<T> values) override {
    std::mt19937_64 random(site.seed + step);
    std::uniform_real_distribution<double> noise(-std::sqrt(3.0) * rms[0], std::sqrt(3.0) * rms[0]);
    const auto [planes, rows, run] = values.extent;
    for (std::int64_t row = 0; row < planes * rows; ++row) {
      for (T& value : std::span(values.row(row / rows, row % rows), run)) value += noise(random);
    }
  }

 private:
  Pair pair_of(const Site& site) { return pairings_ ? pairings_->of(site, leg_) : Pair{}; }

  std::shared_ptr<Pairings> pairings_;
  Leg leg_ = Leg::out;
};

}  // namespace

template <class T>
std::shared_ptr<Codec<T>> general_codec() {
  return std::make_shared<GeneralCodec<T>>();
}

template <class T>
PairedCodecs<T> paired_codecs(int axis, std::span<const double> taps) {
  const auto pairings = std::make_shared<Pairings>(Pairings{axis, {taps.begin(), taps.end()}});
  return {std::make_shared<GeneralCodec<T>>(pairings, Leg::out),
          std::make_shared<GeneralCodec<T>>(pairings, Leg::back)};
}

template std::shared_ptr<Codec<float>> general_codec();
template std::shared_ptr<Codec<double>> general_codec();
template PairedCodecs<float> paired_codecs(int, std::span<const double>);
template PairedCodecs<double> paired_codecs(int, std::span<const double>);

}  // namespace sbx::codec
