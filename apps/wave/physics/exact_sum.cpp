#include "physics/exact_sum.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <span>
#include <utility>

namespace wave {

void ExactSum::add(double term) {
  if (!std::isfinite(term)) {
    ++digits_[kDigits];
    return;
  }
  constexpr int kFractionBits = 52;
  constexpr int kBias = 1023 + kFractionBits;
  constexpr std::uint64_t kOne = std::uint64_t{1} << kFractionBits;
  const auto bits = std::bit_cast<std::uint64_t>(std::abs(term));
  const auto exponent = static_cast<int>(bits >> kFractionBits);
  const std::uint64_t whole = bits % kOne + (exponent > 0 ? kOne : 0);
  const int place = std::max(exponent, 1) - kBias - kLeastExponent;
  const int shift = place % kDigitBits;
  const std::uint64_t high = whole >> (kDigitBits - shift);
  const std::int64_t sign = std::signbit(term) ? -1 : 1;
  const auto digits = std::span(digits_).subspan(place / kDigitBits);
  digits[0] += sign * static_cast<std::uint32_t>(whole << shift);
  digits[1] += sign * static_cast<std::uint32_t>(high);
  digits[2] += sign * static_cast<std::uint32_t>(high >> kDigitBits);
}

// Each digit ends in [-2^31, 2^31), so a sum has just one form.
void ExactSum::carry() {
  for (int digit = 0; digit + 1 < kDigits; ++digit) {
    const auto over = (digits_.at(digit) + (std::int64_t{1} << (kDigitBits - 1))) >> kDigitBits;
    digits_.at(digit) -= over << kDigitBits;
    digits_.at(digit + 1) += over;
  }
}

void ExactSum::add_ranks() {
  auto words = std::bit_cast<std::array<std::uint64_t, kDigits + 1>>(digits_);
  team_.sum_each(words);
  digits_ = std::bit_cast<decltype(digits_)>(words);
}

double ExactSum::finish() {
  add_ranks();
  return take();
}

double ExactSum::total() {
  carry();
  add_ranks();
  carry();
  return take();
}

double ExactSum::take() {
  const auto digits = std::exchange(digits_, {});
  if (digits[kDigits] != 0) return NAN;
  double sum = 0;
  for (int digit = kDigits - 1; digit >= 0; --digit)
    sum += std::ldexp(static_cast<double>(digits.at(digit)), kLeastExponent + digit * kDigitBits);
  return sum;
}

}  // namespace wave
