#include "exchange/coding/coders.hpp"

#include <map>
#include <utility>

#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {
namespace {

template <class T, class Byte>
View<T> view_of(Byte* array, const Block& block) {
  return {reinterpret_cast<T*>(array) + block.offset, block.extent, block.stride};
}

template <class T>
class TypedCoders final : public Coders {
 public:
  explicit TypedCoders(Coding<T> coding) : coding_(std::move(coding)) {}

  [[nodiscard]] std::size_t groups() const override { return coding_.codec->groups(); }
  void count(const codec::Site& site, std::span<double> values) const override {
    coding_.codec->count(site, values);
  }

  std::optional<double> encode(const Piece& piece, const std::byte* array,
                               const codec::Order& order, std::span<double> squared_errors,
                               std::vector<std::byte>& payload, std::byte* delivered) override {
    auto& encoder = encoders_[{piece.site.use, piece.slot}];
    if (!encoder) encoder = coding_.codec->encoder(piece.site);
    return encoder->encode(view_of<const T>(array, piece.block), piece.step, order, squared_errors,
                           payload, view_of<T>(delivered, dense(piece.block)));
  }

  void decode(const Piece& piece, std::span<const std::byte> payload, std::byte* array) override {
    auto& decoder = decoders_[{piece.site.use, piece.slot}];
    if (!decoder) decoder = coding_.codec->decoder(piece.site);
    decoder->decode(payload, piece.step, view_of<T>(array, piece.block));
  }

  void add_noise(const Piece& piece, std::span<const double> rms, std::byte* array) override {
    coding_.codec->add_noise(piece.site, piece.step, rms, view_of<T>(array, piece.block));
  }

  [[nodiscard]] bool watched() const override { return coding_.on_sent != nullptr; }
  void on_sent(const Piece& piece, const std::byte* array) override {
    coding_.on_sent(piece.site, view_of<const T>(array, piece.block));
  }

  void forget() override {
    encoders_.clear();
    decoders_.clear();
  }

 private:
  template <class Coder>
  using ByUseAndSlot = std::map<std::pair<std::size_t, std::size_t>, std::unique_ptr<Coder>>;

  Coding<T> coding_;
  ByUseAndSlot<codec::Encoder<T>> encoders_;
  ByUseAndSlot<codec::Decoder<T>> decoders_;
};

}  // namespace

template <class T>
std::unique_ptr<Coders> Coders::make(Coding<T> coding) {
  return std::make_unique<TypedCoders<T>>(std::move(coding));
}

template std::unique_ptr<Coders> Coders::make(Coding<float>);
template std::unique_ptr<Coders> Coders::make(Coding<double>);

}  // namespace sbx::exchange
