#include "exchange/transport/receipts.hpp"

#include <algorithm>
#include <utility>

#include "exchange/transport/parcel.hpp"
#include "exchange/transport/tags.hpp"

namespace sbx::exchange {
namespace {

constexpr double kLeastWindowBytes = 4 * kParcelBytes;
/// A fast link stays busy for this long while a receiver computes.
constexpr double kWindowS = 4e-3;
constexpr double kReceiptsAWindow = 4;
/// By then the bytes are in no queue: they were lost, or their receiver is not looking.
constexpr double kPatienceS = 50e-3;

}  // namespace

void Receipts::begin(double ranks, double bytes_per_s) {
  ranks_ = ranks;
  bytes_per_s_ = bytes_per_s;
  uncovered_bytes_ = 0;
  for (Awaited& one : awaited_) one.bytes = 0;
}

double Receipts::window_bytes() const {
  return std::max(ranks_ * kLeastWindowBytes, bytes_per_s_ * (kWindowS + least_trip_s_));
}

bool Receipts::allow(std::int64_t bytes, double now_s) {
  double queued = 0;
  std::erase_if(awaited_, [&](const Awaited& one) {
    const double age_s = now_s - one.sent_s;
    if (age_s >= kPatienceS || one.bytes == 0) return !one.request.pending();
    if (one.request.pending()) {
      queued += one.bytes;
      return false;
    }
    if (least_trip_s_ == 0 || age_s < least_trip_s_) least_trip_s_ = age_s;
    return true;
  });
  return queued == 0 || queued + uncovered_bytes_ + static_cast<double>(bytes) <= window_bytes();
}

void Receipts::note_departure(const comm::Communicator& comm, int peer, std::int64_t bytes,
                              double now_s) {
  uncovered_bytes_ += static_cast<double>(bytes);
  // Half of the next parcel is counted, lest one that is nearly enough wait for a second.
  if (uncovered_bytes_ + static_cast<double>(bytes) / 2 < window_bytes() / kReceiptsAWindow) return;
  awaited_.push_back(
      {comm.send_synchronous({}, peer, kParcelTag), std::exchange(uncovered_bytes_, 0), now_s});
}

void Receipts::list_requests(std::vector<comm::Request*>& requests) {
  for (Awaited& one : awaited_) {
    if (one.request.pending()) requests.push_back(&one.request);
  }
}

}  // namespace sbx::exchange
