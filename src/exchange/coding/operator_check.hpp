// Holds a client to the operator that it stated for a pair. The noise that goes out is shaped and
// charged for that operator, so under another it does more harm than the ledger knows.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sbx/plan.hpp"

namespace sbx::exchange {

/// The indices of blocks that follow one another along an axis, and together hold whole lines.
using Stack = std::vector<std::size_t>;

/// Nothing, unless every block lies in a stack that is as long as the operator.
std::optional<std::vector<Stack>> find_stacks(std::span<const Block> blocks,
                                              const LineOperator& between);

/// Now and then, applies the operator to a few lines that arrived, and compares what goes back.
/// In both arrays, `blocks` are in the order that `find_stacks` was given.
class OperatorCheck {
 public:
  OperatorCheck(LineOperator between, std::vector<Stack> stacks);

  struct Array {
    const std::byte* data;
    std::span<const Block> blocks;
    int value_bytes;
  };

  /// Which use of a plan an exchange is. A return answers the arrival that has the same.
  struct Turn {
    std::uint64_t step = 0;  ///< 0 outside the steps.
    std::uint64_t use = 0;   ///< Within that step, or else among all.
    friend bool operator==(const Turn&, const Turn&) = default;
  };

  void arrived(std::uint64_t sequence, Turn turn, const Array& array);
  /// Throws `Exit::bad_input` if the array is not the operator's answer to what arrived.
  void returning(Turn turn, const Array& array, std::uint64_t plan);

 private:
  struct Place {
    std::size_t stack = 0;
    Index3 index{};  ///< Of a line in the stack. The operator's axis is ignored.
  };
  struct Sample {
    Place place;
    std::vector<double> line;
  };

  /// Also sets `round_off_`.
  template <class T>
  Place find_peak(const Array& array);
  [[nodiscard]] std::vector<double> line_at(const Place& place, const Array& array) const;
  /// At most the rms of that part of the answer which the operator does not explain.
  [[nodiscard]] double mismatch(std::span<const double> line, std::span<const double> answer) const;

  LineOperator between_;
  std::vector<Stack> stacks_;
  std::vector<Sample> samples_;
  std::uint64_t sampled_sequence_ = 0;
  Turn sampled_turn_;
  double round_off_ = 0;  ///< The most mismatch that a correct client shows on the samples.
};

}  // namespace sbx::exchange
