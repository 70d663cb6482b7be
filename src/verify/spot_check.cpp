#include "verify/spot_check.hpp"

#include <algorithm>
#include <cmath>

#include "verify/amplitudes.hpp"
#include "verify/identity.hpp"

namespace sbx::run {

SpotCheck::SpotCheck(Trial& trial, const Identity& identity, const Findings& findings)
    : identity_(&identity),
      findings_{
          .amplitude = findings.amplitude, .shares = findings.shares, .outputs = findings.outputs} {
  findings_.shares.resize(identity.sizes.size());
  findings_.outputs.resize(identity.sizes.size());
  fire_sources(trial);
  sources_ = trial.state().sketch();
}

std::uint64_t SpotCheck::step_digest(Trial& trial) const {
  const comm::Communicator& comm = *trial.subject().comm;
  // The preload library takes a step's calls only once it has seen them.
  trial.run_through(identity_->typical_step);
  LocalSteps steps(trial, *identity_, findings_);
  const std::uint64_t digest = comm.all_reduce(answer_probe(steps), MPI_BXOR);
  const Sketch answer = trial.state().sketch();
  answer_probe(steps);
  if (std::isfinite(answer.misfit()) && alike(answer, trial.state().sketch(), kReplayShare))
    return digest;
  // Copies may move stale padding to where it is read, or keep an iteration from converging.
  steps.limit_local_exchanges(0);
  return comm.all_reduce(answer_probe(steps), MPI_BXOR);
}

// An operator may have changed its route. A quiet array then holds what that does to a loud one.
bool SpotCheck::same_sources(Trial& trial) const {
  const auto& sizes = identity_->sizes;
  fire_sources(trial);
  Sketch now = trial.state().sketch();
  double loudest = 0;
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    if (findings_.shares[array] > 0) loudest = std::max(loudest, now.norm(array) / sizes[array]);
  }
  for (std::size_t array = 0; array < sizes.size(); ++array)
    now.add_term(array, kRouteShare / kReplayShare * loudest * sizes[array]);
  return alike(sources_, now, kReplayShare);
}

// Outputs, such as a running peak, need not repeat.
std::uint64_t SpotCheck::answer_probe(const LocalSteps& steps) const {
  Trial& trial = steps.trial();
  steps.load_probe(steps.loud());
  const auto echo = steps.take(steps.loud(), [&] { trial.step(identity_->typical_step); });
  trial.state().for_each([&](auto values, std::size_t array) {
    if (findings_.outputs[array] != 0) std::ranges::fill(values, 0);
  });
  return echo.digest;
}

void SpotCheck::fire_sources(Trial& trial) const {
  if (!identity_->by_amplitudes)
    return trial.from_rest([&] { trial.step(identity_->source_step.value_or(0)); });
  // Each is on its own scale, so that none hides in another's units.
  std::vector<double> amplitudes(trial.sources(0).size(), 1);
  for (std::size_t i = 0; i < std::min(amplitudes.size(), identity_->scales.size()); ++i)
    amplitudes[i] = std::max(unit_of_scale(identity_->scales[i]), kLeastUnit);
  trial.from_rest([&] { trial.advance(amplitudes); });
}

}  // namespace sbx::run
