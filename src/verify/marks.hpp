// Measurements of many things, each of which is compared on its own scale.
#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "checkpoint/checkpointer.hpp"
#include "record/findings.hpp"
#include "verify/portions.hpp"

namespace sbx::run {

/// A billion tiles reach six by chance.
inline constexpr double kSigmas = 16;
/// A model is often worked out in `float`, with last digits that depend on the CPU.
inline constexpr double kLastDigit = 0x1p-24;
/// A probe is also taken at this size, which rounds otherwise. The difference is the round-off.
inline constexpr double kTwinSize = 0.7071;

/// The share by which a thing that acts once may change, such as the initial state or a receiver.
inline double harmless_once(double tolerance) { return tolerance / 10; }

struct Mark {
  double value = 0;
  double round_off = 0;  ///< The most that rounding may have moved it.
  double scale = 0;      ///< How far it moves if the thing changes by all of its size.
};

class Marks {
 public:
  Marks() = default;
  /// They are kept under `name`. Each thing has `each` marks.
  Marks(std::string name, const Portion& portion, std::int64_t each);

  [[nodiscard]] const Portion& portion() const { return portion_; }
  /// This rank's.
  [[nodiscard]] std::vector<double>& numbers() { return numbers_; }
  /// `place` counts this rank's things.
  [[nodiscard]] double& value(std::size_t place) { return numbers_.at(place * numbers_each_); }
  void put(std::size_t place, std::size_t number, const Mark& mark);

  /// These three are collective.
  void keep(checkpoint::Checkpointer& checkpointer);
  void recall(checkpoint::Checkpointer& checkpointer);
  /// The first thing with a mark that differs by more than both round-offs and the `harmless` share
  /// of its scale.
  [[nodiscard]] std::optional<std::int64_t> departure(const comm::Communicator& comm,
                                                      const Marks& other, double harmless) const;
  /// The same for marks that `Levels` has put.
  [[nodiscard]] std::optional<std::int64_t> departure_of_levels(const comm::Communicator& comm,
                                                                const Marks& other,
                                                                double harmless) const;

 private:
  Field<double> row();
  /// `harmless(i)` is the share for the mark that begins at `numbers_[i]`.
  [[nodiscard]] std::optional<std::int64_t> first_beyond(
      const comm::Communicator& comm, const Marks& other,
      const std::function<double(std::int64_t)>& harmless) const;

  std::string name_;
  Portion portion_;
  std::int64_t numbers_each_ = 0;
  std::vector<double> numbers_;
};

/// The weights of some changed nodes may cancel by chance, but not with the signs of every mark.
class MarkSigns {
 public:
  /// For the pair of marks that begins with that `number`.
  MarkSigns(const Recipe& recipe, std::size_t number)
      : shift_(kFirstShift + number / 2 % kRandomBits),
        mask_((recipe.style & Recipe::kOwnSigns) != 0 ? std::uint64_t{1} << 63 : 0) {}

  /// A bit of the weight's mantissa turns its sign.
  [[nodiscard]] double on(double weight) const {
    const auto bits = std::bit_cast<std::uint64_t>(weight);
    return std::bit_cast<double>(bits ^ (bits << shift_ & mask_));
  }

 private:
  static constexpr std::size_t kFirstShift = 16;
  static constexpr std::size_t kRandomBits = 40;

  std::size_t shift_;
  std::uint64_t mask_;
};

/// A tile's sums of its nodes' levels. A level is the fourth root of the norm of a node's answers,
/// which gives a soft cell nearly the voice of a stiff one.
struct Levels {
  static constexpr double kRoot = 4;
  /// Added to each norm in squares.
  static double floor(double precision) { return std::max(1024 * precision, kLastDigit); }

  double scattered = 0;  ///< With random weights, which shows a few changed cells.
  double plain = 0;      ///< This shows a slight change of all.
  double squares = 0;
  double noise_squares = 0;  ///< Of the levels' round-off.
  double noise = 0;

  /// As two marks. The coefficients' last `digits` may differ.
  void put(Marks& marks, std::size_t tile, std::size_t first, double digits) const;
};

}  // namespace sbx::run
