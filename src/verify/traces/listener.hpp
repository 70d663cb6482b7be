// Measures `TraceNoise` on the solver, while the checks follow an error in it.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "comm/communicator.hpp"
#include "record/state.hpp"
#include "sbx/traces.hpp"
#include "verify/traces/noise.hpp"

namespace sbx::run {

/// The solver while the checks have parked its real state, so that the arrays hold a pure error.
struct ErrorProbe {
  State* state = nullptr;
  std::span<const std::uint8_t> outputs;  ///< See `Findings::outputs`.
  std::int64_t last_step = 0;
  /// Leaves in the arrays what one step's exchanges add, as loud as shaping makes that. Returns the
  /// error energy that the ledger would book for it.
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
  /// Whether the samples of that error have moved ever further one way.
  [[nodiscard]] bool hears_drift() const;
  /// After the last of those. It overwrites the arrays, and takes a few more steps.
  /// Returns nothing if the samples are not linear in the protected arrays.
  std::optional<TraceNoise> study(const ErrorProbe& probe);

 private:
  using Numbers = std::vector<double>;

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

  const comm::Communicator* comm_;
  const Traces* traces_;
  std::int64_t receivers_;
  std::vector<Heard> heard_;
};

}  // namespace sbx::run
