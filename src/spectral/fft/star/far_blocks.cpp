#include "spectral/fft/star/far_blocks.hpp"

#include <algorithm>
#include <cmath>
#include <set>

namespace sbx::spectral::star {
namespace {

/// So many adjacent blocks make a group. They share each far moment that is loaded.
constexpr std::int64_t kBlocksTogether = 4;
/// Blocks that are further than this from all of a group reach it through the group's moments.
constexpr std::int64_t kNearGroup = 1;

std::int64_t nonzeros(std::span<const double> row) {
  return std::ssize(row) - std::ranges::count(row, 0.0);
}

std::int64_t nonzeros(const Dense& matrix) {
  std::int64_t count = 0;
  for (std::int64_t i = 0; i < matrix.rows(); ++i) count += nonzeros(matrix[i]);
  return count;
}

/// From the moments of a line to those of a group's blocks: `direct + from_group * to_group`.
struct GroupCoupling {
  Dense direct;
  Dense to_group;
  Dense from_group;
  double more_squares_left_out = 0;  ///< Than `Model::trimmed` says of its pairs.
};

// What distant blocks add is smooth over the whole group, and so has few moments there.
GroupCoupling group_coupling(Model& model, std::size_t number, Range group,
                             std::span<const Range> moments) {
  const auto columns = moments.back().start + moments.back().size;
  const auto last = group.start + group.size - 1;
  const auto distance = [&](std::int64_t j) {
    return j >= group.start && j <= last
               ? 0
               : std::min(model.distance(group.start, j), model.distance(last, j));
  };
  const auto sum = [&](Dense Model::Trimmed::*form, const auto& weight) {
    Dense all(0, columns);
    for (auto i = group.start; i <= last; ++i) {
      Dense rows(moments[i].size, columns);
      for (std::int64_t j = 0; j < model.count(); ++j) {
        if (model.distance(i, j) > 1)
          rows.add(model.trimmed(number, i, j).*form, moments[j].start, weight(distance(j)));
      }
      all.append(rows);
    }
    return all;
  };
  const auto is_distant = [](std::int64_t blocks) { return blocks > kNearGroup ? 1.0 : 0.0; };
  const Dense distant = sum(&Model::Trimmed::untrimmed, is_distant);
  const Dense weighted = sum(&Model::Trimmed::untrimmed, [&](std::int64_t blocks) {
    return is_distant(blocks) * std::pow(static_cast<double>(blocks) / (kNearGroup + 1), 3);
  });
  const double least = model.least_entry(number);
  const Dense basis(row_modes(weighted.transposed(), least));
  GroupCoupling parts{
      sum(&Model::Trimmed::entries, [&](auto blocks) { return 1 - is_distant(blocks); }),
      basis * distant, basis.transposed()};
  trim(parts.to_group, least);
  for (std::int64_t k = 0; k < basis.rows(); ++k) {
    const double size = std::sqrt(codec::dot(parts.to_group[k], parts.to_group[k]));
    for (std::int64_t i = 0; i < distant.rows(); ++i) {
      if (std::abs(parts.from_group[i][k]) * size < least) parts.from_group[i][k] = 0;
    }
  }

  const Dense by_pairs = sum(&Model::Trimmed::entries, is_distant);
  if (nonzeros(parts.to_group) + nonzeros(parts.from_group) >= nonzeros(by_pairs)) {
    parts.direct.add(by_pairs);
    return {parts.direct, Dense(0, columns), Dense(distant.rows(), 0)};
  }
  const auto squares_of_error = [&](Dense entries) {
    entries.add(distant, 0, -1);
    return std::pow(model.strength(number), 2) * entries.sum_of_squares();
  };
  parts.more_squares_left_out =
      squares_of_error(parts.from_group * parts.to_group) - squares_of_error(by_pairs);
  return parts;
}

}  // namespace

template <class R>
FarPlaces fill_far(Matrix<R>& to_groups, Matrix<R>& far, Model& model, std::size_t number,
                   std::span<const Range> moments) {
  FarPlaces places{decltype(FarPlaces::of_blocks)(model.count())};
  for (std::int64_t first = 0; first < model.count(); first += kBlocksTogether) {
    const Range group{first, std::min(kBlocksTogether, model.count() - first)};
    const auto parts = group_coupling(model, number, group, moments);
    places.more_squares_left_out += parts.more_squares_left_out;
    const auto start = parts.direct.columns() + to_groups.rows();
    Dense all(parts.direct.rows(), start + parts.to_group.rows());
    all.add(parts.direct);
    all.add(parts.from_group, start);
    to_groups.append(parts.to_group);

    // The fullest rows come first, so that the zeros lie at the feet of the columns.
    std::set<std::array<std::int64_t, 4>> order;
    for (std::int64_t row = 0, i = first; i < first + group.size; ++i) {
      for (std::int64_t m = 0; m < moments[i].size; ++m, ++row) {
        if (const auto count = nonzeros(all[row]); count > 0) order.insert({-count, row, i, m});
      }
    }
    Dense sorted(0, all.columns());
    for (const auto& [fullness, row, block, moment] : order) {
      places.of_blocks[block][moment] = far.rows() + sorted.rows();
      sorted.append(all.part(row, 0, 1, all.columns()));
    }
    far.append(sorted);
  }
  return places;
}

template FarPlaces fill_far(Matrix<float>&, Matrix<float>&, Model&, std::size_t,
                            std::span<const Range>);
template FarPlaces fill_far(Matrix<double>&, Matrix<double>&, Model&, std::size_t,
                            std::span<const Range>);

}  // namespace sbx::spectral::star
