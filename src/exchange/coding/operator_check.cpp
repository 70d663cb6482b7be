#include "exchange/coding/operator_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <complex>
#include <limits>
#include <map>
#include <numbers>
#include <random>
#include <utility>

#include "exchange/layout/agreement.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

/// A check reads the whole array once, so most exchanges go without.
constexpr std::uint64_t kExchangesPerCheck = 64;
constexpr int kRandomLines = 3;
constexpr std::size_t kModesPerLine = 64;

/// The most rms error that a solver's arithmetic makes on lines of `n` values. It follows the
/// array's peak and not the line's, since a solver may transform several lines as one.
template <class T>
double most_round_off(const std::vector<double>& taps, double peak) {
  const auto n = static_cast<double>(taps.size());
  double gain = 0;
  for (const double tap : taps) gain += std::abs(tap);
  // The codec works in `float`, so it shapes no noise that is as small as the limit for `double`.
  const double epsilon = std::max<double>(std::numeric_limits<T>::epsilon(), 1e-10);
  // A solver may flush subnormal numbers, before or after it scales by the gain or by n.
  const double flushed = (1 + gain) * n * n * std::numeric_limits<T>::min();
  return (16 + std::sqrt(n)) * epsilon * gain * peak + flushed;
}

bool continues(const Block& block, const Block& next, int axis) {
  Index3 extent = next.extent;
  extent[axis] = block.extent[axis];
  return extent == block.extent && next.stride == block.stride;
}

template <class T>
View<const T> view_of(const std::byte* array, const Block& block) {
  return {reinterpret_cast<const T*>(array) + block.offset, block.extent, block.stride};
}

}  // namespace

std::optional<std::vector<Stack>> find_stacks(std::span<const Block> blocks,
                                              const LineOperator& between) {
  const int axis = between.axis;
  std::map<std::int64_t, std::size_t> left;
  for (std::size_t i = 0; i < blocks.size(); ++i) left.emplace(blocks[i].offset, i);
  std::vector<Stack> stacks;
  while (!left.empty()) {
    const Block& first = blocks[left.begin()->second];
    Stack& stack = stacks.emplace_back();
    std::int64_t length = 0;
    while (length < std::ssize(between.taps)) {
      const auto next = left.extract(first.offset + length * first.stride[axis]);
      if (!next || !continues(first, blocks[next.mapped()], axis)) return std::nullopt;
      length += blocks[stack.emplace_back(next.mapped())].extent[axis];
    }
    if (stack.empty() || length > std::ssize(between.taps)) return std::nullopt;
  }
  return stacks;
}

OperatorCheck::OperatorCheck(LineOperator between, std::vector<Stack> stacks)
    : between_(std::move(between)), stacks_(std::move(stacks)) {}

void OperatorCheck::arrived(std::uint64_t sequence, Turn turn, const Array& array) {
  samples_.clear();
  if (stacks_.empty() || (sequence % kExchangesPerCheck != 0 && !std::has_single_bit(sequence))) {
    return;
  }
  std::vector places{array.value_bytes == sizeof(float) ? find_peak<float>(array)
                                                        : find_peak<double>(array)};
  std::minstd_rand random(sequence);
  for (int line = 0; line < kRandomLines; ++line) {
    Place& place = places.emplace_back(Place{random() % stacks_.size()});
    const Index3& extent = array.blocks[stacks_[place.stack].front()].extent;
    for (int axis = 0; axis < 3; ++axis) {
      place.index[axis] = static_cast<std::int64_t>(random()) % extent[axis];
    }
  }
  for (const Place& place : places) samples_.push_back({place, line_at(place, array)});
  sampled_sequence_ = sequence;
  sampled_turn_ = turn;
}

void OperatorCheck::returning(Turn turn, const Array& array, std::uint64_t plan) {
  if (turn != sampled_turn_) return;
  for (const Sample& sample : std::exchange(samples_, {})) {
    const double off = mismatch(sample.line, line_at(sample.place, array));
    // NaN and Inf say nothing about the operator.
    if (!std::isfinite(off) || off <= round_off_) continue;
    throw Error(Exit::bad_input,
                fmt::format("pair: plan {} was not given the stated convolution, along axis {}, of "
                            "what its partner delivered: a line is off by {:.2g} rms, and rounding "
                            "explains {:.2g}. Correct the axis or the taps, their scale and sign "
                            "too, or do not pair these plans",
                            plan, between_.axis, off, round_off_));
  }
}

template <class T>
OperatorCheck::Place OperatorCheck::find_peak(const Array& array) {
  Place place;
  T peak = 0;
  for (std::size_t stack = 0; stack < stacks_.size(); ++stack) {
    for (const std::size_t block : stacks_[stack]) {
      const auto values = view_of<T>(array.data, array.blocks[block]);
      const auto [planes, rows, length] = values.extent;
      for (std::int64_t row = 0; row < planes * rows; ++row) {
        const T* first = values.row(row / rows, row % rows);
        for (std::int64_t k = 0; k < length; ++k) {
          if (!(std::abs(first[k]) > peak)) continue;
          peak = std::abs(first[k]);
          place = {stack, {row / rows, row % rows, k}};
        }
      }
    }
  }
  round_off_ = most_round_off<T>(between_.taps, peak);
  return place;
}

std::vector<double> OperatorCheck::line_at(const Place& place, const Array& array) const {
  std::vector<double> line;
  for (const std::size_t index : stacks_[place.stack]) {
    const Block& block = array.blocks[index];
    Index3 at = place.index;
    for (auto& along = at[between_.axis] = 0; along < block.extent[between_.axis]; ++along) {
      line.push_back(array.value_bytes == sizeof(float)
                         ? view_of<float>(array.data, block).row(at[0], at[1])[at[2]]
                         : view_of<double>(array.data, block).row(at[0], at[1])[at[2]]);
    }
  }
  return line;
}

// Mode by mode, so that the slack for inexact taps in a loud mode hides nothing in a faint one,
// which may hold only the codec's noise.
double OperatorCheck::mismatch(std::span<const double> line, std::span<const double> answer) const {
  const auto& taps = between_.taps;
  const auto n = static_cast<double>(taps.size());
  const auto [least, most] = std::ranges::minmax(taps);
  const double slack = kTapTolerance * std::max(-least, most) * n;
  const std::size_t stride = 1 + taps.size() / 2 / kModesPerLine;
  double norm = 0;
  for (auto mode = sampled_sequence_ / kExchangesPerCheck % stride; 2 * mode <= taps.size();
       mode += stride) {
    const auto turn = std::polar(1.0, 2 * std::numbers::pi * static_cast<double>(mode) / n);
    std::complex<double> gain;
    std::complex<double> in;
    std::complex<double> out;
    for (auto i = taps.size(); i-- > 0;) {
      gain = gain * turn + taps[i];
      in = in * turn + line[i];
      out = out * turn + answer[i];
    }
    norm = std::hypot(norm, std::fdim(std::abs(out - gain * in), slack * std::abs(in)));
  }
  return norm / n;
}

}  // namespace sbx::exchange
