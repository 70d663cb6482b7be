#include "run/own_energy.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace sbx::run {
namespace {

/// Under this share of its own highest amplitude, a source cannot double the energy.
constexpr double kSilentShare = 1e-6;
/// The least jumps, as shares of the highest energy so far.
constexpr double kLeastJumpWithNetInput = 1e-3;
constexpr double kLeastJumpWithout = 3;

}  // namespace

OwnEnergy::OwnEnergy(const comm::Communicator& comm, exchange::Exchanger& exchanger,
                     std::function<double()> share, bool tells_sources)
    : comm_(&comm),
      exchanger_(&exchanger),
      share_(std::move(share)),
      last_loud_step_(tells_sources ? -1 : INT64_MAX) {}

double OwnEnergy::share() {
  const std::int64_t before = exchanger_->traffic().bytes_raw;
  double share = 0;
  const auto call = [&] { share = share_(); };
  if (!exchanger_->by_lossy_routes(call)) call();
  if (!exchanges_) exchanges_ = comm_->any(exchanger_->traffic().bytes_raw > before);
  return share;
}

void OwnEnergy::note_sources(std::int64_t steps_done, std::span<const double> amplitudes) {
  loudest_.resize(amplitudes.size());
  for (std::size_t i = 0; i < amplitudes.size(); ++i) {
    loudest_[i] = std::max(loudest_[i], std::abs(amplitudes[i]));
    if (std::abs(amplitudes[i]) > kSilentShare * loudest_[i]) last_loud_step_ = steps_done;
  }
}

bool OwnEnergy::is_due(std::int64_t step) const {
  return step % gap_ == 0 && (exchanges_ != true || is_running_away()) &&
         last_loud_step_ < step - 2;
}

// An ignition is sudden beside the usual gap, but not from one step to the next, as a flip is. So
// there are several readings in the time that the rise takes to quicken by a factor of e.
void OwnEnergy::follow_rise(const EnergyReading& reading) {
  constexpr double kReadingsInAFold = 8;
  const EnergyReading before = std::exchange(last_, reading);
  const auto steps = static_cast<double>(reading.step - before.step);
  const bool is_own = reading.energy > highest_ && !reading.net_input && !reading.has_gap;
  const double rise = is_own ? (reading.energy - before.energy) / steps : 0;
  const double quickening = rise / std::exchange(last_rise_, rise);
  gap_ = std::min(2 * gap_, budget::Cadence::kLongestGap);
  if (!(quickening > 1) || !std::isfinite(quickening)) return;
  const double wanted = steps / std::log(quickening) / kReadingsInAFold;
  gap_ = static_cast<std::int64_t>(
      std::bit_floor(static_cast<std::uint64_t>(std::clamp<double>(wanted, 1, gap_))));
}

std::optional<Jump> OwnEnergy::hold(EnergyReading reading, JumpTest& test) {
  if (!reading.net_input) reading.has_gap |= last_loud_step_ >= test.step();
  const double least = reading.net_input ? kLeastJumpWithNetInput : kLeastJumpWithout;
  auto jump = test.hold(reading, {least * highest_, HUGE_VAL});
  follow_rise(reading);
  if (!jump) highest_ = std::fmax(highest_, reading.energy);
  return jump;
}

}  // namespace sbx::run
