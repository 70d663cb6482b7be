#include "spectral/lines/dense_cosines.hpp"

#include <cmath>

#include "codec/modes/taps.hpp"
#include "spectral/lines/twiddles.hpp"

namespace sbx::spectral {

template <class T>
DenseCosines<T>::DenseCosines(std::int64_t n) : n_(n) {
  const auto wave = [n](std::int64_t k, std::int64_t x) {
    return codec::unit_root(k * (2 * x + 1), 4 * n) *
           std::sqrt((k == 0 ? 1 : 2) / static_cast<double>(n));
  };
  for (const int odd : {0, 1}) {
    const auto size = n / 2 + 1 - odd;
    Dense to(size, size);
    Dense from(size, size);
    Dense sines(size, n / 2);
    for (std::int64_t x = 0; x < size; ++x) {
      for (std::int64_t i = 0; i < size; ++i) to[i][x] = from[x][i] = wave(2 * i + odd, x).real();
      for (std::int64_t i = 0; i < n / 2; ++i) sines[x][i] = wave(2 * i + 1 + odd, x).imag();
    }
    to_cosines_.at(odd).append(to);
    from_cosines_.at(odd).append(from);
    from_sines_.at(odd).append(sines);
  }
}

template <class T>
void DenseCosines<T>::round(Rounding how) {
  for (auto* matrices : {&to_cosines_, &from_cosines_, &from_sines_}) {
    for (auto& matrix : *matrices) matrix.round(how);
  }
}

template <class T>
void DenseCosines<T>::apply(const Matrices& matrices, const Sheets& in, const Sheets& out,
                            Fetcher& fetcher) {
  for (const int odd : {0, 1}) {
    for (std::int64_t b = 0; b < in[0].count; b += 2) {
      fetcher.fetch();
      matrices[odd].apply(in[odd].twins(b), out[odd].twins(b));
    }
  }
}

template <class T>
void DenseCosines<T>::forward(const Sheet<T>& lines, const Sheet<T>& work, Fetcher& fetcher) const {
  Twiddles<T>::fold(n_, lines, work, Write::replace);
  apply(to_cosines_, halves(work), {lines.from(0, 2), lines.from(1, 2)}, fetcher);
}

template <class T>
void DenseCosines<T>::backward(const Sheet<T>& in, const Sheet<T>& out, const Sheet<T>& work,
                               Fetcher& fetcher) const {
  apply(from_cosines_, {in.from(0, 2), in.from(1, 2)}, halves(work), fetcher);
  Twiddles<T>::fold(n_, work, out, Write::replace);
}

template <class T>
void DenseCosines<T>::add_sines(const Sheet<T>& in, const Sheet<T>& out,
                                const Sheet<T>& work) const {
  Fetcher none;
  apply(from_sines_, {in.from(1, 2), in.from(2, 2)}, halves(work), none);
  Twiddles<T>::fold(n_, work, out, Write::add);
}

template class DenseCosines<float>;
template class DenseCosines<double>;

}  // namespace sbx::spectral
