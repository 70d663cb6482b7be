#include "exchange/transport/pacer.hpp"

#include <algorithm>

namespace sbx::exchange {
namespace {

/// The window keeps the link busy this long while the rank computes. More overflows shallow queues.
constexpr double kWindowS = 2e-3;
/// The window also covers what is on the wire, with room for jitter.
constexpr double kLatenciesInFlight = 3;
constexpr double kMostWindowBytes = 4 << 20;

}  // namespace

Pacer::Pacer(std::span<const Appointment> sent, std::span<const Appointment> received) {
  std::int64_t values = 0;
  auto next = received.begin();
  for (const Appointment& mine : sent) {
    for (; next != received.end() && next->moment < mine.moment; ++next) values += next->values;
    const std::int64_t earlier = values;
    for (; next != received.end() && next->moment == mine.moment; ++next) values += next->values;
    due_.push_back({earlier, values - earlier});
  }
}

bool Pacer::allows(const Fragment& fragment, const Intake& intake, double bytes_per_value) const {
  const auto [earlier, meanwhile] = due_[fragment.appointment];
  if (intake.values >= earlier + meanwhile) return true;
  const double ahead_bytes = static_cast<double>(earlier - intake.values) * bytes_per_value +
                             std::min(static_cast<double>(fragment.offset),
                                      static_cast<double>(meanwhile) * bytes_per_value) -
                             static_cast<double>(intake.partial_bytes);
  return ahead_bytes + static_cast<double>(fragment.bytes) <= window_bytes_;
}

void Pacer::learn(std::int64_t bytes_sent, double seconds, double latency_s) {
  if (seconds <= 0) return;
  const double rate = static_cast<double>(bytes_sent) / seconds;
  const double queued = std::max(rate * kWindowS, kLeastWindowBytes);
  window_bytes_ = std::min(queued + rate * kLatenciesInFlight * latency_s, kMostWindowBytes);
}

}  // namespace sbx::exchange
