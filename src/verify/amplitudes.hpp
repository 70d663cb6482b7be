// The sources of a solver that never sees the step's number. It needs no sweep if they only add to
// the state.
#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// For a test amplitude. The far tail of a wavelet would underflow in float32.
inline constexpr double kLeastUnit = 0x1p-64;
/// Of those that share an onset, so many are also fired alone.
inline constexpr std::size_t kMostLoneSources = 64;
/// See `Amplitudes::scales`.
inline double unit_of_scale(std::uint8_t scale) { return std::exp2(2 * (scale - 128)); }

/// With which a source is fired among others, so that two that change places show.
inline double weight_of_source(std::size_t source) { return weight_of(scramble(source + 1)); }

/// Those of `StepProjections::answers` and `lone_sources`, on every rank.
struct StoredSums {
  std::span<const double> answers{};
  std::span<const double> lone_sources{};
};

/// One number for the amplitudes of a step, each on its source's scale in a store. A source with no
/// scale never fired then. If it does now, it counts as 1, and so shows.
class AmplitudeMarks {
 public:
  explicit AmplitudeMarks(std::span<const std::uint8_t> scales);
  [[nodiscard]] Projection of(std::span<const double> amplitudes) const;

 private:
  std::vector<double> weights_;
  std::vector<double> units_;
};

/// Every call is collective.
class Amplitudes {
 public:
  /// Asks for those of every step. Throws `Exit::bad_input` unless they are finite, as many in each
  /// step, and the same on every rank. `also` sees each step's.
  /// With `only` some steps, which begin with 0 and must outlive it, all others count as silent.
  explicit Amplitudes(Trial& trial,
                      const std::function<void(std::int64_t, std::span<const double>)>& also = {},
                      std::span<const std::int64_t> only = {});

  [[nodiscard]] bool empty() const { return highs_.empty(); }
  /// For each step, of its amplitudes.
  [[nodiscard]] const std::vector<Projection>& projections() const { return projections_; }
  /// A digest of those, and of what a real step with all of them makes of a state at rest.
  [[nodiscard]] std::uint64_t fire_all() const;
  /// Whether the step is jointly linear in the state and in amplitudes as large as the real ones.
  [[nodiscard]] bool only_add(const LocalSteps& steps, double probe_energy) const;
  /// Whether the step moves a state at rest though all amplitudes are 0.
  [[nodiscard]] bool forces_anyway() const;
  /// For each source, 0 if it never fires, or else `128 + k`, where `4^k` is just over its peak.
  [[nodiscard]] std::vector<std::uint8_t> scales() const;
  /// For each step, of its amplitudes and of where the sources act that fire first in it. Sources
  /// differ in their units, so each is taken on its scale: that in `scales`, or else its own. If
  /// there are none, as in a store of 0.3, all are 1.
  /// The sources are not fired alone if each step's sum has all the digits of a store's.
  [[nodiscard]] StepProjections mark(const LocalSteps& steps, std::span<const std::uint8_t> scales,
                                     const StoredSums& stored = {}) const;
  /// The amplitudes' part of `mark` on a store's `scales`. It takes no step, and lists them once.
  [[nodiscard]] static StepProjections mark_amplitudes(Trial& trial,
                                                       std::span<const std::uint8_t> scales);

 private:
  struct Term {
    double factor;
    double probe;
    std::vector<double> amplitudes;
  };

  /// Of a local step: this rank's, and that of all ranks.
  [[nodiscard]] std::uint64_t own_digest(const LocalSteps& steps, double probe,
                                         std::span<const double> amplitudes) const;
  [[nodiscard]] std::uint64_t digest(const LocalSteps& steps, double probe,
                                     std::span<const double> amplitudes) const;
  [[nodiscard]] std::vector<LoneSource> project_lone_sources(const LocalSteps& steps,
                                                             std::span<const double> units,
                                                             std::span<const std::int64_t> onsets,
                                                             std::span<const double> known) const;
  [[nodiscard]] bool each_acts(const LocalSteps& steps) const;
  /// Whether the results of these steps add up to under `share` of the first.
  [[nodiscard]] bool cancel(const LocalSteps& steps, const std::vector<Term>& terms, double share,
                            bool locally = false) const;
  /// The same of each value by itself, in local steps.
  [[nodiscard]] bool cancel_at_each_node(const LocalSteps& steps, const std::vector<Term>& terms,
                                         double share, double probe_energy) const;
  [[nodiscard]] bool is_energy_within(double amplitude, double most) const;

  Trial* trial_;
  std::span<const std::int64_t> only_;
  std::vector<double> highs_;  ///< Each source's highest, and 0 at least.
  std::vector<double> lows_;
  std::vector<Projection> projections_;
};

}  // namespace sbx::run
