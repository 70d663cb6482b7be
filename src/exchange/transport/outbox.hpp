// Sends the chunks of one route, by their timetable and at the pacer's pace.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "comm/communicator.hpp"
#include "exchange/layout/schedule.hpp"
#include "exchange/transport/pacer.hpp"
#include "exchange/transport/transfer.hpp"

namespace sbx::exchange {

class Outbox {
 public:
  /// Sends keep pace with the chunks in `received`; with none they are not paced.
  Outbox(Route route, std::vector<Appointment> sent, std::span<const Appointment> received);

  void begin(int tag);
  /// The chunk to `load` now: none while the last is still going, or too many buffers are in
  /// flight.
  std::optional<std::size_t> wanted(BufferPool& pool);
  /// A `confirmed` message is done only once the peer has begun to receive it.
  void load(Buffer message, int peer, bool confirmed);
  /// Sends what it may of the loaded message. Returns whether that was anything.
  bool send(const comm::Communicator& comm, const Intake& intake);
  void end(double seconds, double latency_s) { pacer_.learn(bytes_loaded_, seconds, latency_s); }

  [[nodiscard]] bool done() const { return next_ == timetable_.size() && flying_.size() == 0; }
  void list_awaited(std::vector<int>& peers) const { flying_.list_peers(peers); }

 private:
  struct Loaded {
    int peer = 0;
    bool confirmed = false;
  };

  Route route_ = Route::far;
  std::vector<Appointment> timetable_;
  Pacer pacer_;
  int tag_ = 0;
  std::size_t next_ = 0;
  std::optional<Loaded> loaded_;
  std::int64_t bytes_loaded_ = 0;
  std::int64_t values_loaded_ = 0;
  std::int64_t flying_bytes_ = 0;
  Transfers flying_;
};

}  // namespace sbx::exchange
