// What an error costs, and whether it stays at that.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "run/checks/trial.hpp"
#include "run/findings.hpp"
#include "run/observer.hpp"

namespace sbx::run {

class NoiseChecks {
 public:
  NoiseChecks(Trial& trial, const Identity& identity, Findings& findings)
      : trial_(&trial), identity_(&identity), findings_(&findings) {}

  /// Fills in the costs of the exchanges and of a checkpoint.
  /// `odd_steps` use the plans in their own ways. The `listener` may be null.
  void measure(bool stores, std::span<const std::int64_t> odd_steps, Observer* listener);
  /// Measures the costs again, in so many bands of groups.
  void refine(std::uint32_t bands);
  /// Raises each cost to that in step `n`. Returns the highest factor.
  double cover_step(std::int64_t n);

 private:
  /// The course of an error, against its energy at the start.
  struct Course {
    double highest = 1;
    double last = 1;
    double growth = 1;  ///< Over the last half.
    bool bounded = true;
    double wall_rate = 0;  ///< See `budget::Losses`.
  };

  void allow_for_luck_in_shaping(UseCost& cost) const;
  void drop_shaping();
  void measure_exchanges();
  void kick();
  void allow_for_luck();
  void scale_costs(double factor);
  std::optional<Shelf> checkpoint_error();
  Course follow(const Shelf* checkpoint_error, Observer* listener);
  [[nodiscard]] ErrorProbe error_probe() const;
  [[nodiscard]] double probe_energy() const;

  Trial* trial_;
  const Identity* identity_;
  Findings* findings_;
  std::set<std::vector<exchange::Use>> patterns_;  ///< The orders of uses that the costs cover.
  std::vector<std::int64_t> uncovered_steps_;
};

}  // namespace sbx::run
