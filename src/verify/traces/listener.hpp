// Measures `TraceNoise` on the solver, while the checks follow an error in it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/state.hpp"
#include "sbx/traces.hpp"
#include "verify/traces/noise.hpp"

namespace sbx::run {

/// A run must be longer than this for the listener to see a solver that corrects its mean.
inline constexpr std::int64_t kRoundestStep = 128;

/// The solver while the checks have parked its real state, so that the arrays hold a pure error.
struct ErrorProbe {
  struct Part {
    std::variant<std::span<float>, std::span<double>> values;
    Index3 grid{};
    Box box{};
  };
  /// Lends each protected array to a function, as `State::visit` does.
  std::function<void(const std::function<void(const Part&)>&)> for_each_part;
  std::int64_t last_step = 0;
  /// Whether an exact step may be dear for a constant too.
  bool has_dear_steps = false;
  /// Takes them through that step, or a typical one. They are so loud that no source counts. A
  /// `rough` step takes far fewer bytes, and its exchanges may be off by a percent.
  std::function<void(std::optional<std::int64_t> steps_done, bool rough)> step;
  /// The energy of white noise with this rms in each of them.
  std::function<double(std::span<const double>)> white_energy;
  /// Leaves in them what one step's exchanges add, as loud as shaping makes that. Returns the error
  /// energy that the ledger would book for it.
  std::function<double()> kick;
  /// Whether exchanges make more noise than they are charged for, since later steps cancel it.
  std::function<bool()> shapes;
  std::function<void()> stop_shaping;
};

/// Every call is collective.
class Listener {
 public:
  Listener(const comm::Communicator& comm, const Traces& traces, std::int64_t receivers)
      : comm_(&comm), traces_(&traces), receivers_(receivers) {}

  /// After each step that follows an error, with the energy that the ledger would book for it.
  void hear(const ErrorProbe& probe, std::int64_t age, double error_energy);
  /// After the last of those. It overwrites the arrays, and takes a few more steps.
  /// Returns nothing if the samples are not linear in the protected arrays.
  std::optional<TraceNoise> study(const ErrorProbe& probe);
  /// Renews the part of `noise` that depends on where the blocks end. It takes a few steps.
  [[nodiscard]] TraceNoise hear_fresh_noise(const ErrorProbe& probe, TraceNoise noise) const;

 private:
  using Numbers = std::vector<double>;

  /// The shortest wave changes its sign at each node and each step.
  enum class Kick : std::uint8_t { mean, shortest_wave };

  /// The error after one step, divided by the root of its energy.
  struct Heard {
    Numbers samples;
    Numbers squares;  ///< The sum of each array's, on this rank.
    double scale = 0;
  };

  [[nodiscard]] Numbers sample() const;
  [[nodiscard]] Numbers summed(Numbers numbers) const;
  /// From this rank's receivers to all.
  [[nodiscard]] Numbers by_receiver(const Numbers& own) const;

  /// Also sets the number of independent receivers.
  void measure_levels(const ErrorProbe& probe, TraceNoise& noise) const;
  [[nodiscard]] double independent_receivers(const std::vector<Numbers>& draws) const;
  [[nodiscard]] Numbers fresh_noise(const ErrorProbe& probe, const Numbers& levels) const;
  [[nodiscard]] double radians_a_step() const;
  /// For each array, whether the traces read it. It leaves them all zero.
  [[nodiscard]] std::optional<std::vector<bool>> arrays_read(const ErrorProbe& probe) const;
  [[nodiscard]] double growth(const std::vector<bool>& read) const;
  [[nodiscard]] Drift drift(const ErrorProbe& probe, const Numbers& rms,
                            const std::vector<bool>& read, double white_energy, Kick kind,
                            bool rough) const;

  const comm::Communicator* comm_;
  const Traces* traces_;
  std::int64_t receivers_;
  std::vector<Heard> heard_;
};

}  // namespace sbx::run
