// Bounds the bytes that a rank has in the network's queues, whatever the link was timed at. Now and
// then an empty synchronous message goes ahead of a parcel. MPI's answer to it is a receipt for
// the bytes that left since the last one. See journal/receipts.md.
#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "comm/communicator.hpp"

namespace sbx::exchange {

class Receipts {
 public:
  /// Starts with an empty link of that speed, which is the share of so many `ranks`.
  void begin(double ranks, double bytes_per_s);
  [[nodiscard]] bool allow(std::int64_t bytes, double now_s);
  /// Before the parcel is sent, so that whoever receives that has received the empty message too.
  void note_departure(const comm::Communicator& comm, int peer, std::int64_t bytes, double now_s);
  void list_requests(std::vector<comm::Request*>& requests);

 private:
  struct Awaited {
    comm::Request request;
    double bytes = 0;
    double sent_s = 0;
  };

  [[nodiscard]] double window_bytes() const;

  std::list<Awaited> awaited_;
  double uncovered_bytes_ = 0;  ///< Since the last empty message.
  double ranks_ = 1;
  double bytes_per_s_ = 0;
  double least_trip_s_ = 0;  ///< 0 until a receipt has come.
};

}  // namespace sbx::exchange
