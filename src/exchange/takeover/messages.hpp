// The point-to-point calls of a step, as FFTW and heFFTe transpose with them. A sender's messages
// fall into rounds, with at most one to each peer, and the n-th rounds of all ranks make a plan.
//
// MPI matches the n-th send on a channel with its n-th receive, so both ends of a message find the
// same line of the script, and need no vote.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "exchange/takeover/calls.hpp"
#include "exchange/takeover/courier.hpp"
#include "exchange/takeover/script.hpp"

namespace sbx::exchange {

class Messages {
 public:
  explicit Messages(Planner& planner) : planner_(&planner) {}

  // These note a call for `adopt`. `peer` is a rank of the run.
  void note_send(const Message& message, int peer, const std::byte* data);
  void note_receive(const Message& message, int peer);

  /// Messages are taken in this step only if they are `wanted`.
  void begin_step(bool wanted);
  // See `StepCalls`.
  bool send(const Message& message, const std::byte* data);
  bool receive(const Message& message, std::byte* data, std::function<void()> arrived);
  bool poll();
  /// Waits for the messages that were taken.
  void finish();
  /// Collective. Makes the calls noted in this step the script.
  void adopt();
  /// Returns how the step departed from the script.
  Departures end_step();

  [[nodiscard]] bool empty() const { return couriers_.empty(); }
  void list_plans(std::vector<Pipeline*>& plans) const;

 private:
  /// A channel, and how many messages it had before in the step, in this direction.
  using Place = std::pair<Channel, std::size_t>;

  /// What one end says of a message. It has no padding, as it is sent.
  struct Terms {
    std::uint64_t comm_name = 0;
    std::int64_t tag = 0;
    std::uint64_t number = 0;
    std::uint64_t place = 0;
    std::uint64_t of = 0;  ///< The channel's messages in the step.
    std::int64_t bytes = 0;
    std::int64_t value_bytes = 0;
    friend auto operator<=>(const Terms&, const Terms&) = default;
  };
  struct Noted {
    Channel channel;
    int peer = 0;
    Terms terms;
    std::int64_t round = -1;  ///< Negative for a message that is left to MPI.
    int evidence = 0;
  };
  struct Scripted {
    std::int64_t bytes = 0;
    std::int64_t value_bytes = 0;
    Courier* courier = nullptr;
    std::size_t block = 0;
  };
  /// One direction.
  struct Half {
    /// Counts the message. Null unless it is the script's.
    const Scripted* find(const Message& message);
    void note(const Message& message, int peer);

    std::vector<Noted> noted;
    std::map<Channel, std::size_t> calls;  ///< In this step.
    std::map<Channel, std::size_t> scripted_calls;
    std::map<Place, Scripted> script;
    std::size_t matched = 0;
  };

  /// Collective. Each round's value bytes, or 0 if it is left to MPI.
  std::vector<int> type_rounds();
  /// Collective. Leaves a round only to the messages whose ends agree, and tells it to receivers.
  void match_ends();
  void plan_round(std::int64_t round, int value_bytes);

  Planner* planner_;
  Half out_;
  Half in_;
  std::deque<Courier> couriers_;
  bool wanted_ = false;

  std::int64_t round_ = -1;  ///< That the noted sends have reached.
  std::uint64_t round_comm_ = 0;
  std::set<int> round_peers_;
};

}  // namespace sbx::exchange
