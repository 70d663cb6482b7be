// In which steps a `step(n)` writes to its outputs, such as an image, and in which it clears them.
// Real exchanges would cost as much as the run, and local copies give values that depend on the
// ranks. But on any ranks a step leaves an array at rest or not, and is the same as another or not.
// Its weight shows too, if every step adds a multiple of the same values.
// See journal/bugs/edits-to-an-output-in-a-few-steps.md.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "record/findings.hpp"
#include "verify/sweep_log.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

class LocalSteps;

class OutputPattern {
 public:
  /// That of a solver with no outputs, or one that is not swept.
  OutputPattern() = default;
  /// Collective. It sweeps twice, with probes of this `amplitude`: one in the other arrays, and one
  /// in the `outputs`.
  OutputPattern(const LocalSteps& steps, const Identity& identity,
                std::vector<std::uint32_t> outputs, double amplitude);
  /// Collective. The store's.
  OutputPattern(const Subject& subject, PatternShape shape);

  /// For each step, how many of the outputs it writes to.
  [[nodiscard]] std::vector<std::size_t> written() const;

  /// Collective. What differs in the steps that were taken, or nothing.
  [[nodiscard]] std::string departure(const OutputPattern& stored, const Subject& subject,
                                      std::int64_t steps_done) const;
  [[nodiscard]] bool is_kept_as(const OutputPattern& stored) const;
  /// Collective.
  [[nodiscard]] PatternShape keep(const Subject& subject) const;

 private:
  [[nodiscard]] std::size_t rows() const { return 2 * shape_.arrays.size(); }
  template <class T>
  [[nodiscard]] std::span<const T> row(const std::vector<T>& all, std::size_t number) const {
    return std::span(all).subspan(number * shape_.steps, shape_.steps);
  }

  PatternShape shape_;
  bool is_linear_ = false;
  /// A row for what the steps add to each output, and then one for what they leave of each.
  std::vector<std::uint8_t> codes_;
  /// For each row, whether its steps leave so many values that they are not alike by chance.
  std::vector<bool> has_many_;
  std::vector<Projection> projections_;  ///< In the same order. A store of 0.5 has none.
};

}  // namespace sbx::run
