// The part of `Checks` that takes a solver's local signature, and holds a later start to it.
#include <algorithm>
#include <cmath>

#include "comm/machines.hpp"
#include "record/provenance.hpp"
#include "verify/checks.hpp"
#include "verify/local_signature.hpp"

namespace sbx::run {

std::uint64_t Checks::signed_settings() const {
  std::uint64_t program = subject_.provenance.program;
  if (!has_sums(subject_.provenance)) program = digest_of_program(*subject_.comm);
  const auto key = Certificates::key_of(
      program, digest_of_boxes(subject_), static_cast<std::int64_t>(compress_), tolerance_,
      validated_, std::max(subject_.last_step, subject_.budget_steps),
      subject_.solver->advance != nullptr);
  return certificates_.whole_key("signature", key);
}

// Only a run whose real steps take the lossy routes has paid for their memory.
std::uint64_t Checks::layout_of_routes() const {
  const auto& findings = record_.findings;
  const bool takes_them = examined_ && findings && findings->why_exact.empty() &&
                          !findings->costs.empty() && subject_.exchanger->compresses();
  return takes_them ? lossy_groups() : 0;
}

RouteBits Checks::known_route_bits() const {
  const RouteBits& bits = record_.identity.by_route;
  return bits.layout != 0 && bits.layout == layout_of_routes() ? bits : RouteBits{};
}

void Checks::renew_route_bits(Trial& trial, const SolverSignature& signature) {
  if (signature.was_known_by_route()) return;
  if (const auto layout = layout_of_routes())
    record_.identity.by_route = signature.take_route_bits(trial, layout);
}

bool Checks::has_stored_signature(std::int64_t steps_done) {
  const Identity& identity = record_.identity;
  const LocalSignature& stored = identity.local;
  const auto& recipe = identity.recipe;
  if (stored.step == 0 || stored.problem == 0 || steps_done == 0 || !initial_ ||
      whereabouts_.is_outdated() || !identity.why_unidentified.empty() || !identity.has_tiles ||
      !recipe || !recipe->is_kept || recipe->step >= subject_.last_step ||
      identity.source_step.value_or(subject_.last_step) >= subject_.last_step ||
      stored.settings != signed_settings()) {
    return false;
  }
  // A trial cannot read the store.
  SolverSignature marks(subject_, *recipe, identity.sizes);
  auto watch = plan_source_watch(steps_done);
  // On many machines, whole blocks wait for peers that no other step talks to, even if they are 0.
  const auto cheaply = [&, may = identity.keeps_no_exchange && known_route_bits().layout != 0](
                           const std::function<void()>& work) {
    if (!may || !subject_.exchanger->by_lossy_routes(work)) work();
  };
  bool is_same = false;
  with_trial_aside([&](Trial& trial) {
    // A solver may keep what its first calls receive, such as its transposed model or a source's
    // pattern. So real ones come first: with the sources, from the solver signature's probe, and of
    // the energy.
    cheaply([&] { spot_check_.emplace(trial, identity, record_.findings.value_or(Findings{})); });
    if (!adopt_solver_signature(trial, std::move(marks), steps_done).empty() || !solver_signature_)
      return;
    trial.from_rest([&] { cheaply([&] { trial.energy(); }); });
    is_same = LocalSigner(trial, identity, stored.exchanges).problem() == stored.problem &&
              trial.changed_bytes().empty();
    if (!is_same) return;
    compare_energy(trial);
    if (watch && watch->has_stored_sample(trial)) source_watch_ = std::move(watch);
  });
  return is_same;
}

bool Checks::has_stored_linearity(const Signature& signature, std::int64_t steps_done) {
  const Identity& identity = record_.identity;
  const LocalSignature& stored = identity.local;
  if (stored.linearity == 0) return false;
  bool is_same = false;
  with_trial_aside([&](Trial& trial) {
    is_same = LocalSigner(trial, identity, stored.exchanges).linearity() == stored.linearity;
  });
  if (!is_same || !compare_deposits(identity, steps_done).empty()) return false;
  // The watch for a source on a private clock needs these.
  for (const Projection& source : signature.of_amplitudes.value().sources)
    silence_.steps.push_back(source.squares == 0 && source.sum == 0);
  return true;
}

void Checks::compare_energy(Trial& trial) {
  constexpr double kShare = 0.01;
  constexpr double kOrderOfSums = 1e-9;
  const Identity& identity = record_.identity;
  const auto& readings = identity.readings;
  if (!readings) return;
  trial.load_rest();
  trial.add_probe(identity.sizes, 1);
  has_stored_energy_ =
      std::abs(trial.rough_energy() - readings->energy) <= kShare * std::abs(readings->energy);
  const LocalSignature& stored = identity.local;
  const double local = LocalSigner(trial, identity, stored.exchanges).energy();
  has_equal_energy_ = std::abs(local - stored.energy) < kOrderOfSums * std::abs(stored.energy);
}

void Checks::sign() {
  Identity& identity = record_.identity;
  const comm::Communicator& comm = *subject_.comm;
  const exchange::Exchanger& exchanger = *subject_.exchanger;
  identity.local = {};
  // On one machine, a real step is no dearer than a local one.
  const auto machines = comm::machine_of_each_rank(comm);
  if (!solver_signature_ || !identity.recipe || !identity.recipe->linear ||
      identity.step_was_edited || std::ranges::min(machines) == std::ranges::max(machines)) {
    return;
  }
  with_trial_aside([&](Trial& trial) {
    trial.run_through(identity.typical_step);
    const auto own = std::ssize(exchanger.uses());
    // The preload library takes a step's calls only once it has seen them in real steps.
    const auto is_scripted = [&](exchange::Use use) { return exchanger.scripted(use.plan); };
    const bool scripted = std::ranges::any_of(exchanger.uses(), is_scripted);
    LocalSignature local{comm.all_reduce(scripted ? 0 : own, MPI_MIN), signed_settings()};
    if (local.exchanges == 0) return;
    LocalSigner signer(trial, identity, local.exchanges);
    if (!signer.exchanges_only_the_state()) return;
    local.step = signer.step();
    if (local.step != 0 && initial_) local.problem = signer.problem();
    if (local.problem != 0) local.energy = signer.energy();
    // With no silence, the step has a source that is none of its amplitudes.
    if (local.problem != 0 && identity.by_amplitudes && !silence_.steps.empty())
      local.linearity = signer.linearity();
    identity.local = local;
  });
}

}  // namespace sbx::run
