// What each block of a line adds to each other, as small matrices. See line.hpp for the terms.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "spectral/fft/star/neighbourhood.hpp"
#include "spectral/fft/star/separation.hpp"
#include "spectral/lines/dense.hpp"

namespace sbx::spectral::star {

/// A profile, and the most that it weighs in any term, as a share of that term.
struct Convolution {
  Profile profile;
  double strength = 0;
};

/// Zeroes the entries under `floor`, and returns their sum of squares.
double trim(Dense& matrix, double floor);
/// The matrix for modes that come times their strengths.
Dense for_projected(Dense matrix, const codec::Modes& modes);
/// The even rows, or the odd.
Dense every_second(const Dense& matrix, std::int64_t first);

/// The couplings in `double`, each worked out once.
class Model {
 public:
  Model(std::span<const Convolution> convolutions, std::span<const Range> blocks, double cut);

  [[nodiscard]] std::int64_t count() const { return std::ssize(blocks_); }
  [[nodiscard]] const codec::Modes& modes(std::int64_t block) const { return of(block).modes; }
  /// Those of the even modes, or of the odd. The first few serve the furthest blocks, and nearer
  /// ones need more.
  [[nodiscard]] const Dense& moments(std::int64_t block, int odd) const {
    return of(block).by_parity.at(odd);
  }
  /// Both, one after the other.
  [[nodiscard]] const Dense& moments(std::int64_t block) const { return of(block).moments; }
  [[nodiscard]] std::int64_t distance(std::int64_t i, std::int64_t j) const {
    return std::min((i - j + count()) % count(), (j - i + count()) % count());
  }
  [[nodiscard]] double strength(std::size_t number) const { return convolutions_[number].strength; }
  [[nodiscard]] double least_entry(std::size_t number) const;

  struct Trimmed {
    Dense entries;
    double squares_left_out = 0;
    Dense untrimmed{};
  };
  /// From block `j` to block `i`: between their modes if they touch, and else between their
  /// moments.
  const Trimmed& trimmed(std::size_t number, std::int64_t i, std::int64_t j);

  /// From the inputs of block `i`, which end with its moments `used`, to its modes. The squares are
  /// those that the folding leaves out.
  Trimmed from_neighbourhood(std::size_t number, std::int64_t i, const Neighbourhood& around,
                             std::span<const std::int64_t> used);

  /// Block `i`, the one after and the one before, each once.
  [[nodiscard]] std::vector<std::int64_t> touching(std::int64_t i) const;

  /// See `Line::harms`.
  Dense harms(std::size_t number);

 private:
  struct Size {
    std::vector<std::vector<double>> between_mirrors;  ///< Taps on a line of twice the block.
    codec::Modes modes;
    std::array<Dense, 2> by_parity{};
    Dense moments{};
  };
  using Key = std::tuple<std::size_t, std::int64_t, std::int64_t, std::int64_t>;

  [[nodiscard]] const Size& of(std::int64_t block) const { return sizes_.at(blocks_[block].size); }
  [[nodiscard]] Key key(std::size_t number, std::int64_t i, std::int64_t j) const {
    return {number, blocks_[i].size, blocks_[j].size,
            (blocks_[j].start - blocks_[i].start + n_) % n_};
  }

  /// What the value that lies `from` after a block's start adds at `to`, beyond the own share.
  [[nodiscard]] double beyond(std::size_t number, const Size& block, std::int64_t to,
                              std::int64_t from) const;

  void find_modes(std::int64_t size);

  const Dense& coupling(std::size_t number, std::int64_t i, std::int64_t j);

  void find_moments();

  std::span<const Convolution> convolutions_;
  std::span<const Range> blocks_;
  std::int64_t n_;
  double cut_;
  std::vector<std::vector<double>> on_line_;
  std::map<std::int64_t, Size> sizes_;
  std::map<Key, Dense> couplings_;
  std::array<std::map<Key, Trimmed>, 2> trimmed_;
};

}  // namespace sbx::spectral::star
