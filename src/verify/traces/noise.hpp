// What noise does to traces, and how much of it they bear. *Exposure* is the error's energy,
// summed over the steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace sbx::run {

/// A mode that a kick sets moving and nothing pulls back, so that traces hear more of it at every
/// step while the energy does not. The audit's run of the noise shows that, so only releases up to
/// 0.6 have measured it.
struct Drift {
  /// By receiver: the square of what a step adds to it, after a white kick of unit energy.
  std::vector<double> squared_rate{};
  double steps = 0;  ///< How long the mode keeps moving.
};

/// The mean square of 16 samples is under a quarter of the truth once in a thousand.
inline constexpr double kFreshSlack = 4;

/// As measured on the solver.
struct TraceNoise {
  /// By receiver: the mean square of its samples in a noise of unit energy, `age_steps` old.
  std::vector<double> level{};
  /// By receiver: the most that the square of a sample gains from its own step's exchanges, on
  /// average and for a unit of their charge. It is empty if 0.2 measured the rest.
  std::vector<double> fresh{};
  /// The sum of the levels was measured as well as if so many receivers were independent.
  double independent_receivers = 1;
  double age_steps = 1;
  /// Older noise is louder by this power of its age, since long waves take time to build up.
  double growth = 0;
  double radians_a_step = 0;  ///< How fast the samples of that noise change.
  Drift mean{};               ///< Exchanges keep their sums, so only round-off kicks this.
  Drift shortest_wave{};      ///< It has no energy at the limit of stability.
  double last_step = 0;       ///< Of the start that measured those two.

  /// Makes it hold for the steps of an `earlier` start too, which may have had other ranks.
  void cover(const TraceNoise& earlier);

  [[nodiscard]] std::vector<std::byte> write() const;
  /// Throws `Exit::halted` if the bytes are malformed.
  static TraceNoise read(std::span<const std::byte> bytes);
};

/// A run, as far as its noise goes.
struct Noisiness {
  std::int64_t steps = 0;
  double exposure = 0;
  double error_energy = 0;  ///< At the end.
  double round_off = 0;     ///< The error energy that each step's rounding adds.
};

/// What each receiver reads of test states. With none, all have the same unit.
struct Units {
  std::vector<double> of_signs{};
  /// For each length of wave. They are right only within a factor of two or so.
  std::vector<std::vector<double>> of_waves{};
};

/// For each receiver, the sum of squares down to which its trace has a limit of its own: a share of
/// the largest `signal`, as it stands or by any of the `units`, whichever is least.
std::vector<double> faintest_traces(std::span<const double> signal, const Units& units);

/// The factor by which the traces' `errors` could rise and keep the promise. They are sums of
/// squares, like the traces' own `squares`. All have the error `together`.
double bearable_share(std::span<const double> squares, std::span<const double> errors,
                      double together, double tolerance, const Units& units);

/// The exposure that keeps the promise on traces, given each one's sum of `squares` in `run`.
double bearable_exposure(const TraceNoise& noise, std::span<const double> squares,
                         const Noisiness& run, double tolerance, const Units& units = {});

}  // namespace sbx::run
