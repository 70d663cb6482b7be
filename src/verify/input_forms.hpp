// Takes the sums of record/input_summary.hpp. A program does not say how an input is spread over
// the ranks, so each order that fits its sizes gets a form. Every call is collective.
#pragma once

#include <algorithm>
#include <array>
#include <cfloat>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <functional>
#include <numeric>
#include <span>
#include <vector>

#include "record/input_summary.hpp"
#include "record/nodes.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// A model is often worked out in `float`, by functions whose last digits depend on the CPU.
inline constexpr double kInputShare = 2e-6;

/// A marker such as infinity or 1e300 counts as a value of its own, and drowns no other.
inline double without_marker(double value) {
  constexpr double kMarker = 1e30;
  if (std::abs(value) < kMarker) return value;
  return std::isnan(value) ? 1e3 : std::asinh(std::clamp(value, -DBL_MAX, DBL_MAX));
}

/// The sizes of some values. A huge top far over all others is a fill value, which would drown
/// them.
struct Magnitudes {
  static constexpr double kLeastFill = 1e15;

  double top = 0;
  double largest = 0;  ///< With such a value at twice the next, so that its places still count.

  /// `for_each(work)` gives this rank's values. Collective.
  template <class ForEach>
  Magnitudes(const comm::Communicator& comm, const ForEach& for_each) {
    constexpr double kFillOverData = 0x1.3p10;
    const auto largest_under = [&](double limit) {
      double most = 0;
      for_each([&](double value) {
        const double size = std::fmin(std::abs(value), DBL_MAX);
        if (size < limit) most = std::max(most, size);
      });
      return comm.all_reduce(most, MPI_MAX);
    };
    top = largest_under(HUGE_VAL);
    const double next = largest_under((1 - 0x1p-16) * top);
    largest = next > 0 && top > kLeastFill && top > kFillOverData * next ? 2 * next : top;
  }
  [[nodiscard]] double clamp(double value) const {
    return without_marker(std::fmax(std::fmin(value, largest), -largest));
  }
};

/// What a value adds to the sums: itself and its fourth root, with a weight, and their squares.
enum InputTerm : std::uint8_t { kOfValues, kOfSquares, kOfRoots, kOfRootSquares, kTerms };
using InputTerms = std::array<double, kTerms>;
inline InputTerms terms_of(double value, std::uint64_t place) {
  value = without_marker(value);
  const double weight = weight_of(scramble(place + 1));
  const double root = std::sqrt(std::abs(value));
  return {weight * value, value * value, weight * std::copysign(std::sqrt(root), value), root};
}

/// Calls `work(type, share)` for each real type that these may be, with the share of its round-off.
template <class Work>
void for_each_real_type(Numbers numbers, const Work& work) {
  constexpr double kDoubleShare = 1e-11;
  if (numbers == Numbers::float32 || numbers == Numbers::unknown) work(float{}, kInputShare);
  if (numbers == Numbers::float64 || numbers == Numbers::unknown) work(double{}, kDoubleShare);
}

template <class T, class Work>
void for_each_value(std::span<const std::byte> bytes, const Work& work) {
  for (std::size_t at = 0; at + sizeof(T) <= bytes.size(); at += sizeof(T)) {
    T value;
    std::memcpy(&value, &bytes[at], sizeof value);
    work(value);
  }
}

/// Takes a rank's bytes from `offset` on, which are those from `place` on in an order.
using Take = std::function<void(std::int64_t offset, std::int64_t place, std::int64_t length)>;
using Walk = std::function<void(const Take&)>;

struct InputOrder {
  InputForm form;  ///< With no sums.
  Walk walk;       ///< The ranks' together take each place once.
};

/// `array` is the protected one whose boxes the values may follow, or null.
std::vector<InputOrder> orders_of(const comm::Communicator& comm, const InputPart& values,
                                  const Part* array);
/// One for each of those.
std::vector<InputForm> take_forms(const comm::Communicator& comm, const InputPart& values,
                                  const Part* array);
/// Of the first `bytes`, which are the same on every rank.
InputForm take_copies_form(const comm::Communicator& comm, const InputPart& values,
                           std::int64_t bytes);
/// See `InputSummary::ranges`. Bytes of unknown type are read as `unknown`.
std::vector<ValueRange> take_ranges(const comm::Communicator& comm,
                                    std::span<const InputPart> parts, Numbers unknown);

}  // namespace sbx::run
