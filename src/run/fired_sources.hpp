// The amplitudes that a run with no test steps has fired. A resume works them out again from the
// program's `sources`, and compares each source on its own scale.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "sbx/solver.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

class FiredSources {
 public:
  /// For the checkpoints. Every run loads it, and only one rank `saves` it.
  [[nodiscard]] Bytes item(bool saves);
  /// Adds those of the step after `steps_done`.
  void add(std::int64_t steps_done, std::span<const double> amplitudes);
  /// Once the restored steps' have been added: says how they differ from the store's, or nothing.
  [[nodiscard]] std::string compare(const Solver& solver, std::int64_t steps_done);

 private:
  struct Sums {
    std::vector<double> projections;  ///< Of each source's amplitudes, on fixed random weights.
    std::vector<double> peaks;
    static auto fields(auto& s) { return std::tie(s.projections, s.peaks); }
  };

  Sums sums_;
  std::optional<Sums> stored_;
};

}  // namespace sbx::run
