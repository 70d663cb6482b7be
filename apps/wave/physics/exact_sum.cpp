#include "physics/exact_sum.hpp"

#include <cmath>
#include <utility>

#include "seal.hpp"

namespace wave {

void ExactSum::add(double term) {
  if (!std::isfinite(term)) {
    ++digits_[kDigits];
    return;
  }
  if (term == 0) return;
  int digit = (std::ilogb(term) - kLeastExponent) / kDigitBits;
  for (double rest = std::ldexp(term, -kLeastExponent - digit * kDigitBits); rest != 0; --digit) {
    const double whole = std::trunc(rest);
    digits_.at(digit) += static_cast<std::int64_t>(whole);
    rest = (rest - whole) * (std::int64_t{1} << kDigitBits);
  }
}

void ExactSum::start() {
  digits_.back() = linear_seal(std::span(digits_).first(kDigits + 1));
  MPI_Iallreduce(MPI_IN_PLACE, digits_.data(), kDigits + 2, MPI_UINT64_T, MPI_SUM, comm_,
                 &request_);
}

double ExactSum::finish() {
  // NOLINTNEXTLINE(clang-analyzer-optin.mpi.MPI-Checker): `start` makes the request.
  MPI_Wait(&request_, MPI_STATUS_IGNORE);
  auto digits = std::exchange(digits_, {});
  require_undamaged(digits.back() == linear_seal(std::span(digits).first(kDigits + 1)));
  if (digits[kDigits] != 0) return NAN;
  double sum = 0;
  for (int digit = kDigits - 1; digit >= 0; --digit)
    sum += std::ldexp(static_cast<double>(digits.at(digit)), kLeastExponent + digit * kDigitBits);
  return sum;
}

}  // namespace wave
