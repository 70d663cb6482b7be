// A sum over all ranks whose bits do not depend on how its terms are dealt out. It adds them as
// integers, wide enough for any `double`, so one reduction does it.
#pragma once

#include <array>
#include <cstdint>

#include "team.hpp"

namespace wave {

class ExactSum {
 public:
  explicit ExactSum(const Team& team) : team_(team) {}
  ExactSum(const ExactSum&) = delete;
  ExactSum& operator=(const ExactSum&) = delete;
  ~ExactSum() = default;

  /// At most 2^31 terms on all ranks together have a sure sum.
  void add(double term);
  /// Collective. Gives the sum, and begins a new one. It is NaN if any term was not finite.
  double finish();
  /// The same for up to 2^31 terms on each rank. Its last bit may differ.
  double total();
  /// Begins a new sum.
  void clear() { digits_ = {}; }

 private:
  void carry();
  void add_ranks();
  double take();

  static constexpr int kDigitBits = 32;
  static constexpr int kLeastExponent = -1152;
  static constexpr int kDigits = 70;

  const Team& team_;
  /// After the digits comes a count of the terms that are not finite.
  std::array<std::int64_t, kDigits + 1> digits_{};
};

}  // namespace wave
