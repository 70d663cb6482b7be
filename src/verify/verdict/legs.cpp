#include "verify/verdict/legs.hpp"

#include <algorithm>

#include "verify/certificates.hpp"

namespace sbx::run {
namespace {

struct Paused {};
/// The test asks for a reading that the log lacks, and that leg's state is gone.
struct LegIsLost {};

}  // namespace

std::optional<bool> Legs::follow(const std::function<bool()>& test, std::function<bool()> pause) {
  pause_ = std::move(pause);
  while (true) {
    try {
      const bool holds = test();
      log_->in_arrays = 0;
      return holds;
    } catch (const Paused&) {
      return {};
    } catch (const LegIsLost&) {
      // A new first state may differ, as after a lossy restore. So none of its readings stays.
      leg().readings.clear();
    }
  }
}

void Legs::begin(std::uint64_t name, Step load) {
  name = Certificates::key_of(name, trial_->exchanger().takes_lossy_routes()) | 1U;
  auto& legs = log_->legs;
  leg_ = std::ranges::find(legs, name, &Leg::name) - legs.begin();
  if (leg_ == legs.size()) legs.push_back({name});
  load_ = std::move(load);
  next_ = 0;
  factor_ = 1;
}

Energy Legs::after(std::int64_t steps) {
  auto& readings = leg().readings;
  const Leg::Reading asked{.factor = std::exchange(factor_, 1), .steps = steps};
  if (readings.empty()) {
    load_();
    log_->in_arrays = leg().name;
  }
  const bool is_new = next_ == readings.size();
  if (!is_new && (readings[next_].factor != asked.factor || readings[next_].steps != steps))
    throw LegIsLost();
  if (is_new || readings[next_].taken < steps) {
    if (log_->in_arrays != leg().name) throw LegIsLost();
    if (is_new) readings.push_back(asked);
    if (is_new && asked.factor != 1) trial_->state().scale(asked.factor);
    take(readings[next_]);
  }
  const Leg::Reading& reading = readings[next_++];
  return {reading.energy, reading.net_input};
}

void Legs::take(Leg::Reading& reading) {
  const double amplitude = findings_->amplitude;
  const double unit = findings_->report_unit * amplitude * amplitude;
  const bool reports = trial_->subject().solver->report != nullptr;
  if (reading.steps == Leg::kRough) reading.energy = trial_->rough_energy(amplitude);
  if (reading.steps == 0) reading.energy = trial_->energy(amplitude);
  reading.is_in_float = trial_->has_float_share();
  while (reading.taken < reading.steps) {
    step_();
    ++reading.taken;
    if (reports) {
      const Energy report = trial_->report();
      reading.energy = report.energy / unit;
      // With the sources drowned, a gain is no input. It is the growth that is looked for.
      reading.net_input += std::min(report.net_input.value_or(0), 0.0) / unit;
    } else if (reading.taken == reading.steps) {
      reading.energy = trial_->energy(amplitude);
    }
    reading.is_in_float = trial_->has_float_share();
    if (reading.taken % findings_->period == 0 && pause_()) throw Paused();
  }
}

}  // namespace sbx::run
