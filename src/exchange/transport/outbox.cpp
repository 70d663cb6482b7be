#include "exchange/transport/outbox.hpp"

#include <algorithm>
#include <utility>

namespace sbx::exchange {

Outbox::Outbox(Route route, std::vector<Appointment> sent, std::span<const Appointment> received)
    : route_(route), timetable_(std::move(sent)), pacer_(timetable_, received) {}

void Outbox::begin(int tag) {
  tag_ = tag;
  next_ = 0;
  bytes_loaded_ = 0;
  values_loaded_ = 0;
}

std::optional<std::size_t> Outbox::wanted(BufferPool& pool) {
  if (loaded_) return std::nullopt;
  while (auto sent = flying_.take_finished()) {
    flying_bytes_ -= std::ssize(sent->bytes);
    pool.give(std::move(sent->bytes));
  }
  const bool full = flying_bytes_ >= kCachedBytes && flying_.size() >= 2;
  if (next_ == timetable_.size() || full) return std::nullopt;
  return timetable_[next_].slot;
}

void Outbox::load(Buffer message, int peer, bool confirmed) {
  flying_bytes_ += std::ssize(message);
  bytes_loaded_ += std::ssize(message);
  values_loaded_ += timetable_[next_].values;
  flying_.add(std::move(message), timetable_[next_].slot);
  loaded_ = {peer, confirmed};
}

bool Outbox::send(const comm::Communicator& comm, const Intake& intake) {
  bool moved = false;
  while (loaded_) {
    Transfer& transfer = *flying_.find(timetable_[next_].slot);
    const auto bytes = transfer.next_fragment(route_);
    const double bytes_per_value =
        static_cast<double>(bytes_loaded_) / static_cast<double>(values_loaded_);
    if (!pacer_.allows({next_, transfer.bytes_begun, std::ssize(bytes)}, intake, bytes_per_value)) {
      break;
    }
    transfer.begin(std::exchange(loaded_->confirmed, false)
                       ? comm.send_synchronous(bytes, loaded_->peer, tag_)
                       : comm.send(bytes, loaded_->peer, tag_),
                   bytes, route_);
    moved = true;
    if (transfer.all_begun) {
      loaded_.reset();
      ++next_;
    }
  }
  return moved;
}

}  // namespace sbx::exchange
