// A band's lines along x or y, a bundle at a time.
#pragma once

#include <algorithm>
#include <array>
#include <complex>
#include <cstdint>

#include "spectral/fft/pencils.hpp"
#include "spectral/lines/gather.hpp"

namespace sbx::spectral::fft {

/// The lines of one bundle. Each half of it holds neighbours along z.
template <class R>
struct Bundle {
  static constexpr std::int64_t kHalf = kBundleLines<R> / 2;

  struct Half {
    std::int64_t across = 0;  ///< Its place along the other of x and y.
    std::int64_t column = 0;  ///< Its first wavenumber, within the band.
    std::int64_t count = 0;
  };

  /// `order` names the point of the bundle for each value of a line, if that is another.
  void gather(const std::complex<R>* array, const Band& band, Point<R>* points,
              const std::int64_t* order = nullptr) const {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): one description serves both ways.
    Bundles<R>::gather_points(in(const_cast<std::complex<R>*>(array), band, order), points);
  }
  void scatter(const Point<R>* points, std::complex<R>* array, const Band& band,
               const std::int64_t* order = nullptr) const {
    Bundles<R>::scatter_points(points, in(array, band, order));
  }

  /// Calls `visit(line, across, kz)` with the place of each line.
  template <class Visit>
  void for_each_line(const Band& band, const Visit& visit) const {
    for (std::int64_t first = 0; const auto& [across, column, count] : halves) {
      for (std::int64_t i = 0; i < count; ++i) visit(first + i, across, band.first_kz + column + i);
      first += kHalf;
    }
  }

  int axis = kX;
  std::int64_t number = 0;  ///< Within the band.
  std::array<Half, 2> halves;
  Half next;  ///< Where the bundle after it starts.

 private:
  ComplexColumns<R> in(std::complex<R>* array, const Band& band, const std::int64_t* order) const {
    const auto place = [&](const Half& half) {
      return band.offset + half.across * band.stride[1 - axis] + half.column;
    };
    return {{array + place(halves[0]), array + place(halves[1])},
            {halves[0].count, halves[1].count},
            band.extent[axis],
            band.stride[axis],
            order,
            place(next) - place(halves[0])};
  }
};

/// Calls `work` with each bundle of the lines along `axis`. It may use it on any band that is as
/// wide and has as many lines.
template <class R, class Work>
void for_each_bundle(const Band& band, int axis, const Work& work) {
  using Half = typename Bundle<R>::Half;
  constexpr auto kHalf = Bundle<R>::kHalf;
  const auto rows = band.width > 0 && band.extent.at(axis) > 0 ? band.extent.at(1 - axis) : 0;
  const auto after = [&](Half half) {
    half.column += half.count;
    if (half.column == band.width) half = {half.across + 1, 0, 0};
    half.count = half.across < rows ? std::min(kHalf, band.width - half.column) : 0;
    return half;
  };
  Bundle<R> bundle{.axis = axis, .number = 0, .halves = {}, .next = after({})};
  for (; bundle.next.count > 0; ++bundle.number) {
    bundle.halves = {bundle.next, after(bundle.next)};
    bundle.next = after(bundle.halves[1]);
    work(bundle);
  }
}

}  // namespace sbx::spectral::fft
