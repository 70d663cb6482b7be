#include "spectral/fft/star/model.hpp"

#include <cmath>
#include <utility>

#include "codec/modes/taps.hpp"

namespace sbx::spectral::star {
namespace {

/// Entries of a coupling under this share of the cut are left out.
constexpr double kEntryOfCut = 0.05;
/// A mode is scaled by its harm, which must therefore not be 0.
constexpr double kLeastHarm = 0.01;

/// Copies column `j` of `from` to column `first + j * every` of `to`.
void spread(const Dense& from, Dense& to, std::int64_t first, std::int64_t every) {
  for (std::int64_t i = 0; i < from.rows(); ++i) {
    for (std::int64_t j = 0; j < from.columns(); ++j) to[i][first + j * every] = from[i][j];
  }
}

}  // namespace

double trim(Dense& matrix, double floor) {
  double squares = 0;
  for (std::int64_t i = 0; i < matrix.rows(); ++i) {
    for (double& entry : matrix[i]) {
      if (std::abs(entry) < floor) squares += std::pow(std::exchange(entry, 0), 2);
    }
  }
  return squares;
}

Dense for_projected(Dense matrix, const codec::Modes& modes) {
  for (std::int64_t i = 0; i < matrix.rows(); ++i) {
    for (std::int64_t j = 0; j < matrix.columns(); ++j) matrix[i][j] /= modes.strengths[j];
  }
  return matrix;
}

Dense every_second(const Dense& matrix, std::int64_t first) {
  Dense rows(0, matrix.columns());
  for (auto i = first; i < matrix.rows(); i += 2) rows.append(matrix.part(i, 0, 1, rows.columns()));
  return rows;
}

Model::Model(std::span<const Convolution> convolutions, std::span<const Range> blocks, double cut)
    : convolutions_(convolutions),
      blocks_(blocks),
      n_(blocks.back().start + blocks.back().size),
      cut_(cut) {
  for (const auto& [profile, strength] : convolutions) on_line_.push_back(profile.taps(n_));
  for (const Range& block : blocks) {
    if (!sizes_.contains(block.size)) find_modes(block.size);
  }
  find_moments();
}

double Model::least_entry(std::size_t number) const {
  return kEntryOfCut * cut_ / strength(number);
}

const Model::Trimmed& Model::trimmed(std::size_t number, std::int64_t i, std::int64_t j) {
  const bool far = distance(i, j) > 1;
  const auto [place, fresh] = trimmed_.at(far ? 1 : 0).try_emplace(key(number, i, j));
  auto& [entries, squares, untrimmed] = place->second;
  if (!fresh) return place->second;
  const double strength = convolutions_[number].strength;
  Dense whole = coupling(number, i, j);
  entries = untrimmed = far ? moments(i) * whole * moments(j).transposed() : whole;
  trim(entries, least_entry(number));
  whole.add(far ? moments(i).transposed() * entries * moments(j) : entries, 0, -1);
  squares = strength * strength * whole.sum_of_squares();
  return place->second;
}

Model::Trimmed Model::from_neighbourhood(std::size_t number, std::int64_t i,
                                         const Neighbourhood& around,
                                         std::span<const std::int64_t> used) {
  const auto blocks = touching(i);
  std::vector<Dense> sides;
  sides.reserve(blocks.size());
  for (const auto j : blocks) sides.push_back(trimmed(number, i, j).entries);
  Trimmed all{Dense(modes(i).count(), around.inputs() + std::ssize(used))};
  if (around.folded) {
    const double strength = convolutions_[number].strength;
    const std::array apart{sides[1], sides[2]};
    for (const int side : {1, 2}) {
      sides[side] = Dense(apart[0].rows(), apart[0].columns());
      sides[side].add(apart[0], 0, 0.5);
      sides[side].add(apart[1], 0, side == 1 ? 0.5 : -0.5);
      all.squares_left_out += 2 * strength * strength * trim(sides[side], least_entry(number));
    }
  }
  for (std::int64_t side = 0; side < std::ssize(sides); ++side) {
    spread(for_projected(sides[side], modes(blocks[side])), all.entries, side,
           Neighbourhood::kSides);
  }
  for (auto column = around.inputs(); const auto moment : used)
    all.entries.add(moments(i).part(moment, 0, 1, modes(i).count()).transposed(), column++);
  return all;
}

std::vector<std::int64_t> Model::touching(std::int64_t i) const {
  std::vector blocks{i, (i + 1) % count(), (i + count() - 1) % count()};
  while (std::ssize(blocks) > count()) blocks.pop_back();
  return blocks;
}

Dense Model::harms(std::size_t number) {
  Dense all(0, 1);
  for (std::int64_t j = 0; j < count(); ++j) {
    Dense most(modes(j).count(), 1);
    for (std::int64_t i = 0; i < count(); ++i) {
      // Far blocks can hear a weak mode that is trimmed between neighbours.
      const Dense& entries = trimmed(number, i, j).entries;
      const Dense columns =
          for_projected(distance(i, j) > 1 ? entries * moments(j) : entries, modes(j)).transposed();
      for (std::int64_t m = 0; m < most.rows(); ++m) {
        most[m][0] =
            std::max({most[m][0], std::sqrt(codec::dot(columns[m], columns[m])), kLeastHarm});
      }
    }
    all.append(most);
  }
  return all;
}

double Model::beyond(std::size_t number, const Size& block, std::int64_t to,
                     std::int64_t from) const {
  const auto& taps = block.between_mirrors[number];
  const double whole = codec::circulant(on_line_[number], to, from);
  if (2 * from >= std::ssize(taps)) return whole;
  return whole - codec::circulant(taps, to, from) - codec::circulant(taps, to, -1 - from);
}

// The modes hold what a block gets, and what it gives. For other blocks that is the mirror image,
// which even and odd modes hold anyway. For the block itself it has columns of its own.
void Model::find_modes(std::int64_t size) {
  Size& block = sizes_[size];
  for (const auto& [profile, strength] : convolutions_)
    block.between_mirrors.push_back(profile.taps(2 * size));
  const auto fill = [&](std::int64_t column, std::span<double> values) {
    const auto [number, from] = std::div(column, n_ + size);
    for (std::int64_t i = 0; i < size; ++i) {
      values[i] =
          convolutions_[number].strength *
          (from < n_ ? beyond(number, block, i, from) : beyond(number, block, from - n_, i));
    }
  };
  block.modes = codec::mirrored_modes({size, (n_ + size) * std::ssize(convolutions_), fill}, cut_);
  for (double& strength : block.modes.strengths) strength = std::max(strength, cut_);
}

const Dense& Model::coupling(std::size_t number, std::int64_t i, std::int64_t j) {
  const auto [place, fresh] = couplings_.try_emplace(key(number, i, j));
  const auto column = [&, gap = std::get<3>(place->first)](std::int64_t at,
                                                           std::span<double> values) {
    for (std::int64_t to = 0; to < std::ssize(values); ++to)
      values[to] = beyond(number, of(i), to, gap + at);
  };
  if (fresh) {
    place->second = Dense(modes(i)) * codec::Columns{blocks_[i].size, blocks_[j].size, column} *
                    Dense(modes(j)).transposed();
  }
  return place->second;
}

void Model::find_moments() {
  for (auto& [size, own] : sizes_) own.moments = Dense(0, own.modes.count());
  for (std::size_t number = 0; number < convolutions_.size(); ++number) {
    for (std::int64_t pair = 0; pair < count() * count(); ++pair) {
      const auto [i, j] = std::div(pair, count());
      if (distance(i, j) < 2 || couplings_.contains(key(number, i, j))) continue;
      const Dense& whole = coupling(number, i, j);
      Dense weighted(whole.rows(), whole.columns());
      weighted.add(
          whole, 0,
          convolutions_[number].strength * std::pow(static_cast<double>(distance(i, j)) / 2, 3));
      sizes_.at(blocks_[i].size).moments.append(weighted.transposed());
      sizes_.at(blocks_[j].size).moments.append(weighted);
    }
  }
  for (auto& [size, own] : sizes_) {
    const Dense by_mode = std::exchange(own.moments, Dense(0, own.modes.count())).transposed();
    for (std::int64_t odd = 0; auto& moments : own.by_parity) {
      const Dense of_parity = every_second(by_mode, odd).transposed();
      const Dense half(row_modes(of_parity, 4 * kEntryOfCut * cut_));
      moments = Dense(half.rows(), own.modes.count());
      spread(half, moments, odd++, 2);
      own.moments.append(moments);
    }
  }
}

}  // namespace sbx::spectral::star
