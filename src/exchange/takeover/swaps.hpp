// FFTW's pairwise transposes, in which a rank swaps one block with each peer in turn. Each becomes
// a plan. Both ends of a swap make the same blocking call, with sizes that are fixed for its
// communicator, so they find the same line of the script and need no vote.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "exchange/takeover/calls.hpp"
#include "exchange/takeover/continuity.hpp"
#include "exchange/takeover/courier.hpp"
#include "exchange/takeover/script.hpp"

namespace sbx::exchange {

/// A `peer` is a rank of the run.
class Swaps {
 public:
  explicit Swaps(Planner& planner) : planner_(&planner) {}

  /// Swaps are taken in this step only if they are `wanted`.
  void begin_step(bool wanted);
  /// Notes a swap for `adopt`. Collective over its two ends.
  void note(const Swap& swap, int peer);
  /// Returns whether it made the swap. It sends the values with no noise if they are a repeat, or
  /// break their place's course.
  bool take(const Swap& swap, int peer, bool is_repeat);
  /// Collective. Makes the swaps noted in this step the script.
  void adopt();
  /// Returns how the step departed from the script.
  Departures end_step();

  [[nodiscard]] bool empty() const { return couriers_.empty(); }
  void list_plans(std::vector<Pipeline*>& plans) const;

 private:
  /// A communicator's serial number, and a peer.
  using Pair = std::pair<std::uint64_t, int>;

  /// One transpose. Its layout has a block each way, possibly empty, for each peer in one order.
  struct Noted {
    std::uint64_t comm_serial = 0;
    std::size_t earlier = 0;          ///< Transposes on that communicator in the step.
    std::size_t first_free_line = 0;  ///< This rank's.
    std::size_t line = 0;
    Layout layout{};
    Ballot ballot{Ballot::part_of_run};
  };
  struct Scripted {
    Courier* courier = nullptr;
    std::size_t block = 0;
  };

  Planner* planner_;
  std::vector<Noted> noted_;
  std::map<int, std::uint64_t> noted_swaps_;  ///< By peer, on all communicators.
  std::array<std::size_t, 2> lines_{};        ///< Under way to a peer, and from it.
  std::map<Pair, std::size_t> calls_;         ///< In this step.
  std::map<Pair, std::size_t> scripted_calls_;
  std::map<std::pair<Pair, std::size_t>, Scripted> script_;  ///< By the pair's earlier swaps.
  Continuity continuity_;
  std::deque<Courier> couriers_;
  std::size_t matched_ = 0;
  bool wanted_ = false;
};

}  // namespace sbx::exchange
