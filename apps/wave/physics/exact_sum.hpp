// A sum over all ranks whose bits do not depend on how its terms are dealt out. It adds them as
// integers, wide enough for any `double`, so one reduction does it, and that need not block.
#pragma once

#include <mpi.h>

#include <array>
#include <cstdint>

namespace wave {

class ExactSum {
 public:
  explicit ExactSum(MPI_Comm comm) : comm_(comm) {}
  ExactSum(const ExactSum&) = delete;
  ExactSum& operator=(const ExactSum&) = delete;
  ~ExactSum() = default;

  /// At most 2^31 terms on all ranks together have a sure sum.
  void add(double term);
  /// Collective. It moves on in any call of MPI.
  void start();
  /// Waits for the sum, and begins a new one. It is NaN if any term was not finite.
  double finish();
  /// As those two, for up to 2^31 terms on each rank. Its last bit may differ from theirs.
  double total();
  /// Begins a new sum.
  void clear() { digits_ = {}; }

 private:
  void carry();
  void wait();
  double take();

  static constexpr int kDigitBits = 32;
  static constexpr int kLeastExponent = -1152;
  static constexpr int kDigits = 70;

  MPI_Comm comm_;
  MPI_Request request_ = MPI_REQUEST_NULL;
  /// After the digits come a count of the terms that are not finite, and a seal.
  std::array<std::int64_t, kDigits + 2> digits_{};
};

}  // namespace wave
