#include "exchange/coding/coders.hpp"

#include <map>
#include <utility>

#include "comm/threads.hpp"

namespace sbx::exchange {
namespace {

template <class T, class Byte>
View<T> view_of(Byte* array, const Block& block) {
  return {reinterpret_cast<T*>(array) + block.offset, block.extent, block.stride};
}

template <class T>
class TypedCoders final : public Coders {
 public:
  explicit TypedCoders(std::shared_ptr<codec::Codec<T>> codec) : codec_(std::move(codec)) {}

  [[nodiscard]] std::size_t groups() const override { return codec_->groups(); }
  void count(const codec::Site& site, std::span<double> values) const override {
    codec_->count(site, values);
  }

  std::optional<double> encode(const Piece& piece, const std::byte* array,
                               const codec::Order& order, std::span<double> squared_errors,
                               std::vector<std::byte>& payload) override {
    auto& encoder = encoders_[{piece.site.use, piece.slot}];
    if (!encoder) encoder = codec_->encoder(piece.site);
    return comm::Threads::unlocked([&] {
      return encoder->encode(view_of<const T>(array, piece.block), piece.step, order,
                             squared_errors, payload);
    });
  }

  void decode(const Piece& piece, std::span<const std::byte> payload, std::byte* array) override {
    auto& decoder = decoders_[{piece.site.use, piece.slot}];
    if (!decoder) decoder = codec_->decoder(piece.site);
    comm::Threads::unlocked(
        [&] { decoder->decode(payload, piece.step, view_of<T>(array, piece.block)); });
  }

  void add_noise(const Piece& piece, std::span<const double> rms, std::byte* array) override {
    comm::Threads::unlocked(
        [&] { codec_->add_noise(piece.site, piece.step, rms, view_of<T>(array, piece.block)); });
  }

  [[nodiscard]] std::optional<int> sent_price(const Piece& piece) const override {
    return encoders_.at({piece.site.use, piece.slot})->memory_price();
  }
  [[nodiscard]] std::optional<int> received_price(const Piece& piece) const override {
    return decoders_.at({piece.site.use, piece.slot})->memory_price();
  }

  void withdraw(const Piece& piece) override { encoders_.erase({piece.site.use, piece.slot}); }

  void keep_only(const std::set<std::size_t>& sent,
                 const std::set<std::size_t>& received) override {
    std::erase_if(encoders_, [&](const auto& entry) { return !sent.contains(entry.first.second); });
    std::erase_if(decoders_,
                  [&](const auto& entry) { return !received.contains(entry.first.second); });
  }

  void forget() override {
    encoders_.clear();
    decoders_.clear();
  }

 private:
  template <class Coder>
  using ByUseAndSlot = std::map<std::pair<std::size_t, std::size_t>, std::unique_ptr<Coder>>;

  std::shared_ptr<codec::Codec<T>> codec_;
  ByUseAndSlot<codec::Encoder<T>> encoders_;
  ByUseAndSlot<codec::Decoder<T>> decoders_;
};

}  // namespace

template <class T>
std::unique_ptr<Coders> Coders::make(std::shared_ptr<codec::Codec<T>> codec) {
  return std::make_unique<TypedCoders<T>>(std::move(codec));
}

template std::unique_ptr<Coders> Coders::make(std::shared_ptr<codec::Codec<float>>);
template std::unique_ptr<Coders> Coders::make(std::shared_ptr<codec::Codec<double>>);

}  // namespace sbx::exchange
