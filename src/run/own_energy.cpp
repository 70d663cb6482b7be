#include "run/own_energy.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "budget/cadence.hpp"

namespace sbx::run {
namespace {

/// Of promise 2.
constexpr double kMostChangeBySave = 1e-3;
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

bool OwnEnergy::is_kept_by_save(State& state, checkpoint::Checkpointer& checkpointer,
                                double error_energy, std::optional<double> energy) {
  const auto total = [this] { return comm_->all_reduce(share(), MPI_SUM); };
  const double before = energy ? *energy : total();
  // The copy's memory is free again before the piece is coded.
  checkpointer.lend_memory(state.bytes());
  double after = before;
  {
    const StateCopy real(state, checkpointer);
    if (checkpointer.round_trip(*comm_, error_energy) > 0) after = total();
    real.put_back();
  }
  checkpointer.lend_memory(0);
  return comm_->all(std::abs(after - before) <= kMostChangeBySave * std::abs(before));
}

void OwnEnergy::note_sources(std::int64_t steps_done, std::span<const double> amplitudes) {
  loudest_.resize(amplitudes.size());
  for (std::size_t i = 0; i < amplitudes.size(); ++i) {
    loudest_[i] = std::max(loudest_[i], std::abs(amplitudes[i]));
    if (std::abs(amplitudes[i]) > kSilentShare * loudest_[i]) last_loud_step_ = steps_done;
  }
}

bool OwnEnergy::is_due(std::int64_t step) const {
  return step % budget::Cadence::kLongestGap == 0 && exchanges_ != true &&
         last_loud_step_ < step - 2;
}

std::optional<Jump> OwnEnergy::hold(EnergyReading reading, JumpTest& test) {
  if (!reading.net_input) reading.has_gap |= last_loud_step_ >= test.step();
  const double least = reading.net_input ? kLeastJumpWithNetInput : kLeastJumpWithout;
  auto jump = test.hold(reading, {least * highest_, HUGE_VAL});
  if (!jump) highest_ = std::fmax(highest_, reading.energy);
  return jump;
}

}  // namespace sbx::run
