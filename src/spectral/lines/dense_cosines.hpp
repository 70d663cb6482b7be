// The cosines of a short line whose length is a prime, as products with its folded halves. Even
// cosines and odd sines see only the sum of each value and its mirror image, and the others only
// the difference.
#pragma once

#include <array>
#include <cstdint>

#include "spectral/lines/fetcher.hpp"
#include "spectral/lines/matrix.hpp"

namespace sbx::spectral {

/// Each call is as for `Cosines`, and fetches once for each bundle. `work` has room for the lines.
template <class T>
class DenseCosines {
 public:
  /// The primes for which it beats the passes. Without AVX-512, longer ones would lose much.
  static bool suits(std::int64_t prime) { return prime >= 29 && prime <= 167; }

  /// `n` is odd.
  explicit DenseCosines(std::int64_t n);

  void round(Rounding how);
  void forward(const Sheet<T>& lines, const Sheet<T>& work, Fetcher& fetcher) const;
  void backward(const Sheet<T>& in, const Sheet<T>& out, const Sheet<T>& work,
                Fetcher& fetcher) const;
  void add_sines(const Sheet<T>& in, const Sheet<T>& out, const Sheet<T>& work) const;

 private:
  /// For the sums, and for the differences.
  using Matrices = std::array<Matrix<T>, 2>;
  using Sheets = std::array<Sheet<T>, 2>;

  static void apply(const Matrices& matrices, const Sheets& in, const Sheets& out,
                    Fetcher& fetcher);
  [[nodiscard]] Sheets halves(const Sheet<T>& folded) const {
    return {folded, folded.from(n_ - 1, -1)};
  }

  std::int64_t n_;
  Matrices to_cosines_;
  Matrices from_cosines_;
  Matrices from_sines_;
};

}  // namespace sbx::spectral
