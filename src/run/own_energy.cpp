#include "run/own_energy.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace sbx::run {
namespace {

/// Under this share of its own highest amplitude, a source cannot double the energy.
constexpr double kSilentShare = 1e-6;
/// The least jump with no net input, as a share of the highest energy so far.
constexpr double kLeastJumpWithout = 3;

}  // namespace

OwnEnergy::OwnEnergy(const comm::Communicator& comm, exchange::Exchanger& exchanger,
                     std::function<double()> share, bool tells_sources)
    : comm_(&comm),
      exchanger_(&exchanger),
      share_(std::move(share)),
      tells_sources_(tells_sources) {}

double OwnEnergy::share() {
  const std::int64_t before = exchanger_->traffic().bytes_raw;
  double share = 0;
  const auto call = [&] { share = share_(); };
  if (!exchanger_->by_lossy_routes(call)) call();
  if (!exchanges_) exchanges_ = comm_->any(exchanger_->traffic().bytes_raw > before);
  return share;
}

void OwnEnergy::note_sources(std::int64_t steps_done, std::span<const double> amplitudes) {
  auto& loudest = course_.loudest;
  loudest.resize(amplitudes.size());
  for (std::size_t i = 0; i < amplitudes.size(); ++i) {
    loudest[i] = std::max(loudest[i], std::abs(amplitudes[i]));
    if (std::abs(amplitudes[i]) > kSilentShare * loudest[i]) course_.last_loud_step = steps_done;
  }
}

// The first readings come step by step, so that the watch is soon ready. Their gaps then double,
// so that an energy which grows by itself is seen to.
bool OwnEnergy::is_due(std::int64_t step, const JumpTest& test) const {
  const std::int64_t silence = step - course_.last_loud_step - 3;
  if (!tells_sources_ || silence < 0) return false;
  return !test.is_ready() || std::has_single_bit(static_cast<std::uint64_t>(step)) ||
         (silence == 0 && step - test.memory().step >= budget::Cadence::kLongestGap) ||
         (step % course_.gap == 0 && (exchanges_ != true || is_running_away()));
}

// An ignition is sudden beside the usual gap, but not from one step to the next, as a flip is. So
// there are several readings in the time that the rise takes to quicken by a factor of e.
void OwnEnergy::follow_rise(const EnergyReading& reading, const JumpMemory& before) {
  constexpr double kReadingsInAFold = 8;
  const auto steps = static_cast<double>(reading.step - before.step);
  const bool is_own =
      before.step >= 0 && reading.energy > before.peak && !reading.net_input && !reading.has_gap;
  const double rise = is_own ? (reading.energy - before.energy) / steps : 0;
  const double quickening = rise / std::exchange(course_.last_rise, rise);
  auto& gap = course_.gap;
  gap = std::min(2 * gap, budget::Cadence::kLongestGap);
  if (!(quickening > 1) || !std::isfinite(quickening)) return;
  const double wanted = steps / std::log(quickening) / kReadingsInAFold;
  gap = static_cast<std::int64_t>(
      std::bit_floor(static_cast<std::uint64_t>(std::clamp<double>(wanted, 1, gap))));
}

std::optional<Jump> OwnEnergy::hold(EnergyReading reading, JumpTest& test, Faint faint) {
  const JumpMemory before = test.memory();
  if (!reading.net_input)
    reading.has_gap |= !tells_sources_ || course_.last_loud_step >= before.step;
  const double least = reading.net_input ? kLeastJumpWithNetInput : kLeastJumpWithout;
  follow_rise(reading, before);
  const auto jump = test.hold(reading, {least * before.peak, HUGE_VAL});
  // What the solver has just done excuses much in the next few readings, so they come soon.
  if (jump || test.memory().growth > 0) course_.gap = 1;
  if (jump) faint_jumps_ = {};
  auto change = test.passed();
  if (!change || !reading.net_input) return jump;
  change->limit -= least * before.peak;
  return faint_jumps_.hold(*change, before,
                           faint == Faint::all || (faint == Faint::rises && change->imbalance > 0));
}

}  // namespace sbx::run
