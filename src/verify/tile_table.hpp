// The sums of each tile after each of some test steps, which a store keeps once. A step's one sum
// has the round-off of the whole grid, so a resume reads these if that sum's last digits differ.
#pragma once

#include <cstddef>
#include <string>
#include <utility>
#include <vector>

#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

class TileTable {
 public:
  TileTable(const Subject& subject, std::string name, std::size_t steps)
      : name_(std::move(name)),
        portion_(Tiling(*subject.comm, *subject.state).portion()),
        steps_(steps),
        sums_(steps * portion_.count) {}

  /// `tile` counts this rank's.
  [[nodiscard]] double& at(std::size_t tile, std::size_t step) {
    return sums_.at(tile * steps_ + step);
  }
  /// These two are collective, and not for a trial.
  void keep(checkpoint::Checkpointer& checkpointer) { checkpointer.keep(row()); }
  void recall(checkpoint::Checkpointer& checkpointer) { checkpointer.recall(row()); }

 private:
  Field<double> row() {
    const auto each = static_cast<std::int64_t>(steps_);
    return kept_row(name_, sums_, each * portion_.first, each * portion_.total);
  }

  std::string name_;
  Portion portion_;
  std::size_t steps_;
  std::vector<double> sums_;
};

/// Whether two sums over the whole grid are further apart than another order of their terms, which
/// have this `norm`, could take them.
inline bool have_other_digits(double a, double b, double norm) {
  constexpr double kOrderOfSums = 1e-13;
  return differ(a, b, kOrderOfSums * norm);
}

}  // namespace sbx::run
