// Sums each `codec::Loudness` over the ranks, and hands it back a fixed number of steps later.
#pragma once

#include <optional>
#include <set>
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
  /// It passes over test steps. Only the first lossy step waits, since blocks go losslessly until
  /// the sum is known.
  void end_step();
  /// The next steps are of another field. It never waits.
  void forget();
  /// Waits for the sum in flight.
  void finish();

 private:
  [[nodiscard]] codec::Loudness* loudness_of(Use use) const;

  Context* context_;
  const comm::Communicator* comm_;
  std::set<Use> uses_;       ///< Those that have come, which not each step need have.
  std::vector<Use> summed_;  ///< Those that the sum covers.
  std::optional<comm::LateSum> sum_;
};

}  // namespace sbx::exchange
