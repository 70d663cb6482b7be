// A band's lines along x or y, a bundle at a time.
#pragma once

#include <algorithm>
#include <array>
#include <complex>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "spectral/fft/pencils.hpp"
#include "spectral/lines/gather.hpp"

namespace sbx::spectral::fft {

/// Cache lines that a transform is to fetch meanwhile.
using Fetches = std::vector<const void*>;

/// Adds those of a line along `axis`, from `first` on.
template <class R>
void list_line(const std::complex<R>* first, const Band& band, int axis, Fetches& fetches) {
  const auto stride = band.stride[axis];
  fetches.resize(fetches.size() + band.extent[axis]);
  for (auto& address : std::span(fetches).last(band.extent[axis]))
    address = std::exchange(first, first + stride);
}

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
  /// The same, but it leaves the next bundle's lines for a transform to fetch.
  void gather(const std::complex<R>* array, const Band& band, Point<R>* points, Fetches& fetches,
              const std::int64_t* order = nullptr) const {
    auto here = *this;
    here.next[0] = halves[0];
    here.gather(array, band, points, order);
    for (const auto& half : next) {
      if (half.count > 0) list_line(array + place(band, half), band, axis, fetches);
    }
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
  std::array<Half, 2> next;  ///< Of the bundle after it.

 private:
  [[nodiscard]] std::int64_t place(const Band& band, const Half& half) const {
    return band.offset + half.across * band.stride[1 - axis] + half.column;
  }
  ComplexColumns<R> in(std::complex<R>* array, const Band& band, const std::int64_t* order) const {
    return {{array + place(band, halves[0]), array + place(band, halves[1])},
            {halves[0].count, halves[1].count},
            band.extent[axis],
            band.stride[axis],
            order,
            place(band, next[0]) - place(band, halves[0])};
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
  const auto two_after = [&](const Half& half) {
    return std::array{after(half), after(after(half))};
  };
  Bundle<R> bundle{.axis = axis, .number = 0, .halves = {}, .next = two_after({})};
  for (; bundle.next[0].count > 0; ++bundle.number) {
    bundle.halves = bundle.next;
    bundle.next = two_after(bundle.halves[1]);
    work(bundle);
  }
}

}  // namespace sbx::spectral::fft
