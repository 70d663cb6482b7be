// Calls every step of a solver that sees the step's number, and sorts the steps by what they do.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// Steps whose results on one probe agree bit for bit are the same step, source and all. So only
/// one of each such kind needs a closer look. Every call is collective.
class Sweep {
 public:
  /// Takes each step once, from what `load` leaves, which is of this `amplitude`. Throws if the
  /// solver has a clock of its own, whose steps do not repeat, or keeps what an exchange delivered.
  /// `take_real_step` takes any.
  Sweep(LocalSteps& steps, const LocalSteps::Step& load, double amplitude,
        const LocalSteps::Step& take_real_step);

  /// The last step of each kind, from the latest to the earliest.
  [[nodiscard]] const std::vector<std::int64_t>& kinds() const { return kinds_; }
  /// In the same order.
  [[nodiscard]] std::vector<std::int64_t> first_of_each_kind() const;
  /// Of each step's result but for the outputs, over all ranks.
  [[nodiscard]] const std::vector<Projection>& projections() const { return projections_; }
  /// A step for each of the first few orders in which the steps use the plans.
  [[nodiscard]] const std::vector<std::int64_t>& orders() const { return orders_; }

  /// One whose replay had other last digits, as round-off or a memory of a few nodes would give.
  [[nodiscard]] std::optional<std::int64_t> unrepeated_step() const { return unrepeated_step_; }

  /// Sorts the kinds again, with their sources drowned. `judge` is given one step of each new sort.
  /// It returns the step that is to stand for it, or nothing to give up. Returns that for each
  /// kind.
  using Judge = std::function<std::optional<std::int64_t>(std::int64_t)>;
  [[nodiscard]] std::optional<std::vector<std::int64_t>> sort_without_sources(
      std::int64_t typical, const Judge& judge) const;

  /// From a value for each kind, one for each step.
  template <class T>
  [[nodiscard]] std::vector<T> by_step(const std::vector<T>& by_kind) const {
    std::vector<T> values;
    values.reserve(kind_of_.size());
    for (const std::size_t kind : kind_of_) values.push_back(by_kind[kind]);
    return values;
  }

 private:
  LocalSteps* steps_;
  std::vector<std::int64_t> kinds_;
  std::vector<std::size_t> kind_of_;
  std::vector<Projection> projections_;
  std::vector<std::int64_t> orders_;
  std::optional<std::int64_t> unrepeated_step_;
};

}  // namespace sbx::run
