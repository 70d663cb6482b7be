// Takes the lossy route of an operator on `float` in `double`. See journal/round-off.md.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <span>
#include <type_traits>
#include <vector>

#include "codec/kernels/aligned.hpp"
#include "run/access.hpp"
#include "sbx/fft.hpp"
#include "spectral/fft/star_sum.hpp"
#include "spectral/lines/results.hpp"

namespace sbx::spectral::fft {

/// Whether `float` would break the bound of a run at round-off. So it is if a gain jumps at
/// Nyquist, as a first derivative's does. Its taps then fall only as one over the distance, so a
/// block's edge modes carry all of the shortest waves, and must cancel its own share of them.
inline bool needs_double(Run& run, std::span<const FftTerm> terms) {
  return run::is_at_round_off(run) && std::ranges::any_of(terms, [](const FftTerm& term) {
           return std::ranges::any_of(std::array{0, 1, 2}, [&](int axis) {
             const Symbol& symbol = term.symbol;
             return std::fmod(symbol.derivative.at(axis) + 2 * symbol.shift_cells.at(axis), 2) != 0;
           });
         });
}

/// Hands a route that works in `R` fields and results of `T`.
template <class T, class R>
class Widened {
 public:
  /// A star needs no copy of its inputs.
  void apply(StarSum<R>& star, std::span<const std::span<const T>> in, const Results<T>& results) {
    with_results(results, [&](const Results<R>& wide) { star.apply(in, wide); });
  }

  void apply(auto& route, std::span<const std::span<const T>> in, const Results<T>& results) {
    std::vector<std::span<const R>> fields;
    for (const auto field : in) fields.push_back(widen(field, fields.size()));
    with_results(results, [&](const Results<R>& wide) { route.apply(fields, wide); });
  }

 private:
  std::span<const R> widen(std::span<const T> field, std::size_t copy) {
    if constexpr (std::is_same_v<T, R>) {
      return field;
    } else {
      inputs_[copy].assign(field.begin(), field.end());
      return inputs_[copy];
    }
  }

  void with_results(const Results<T>& results, const auto& apply) {
    if constexpr (std::is_same_v<T, R>) {
      apply(results);
    } else {
      const Update<R> update = [&](std::int64_t first, std::span<const std::span<R>> parts) {
        deliver(first, parts, results);
      };
      apply(Results<R>{.update = &update});
    }
  }

  void deliver(std::int64_t first, std::span<const std::span<R>> parts, const Results<T>& results) {
    const std::size_t size = parts[0].size();
    if (results.update != nullptr) batch_.resize(parts.size() * size);
    std::vector<std::span<T>> narrow;
    for (std::size_t field = 0; field < parts.size(); ++field) {
      narrow.push_back(results.update != nullptr ? std::span(batch_).subspan(field * size, size)
                                                 : results.arrays[field].subspan(first, size));
      std::ranges::transform(parts[field], narrow.back().begin(),
                             [](R value) { return static_cast<T>(value); });
    }
    if (results.update != nullptr) (*results.update)(first, narrow);
  }

  std::map<std::size_t, codec::AlignedVector<R>> inputs_;
  codec::AlignedVector<T> batch_;
};

}  // namespace sbx::spectral::fft
