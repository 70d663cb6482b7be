// Sums of each source's amplitudes over the steps. Each rank has an equal run of the sources.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "base/nonzeros.hpp"
#include "verify/tiles.hpp"

namespace sbx::run {

struct SourceSums {
  SourceSums() = default;
  SourceSums(const comm::Communicator& comm, std::int64_t sources)
      : portion(comm, sources), weighted(portion.count), plain(portion.count) {}

  void add(std::int64_t step, std::span<const double> amplitudes) {
    const auto first = std::min(portion.first, std::ssize(amplitudes));
    const auto count = std::min(portion.count, std::ssize(amplitudes) - first);
    const double weight = weight_of(scramble(step + 1));
    base::for_each_nonzero(amplitudes.subspan(first, count), [&](std::size_t i, double amplitude) {
      weighted[i].add(weight, amplitude);
      plain[i] += std::abs(amplitude);
    });
  }

  Portion portion;
  std::vector<Projection> weighted;  ///< This shows a change of a few steps,
  std::vector<double> plain;         ///< and this one a slight change of all.
};

}  // namespace sbx::run
