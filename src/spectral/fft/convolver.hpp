// Applies an operator's terms to one bundle of lines, or of blocks, of all its fields.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "sbx/fft.hpp"
#include "spectral/fft/formula.hpp"
#include "spectral/fft/stages.hpp"

namespace sbx::spectral::fft {

/// Which wavenumbers a band holds along the axis across its lines.
struct Across {
  std::int64_t n = 0;                       ///< Of the transform that made them.
  std::span<const std::int64_t> indices{};  ///< Empty: all, in their natural order.
};

template <class R>
class Convolver {
 public:
  /// Collective. Refuses terms that make no sense, or differ between ranks.
  Convolver(Stages<R>& stages, const std::vector<FftTerm>& terms);

  [[nodiscard]] std::size_t inputs() const { return in_.size(); }
  [[nodiscard]] std::size_t outputs() const { return lines_.size(); }
  /// Whether every symbol is. If not, only the columns' whole lines can be convolved.
  [[nodiscard]] bool smooth() const { return smooth_; }
  /// Whether what a block's neighbours along y add to it depends on the wavenumber along x.
  [[nodiscard]] bool ties_y_to_kx() const {
    return std::ranges::any_of(parts_,
                               [](const Part& part) { return part.formula.ties_y_to_kx(); });
  }
  /// The convolutions along `axis` that add to an output, on a line of `n`.
  [[nodiscard]] std::vector<std::vector<double>> taps(std::size_t output, int axis,
                                                      std::int64_t n) const;

  /// Takes one bundle of each input, from the band that `array` gives for it.
  template <class Array>
  void load(const Bundle<R>& bundle, const Band& band, const Across& across, const Array& array) {
    for (std::size_t i = 0; i < in_.size(); ++i) bundle.gather(array(i), band, in_[i].data());
    choose_lines(bundle, band, across);
  }

  /// Convolves the loaded lines, as periodic ones, for `line`.
  void convolve_lines() { convolve({0, length_}, lines_); }
  /// The same for a part of them, as if it were periodic itself, for `block`.
  void convolve_block(Range range) { convolve(range, blocks_); }
  /// Of what was convolved last.
  const Point<R>* spectrum(std::size_t input) const { return spectra_[input].data(); }
  Point<R>* line(std::size_t output) { return lines_[output].data(); }
  Point<R>* block(std::size_t output) { return blocks_[output].data(); }

 private:
  using Buffers = std::vector<std::vector<Point<R>>>;

  struct Part {
    std::size_t to;
    std::size_t from;
    Formula formula;
    Write write = Write::replace;
    Gains<R> gains{};
    /// Unless it is smooth: its gains for each bundle of the columns, by the band's first kz.
    std::map<std::int64_t, std::vector<Point<R>>> tables{};
    std::span<const Point<R>> table{};
  };

  /// For each part.
  const std::vector<std::vector<Factor>>& factors(int axis, std::int64_t n);
  void choose_lines(const Bundle<R>& bundle, const Band& band, const Across& across);
  /// Returns whether every gain is finite.
  bool tabulate(std::size_t part, const Band& band);
  void convolve(Range range, Buffers& results);

  Stages<R>* stages_;
  std::vector<Part> parts_;
  bool smooth_ = true;
  std::map<std::pair<int, std::int64_t>, std::vector<std::vector<Factor>>> factors_;
  int axis_ = kX;
  std::int64_t length_ = 0;
  Buffers in_;
  Buffers spectra_;
  Buffers lines_;
  Buffers blocks_;
};

}  // namespace sbx::spectral::fft
