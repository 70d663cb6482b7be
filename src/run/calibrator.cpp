#include "run/calibrator.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "pulse/pulse.hpp"
#include "sbx/error.hpp"

namespace sbx::run {
namespace {

/// The error's share of the energy: far above round-off, and small enough to be linear.
constexpr double kAim = 1e-6;
/// A scheme that keeps past right-hand sides shows all of an error only some steps later.
constexpr std::int64_t kStepsToSettle = 4;
constexpr std::int64_t kSamples = 8;
/// Over half the experiment. An energy that the scheme does not quite conserve wobbles by less.
constexpr double kMostGrowth = 1.1;

/// A copy of the solver's state.
class Copy {
 public:
  explicit Copy(std::span<const Array> state) : state_(state), bytes_(state.size()) { take(); }

  void take() {
    for_each([](auto array, auto& bytes) {
      bytes.assign(std::as_bytes(array).begin(), std::as_bytes(array).end());
    });
  }
  void put_back() {
    for_each([](auto array, auto& bytes) {
      std::ranges::copy(bytes, std::as_writable_bytes(array).begin());
    });
  }
  void subtract_from_state() {
    for_each([]<class T>(std::span<T> array, auto& bytes) {
      for (std::size_t i = 0; i < array.size(); ++i) {
        T copied;
        std::memcpy(&copied, &bytes[i * sizeof(T)], sizeof(T));
        array[i] -= copied;
      }
    });
  }

 private:
  template <class Work>
  void for_each(const Work& work) {
    for (std::size_t i = 0; i < state_.size(); ++i) {
      std::visit([&](auto array) { work(array, bytes_[i]); }, state_[i]);
    }
  }

  std::span<const Array> state_;
  std::vector<std::vector<std::byte>> bytes_;
};

/// Two runs from one state. The first step of the second has noise in its exchanges.
class Twins {
 public:
  Twins(const comm::Communicator& comm, Plans& plans, std::span<const Array> state,
        std::int64_t steps_done, const Experiment& experiment)
      : comm_(&comm),
        exchanger_(&plans.exchanger()),
        experiment_(&experiment),
        first_step_(steps_done),
        uses_(plans.size(), 1),
        start_(state),
        exact_(state),
        noisy_(state) {}
  Twins(const Twins&) = delete;
  Twins& operator=(const Twins&) = delete;
  ~Twins() { start_.put_back(); }

  /// Starts both again, with this noise in each plan, and takes their first step.
  void start(std::span<const double> noise_rms) {
    start_.put_back();
    step(first_step_, 1);
    exact_.take();
    start_.put_back();
    std::ranges::fill(uses_, 0);
    for (const auto& use : exchanger_->uses()) {
      exchanger_->set_test_noise(use, noise_rms.subspan(use.plan, 1));
      ++uses_[use.plan];
    }
    step(first_step_, 1);
    exchanger_->make_exact();
    noisy_.take();
    next_step_ = first_step_ + 1;
  }

  /// The energy of the exact run after `steps` steps.
  double energy_after(std::int64_t steps) {
    start_.put_back();
    step(first_step_, steps);
    return energy_of_state();
  }

  void advance(std::int64_t steps) {
    for (Copy* twin : {&exact_, &noisy_}) {
      twin->put_back();
      step(next_step_, steps);
      twin->take();
    }
    next_step_ += steps;
  }

  double error_energy() {
    noisy_.put_back();
    exact_.subtract_from_state();
    return energy_of_state();
  }
  /// Lets `observer` hear the error of `noise_rms`, which the ledger would book as `error_energy`.
  void let_hear(Observer& observer, std::span<const double> noise_rms, double error_energy,
                std::span<const Array> state, std::span<const std::pair<Index3, Box>> places) {
    ErrorProbe probe{.parts = {}, .step = {}, .energy = [&] { return energy_of_state(); }};
    probe.parts = [&] {
      std::vector<ErrorProbe::Part> parts;
      for (std::size_t i = 0; i < state.size(); ++i) {
        parts.push_back({state[i], places[i].first, places[i].second});
      }
      return parts;
    };
    probe.step = [&] {
      noisy_.take();
      noisy_.subtract_from_state();
      step(next_step_, 1);
      exact_.take();
      noisy_.put_back();
      step(next_step_++, 1);
      exact_.subtract_from_state();
    };
    start(noise_rms);
    for (int age = 0; age < 48; ++age) {
      advance(1);
      exact_.subtract_from_state();
      observer.hear_noise(probe, error_energy);
    }
    observer.study_noise(probe);
  }
  [[nodiscard]] std::size_t plans() const { return uses_.size(); }
  [[nodiscard]] double uses(std::size_t plan) const { return uses_[plan]; }

 private:
  void step(std::int64_t first, std::int64_t steps) const {
    for (std::int64_t n = first; n < first + steps; ++n) {
      exchanger_->begin_step();
      experiment_->step(n);
      exchanger_->end_step();
      pulse::working();
    }
  }
  double energy_of_state() const { return comm_->all_reduce(experiment_->energy(), MPI_SUM); }

