// A plan's encoders and decoders, one for each use of each chunk. Only this file knows the type of
// the values.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "codec/coder.hpp"
#include "sbx/plan.hpp"

namespace sbx::exchange {

/// A chunk in one exchange.
struct Piece {
  std::size_t slot = 0;  ///< Its position among those sent, or among those received.
  Block block;
  codec::Site site;
  codec::Step step;
};

/// Each coder is made when it is first needed, so chunks that go raw cost no memory.
class Coders {
 public:
  template <class T>
  static std::unique_ptr<Coders> make(std::shared_ptr<codec::Codec<T>> codec);

  Coders() = default;
  Coders(const Coders&) = delete;
  Coders& operator=(const Coders&) = delete;
  virtual ~Coders() = default;

  // These are the codec's own, on the piece's block of `array`.
  [[nodiscard]] virtual std::size_t groups() const = 0;
  virtual void count(const codec::Site& site, std::span<double> values) const = 0;
  virtual std::optional<double> encode(const Piece& piece, const std::byte* array,
                                       const codec::Order& order, std::span<double> squared_errors,
                                       std::vector<std::byte>& payload) = 0;
  virtual void decode(const Piece& piece, std::span<const std::byte> payload, std::byte* array) = 0;
  virtual void add_noise(const Piece& piece, std::span<const double> rms, std::byte* array) = 0;

  /// Of the payload that was just encoded, and of the one just decoded.
  [[nodiscard]] virtual std::optional<int> sent_price(const Piece& piece) const = 0;
  [[nodiscard]] virtual std::optional<int> received_price(const Piece& piece) const = 0;

  /// The piece's last payload is not sent. Its decoder will see a gap, and start again too.
  virtual void withdraw(const Piece& piece) = 0;
  /// Frees the coders of all other slots.
  virtual void keep_only(const std::set<std::size_t>& sent,
                         const std::set<std::size_t>& received) = 0;
  /// Frees every coder, with its history.
  virtual void forget() = 0;
};

}  // namespace sbx::exchange
