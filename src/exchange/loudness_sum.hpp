// Sums each `codec::Loudness` over the ranks, and hands it back a fixed number of steps later.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "comm/late_sum.hpp"
#include "exchange/context.hpp"

namespace sbx::exchange {

/// Every call is made on all ranks alike.
class LoudnessSum {
 public:
  explicit LoudnessSum(Context& context) : context_(&context), comm_(&context.comm) {}

  /// See `Exchanger::sum_on`.
  void sum_on(const comm::Communicator& comm) { comm_ = &comm; }
  /// Only the first lossy step waits, since blocks cost far more bits until the sum is known.
  void end_step();
  /// The next steps are of another field. It never waits.
  void forget() { measured_.reset(); }
  /// Waits for the sum in flight.
  void finish();

 private:
  [[nodiscard]] codec::Loudness* loudness_of(Use use) const;

  Context* context_;
  const comm::Communicator* comm_;
  std::optional<std::uint64_t> measured_;  ///< The step of the last sum.
  std::vector<Use> uses_;                  ///< Those that it covers.
  std::optional<comm::LateSum> sum_;
};

}  // namespace sbx::exchange