  const comm::Communicator* comm_;
  exchange::Exchanger* exchanger_;
  const Experiment* experiment_;
  std::int64_t first_step_;
  std::int64_t next_step_ = 0;
  std::vector<double> uses_;
  Copy start_;
  Copy exact_;
  Copy noisy_;
};

/// A plan's noise, and the error energy that it caused.
struct Response {
  double noise_rms = 0;
  double error = 0;
};

/// The most error energy that `noise_rms` in one plan causes while it settles. One that is far from
/// `wanted` at once is not followed, since the noise must be changed anyway.
double settled_error(Twins& twins, std::size_t plan, double noise_rms, double wanted) {
  std::vector<double> noise(twins.plans());
  noise[plan] = noise_rms;
  twins.start(noise);
  double error = twins.error_energy();
  if (error > 0 && (error < wanted / 1e3 || error > wanted * 1e3)) return error;
  for (std::int64_t step = 1; step < kStepsToSettle && std::isfinite(error); ++step) {
    twins.advance(1);
    error = std::max(twins.error_energy(), error);
  }
  return error;
}

/// Looks for the noise that causes about `wanted`, from below, so as not to upset the solver.
/// Returns no noise if the plan does not reach the energy.
Response respond(Twins& twins, std::size_t plan, double wanted) {
  double noise_rms = 1e-12;
  for (int trial = 0; trial < 12 && twins.uses(plan) > 0 && noise_rms < 1e30; ++trial) {
    const double error = settled_error(twins, plan, noise_rms, wanted);
    if (error > wanted / 100 && error < wanted * 100) return {noise_rms, error};
    if (!std::isfinite(error)) {
      noise_rms *= 1e-6;
    } else {
      noise_rms *= error > 0 ? std::sqrt(wanted) / std::sqrt(error) : 1e5;
    }
  }
  return {};
}

/// The energy at the experiment's start or end, whichever is higher: a source that is firing would
/// otherwise bury the error in round-off. If all stays at rest, any energy will do.
double typical_energy(Twins& twins, std::int64_t steps) {
  const double last = twins.energy_after(steps);
  const double energy = std::max(last, twins.energy_after(0));
  if (!std::isfinite(energy) || energy < 0) {
    throw Error(Exit::bad_input,
                fmt::format("calibration found an energy of {} with no noise at all; check the "
                            "experiment's step and energy",
                            energy));
  }
  return energy > 0 ? energy : 1;
}

/// Putting the protected arrays back must put the solver back, or calibration would wreck its
/// state.
void require_replay(Twins& twins, double wanted) {
  twins.start(std::vector<double>(twins.plans()));
  twins.advance(kStepsToSettle);
  if (std::abs(twins.error_energy()) <= wanted / 100) return;
  throw Error(Exit::bad_input,
              "calibration took the same steps twice, and got two results or no finite energy. "
              "Protect every array that a step changes, and update it in place instead of swapping "
              "it. Protect no constant that the energy reads, such as the model");
}

/// The client's bytes cannot be put back, so the experiment must leave them alone.
class BytesWatch {
 public:
  explicit BytesWatch(std::span<const Bytes> items) {
    for (const Bytes& item : items) {
      // Those that change by themselves, as with a clock, say nothing.
      if (auto before = item.save(); before == item.save()) {
        steady_.emplace_back(&item, std::move(before));
      }
    }
  }

  [[nodiscard]] std::string complaint() const {
    for (const auto& [item, before] : steady_) {
      if (item->save() == before) continue;
      return fmt::format(
          "calibration's steps changed {}, which it cannot put back. They must take "
          "the time from their argument, and record nothing",
          item->name);
    }
    return {};
  }

 private:
  std::vector<std::pair<const Bytes*, std::vector<std::byte>>> steady_;
};

double mean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

}  // namespace

Calibration calibrate(const comm::Communicator& comm, Plans& plans, std::span<const Array> state,
                      std::span<const Bytes> bytes, std::int64_t steps_done,
                      const Experiment& experiment, Observer* observer,
                      std::span<const std::pair<Index3, Box>> places) {
  if (state.empty() || !experiment.step || !experiment.energy || experiment.steps < kSamples) {
    throw Error(Exit::bad_input,
                "calibration needs protected arrays, a step, an energy, and at least 8 steps");
  }
  const BytesWatch watch(bytes);
  Twins twins(comm, plans, state, steps_done, experiment);
  const double wanted = kAim * typical_energy(twins, experiment.steps);
  comm.refuse_together(watch.complaint());

  Calibration result{.sensitivities = std::vector<double>(plans.size())};
  std::vector<double> noise(plans.size());
  double predicted = 0;
  for (std::size_t plan = 0; plan < plans.size(); ++plan) {
    const auto [noise_rms, error] = respond(twins, plan, wanted);
    if (noise_rms == 0) continue;
    result.sensitivities[plan] = error / noise_rms / noise_rms / twins.uses(plan) /
                                 plans.exchanger().census(plan).lossy_shares[0];
    noise[plan] = noise_rms;
    predicted += error;
  }
  // After the noise, so that an array which is not protected holds some, even in a state of rest.
  require_replay(twins, wanted);
  if (predicted == 0) return result;

  // The model says that an error, once made, gains no energy.
  twins.start(noise);
  std::vector<double> errors(kSamples);
  for (double& error : errors) {
    twins.advance(experiment.steps / kSamples);
    error = twins.error_energy() / predicted;
  }
  const auto quarter = [&](std::size_t i) { return mean(std::span(errors).subspan(2 * i, 2)); };
  result.growth = quarter(3) == 0 ? 0 : quarter(3) / quarter(1);
  result.model_holds = result.growth <= kMostGrowth;
  const double scale = result.model_holds ? std::max(1.0, std::ranges::max(errors)) : 0;
  for (double& sensitivity : result.sensitivities) sensitivity *= scale;
  if (observer != nullptr && observer->wants_noise() && result.model_holds) {
    twins.let_hear(*observer, noise, predicted * scale, state, places);
  }
  return result;
}

}  // namespace sbx::run
