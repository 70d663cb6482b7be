#include "verify/cargoes.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "verify/certificates.hpp"
#include "verify/first_calls.hpp"

namespace sbx::run {
namespace {

using exchange::Cargo;

/// Far over round-off, and far under what would move a price.
constexpr double kMostApart = 1e-3;

// A use that only one of them has makes a new order of plans, which is priced anyway.
bool are_alike(const Cargo& one, const Cargo& other) {
  return std::ranges::all_of(one, [&](const auto& of_plan) {
    const auto& [plan, loads] = of_plan;
    const auto found = other.find(plan);
    if (found == other.end()) return true;
    const auto is_near = [](const exchange::SentValues& a, const exchange::SentValues& b) {
      return !(std::abs(a.sum - b.sum) > kMostApart * std::sqrt(std::max(a.squares, b.squares)));
    };
    const auto [mine, theirs] = std::ranges::mismatch(loads, found->second, is_near);
    return mine == loads.end() || theirs == found->second.end();
  });
}

/// What each of these steps sends of one loud probe. One that leaves a local exchange out when it
/// is called again has kept a copy.
std::vector<Swept> sent_by(const LocalSteps& steps, std::span<const std::int64_t> numbers) {
  const comm::Communicator& comm = *steps.trial().subject().comm;
  const auto load = [&] { steps.load_probe(steps.loud()); };
  std::int64_t has_kept = INT64_MAX;
  auto sent = sweep_range(comm, 0, numbers.size(), [&](std::size_t i) {
    const auto compare = [&](const exchange::Echo& first, const exchange::Echo& second) {
      if (first.exchanges > second.exchanges && first.digest != second.digest)
        has_kept = std::min(has_kept, numbers[i]);
    };
    const auto echo = steps.call(numbers[i], load, steps.loud(), compare);
    return Swept{Certificates::key_of(echo.digest, echo.order, comm.rank()), echo.order};
  });
  has_kept = comm.all_reduce(has_kept, MPI_MIN);
  if (has_kept != INT64_MAX) refuse_kept_exchange(has_kept);
  return sent;
}

}  // namespace

// What the step sends from rest is its sources', which no noise depends on.
Cargo Cargoes::cargo_of(std::int64_t n) const {
  Trial& trial = steps_->trial();
  const auto take = [&](double amplitude) {
    Cargo cargo;
    steps_->load_probe(amplitude);
    steps_->locally(amplitude, [&] {
      trial.exchanger().note_cargo(cargo);
      trial.step(n);
    });
    return cargo;
  };
  Cargo cargo = take(steps_->loud());
  for (const auto& [plan, sources] : take(0)) {
    auto& loads = cargo[plan];
    for (std::size_t i = 0; i < std::min(loads.size(), sources.size()); ++i)
      loads[i].sum -= sources[i].sum;
  }
  return cargo;
}

bool Cargoes::is_new(std::int64_t n, std::int64_t like) {
  auto& known = known_[like];
  if (known.empty()) known.push_back(cargo_of(like));
  for (const auto other : std::exchange(expected_[like], {})) known.push_back(cargo_of(other));
  const Cargo cargo = cargo_of(n);
  const comm::Communicator& comm = *steps_->trial().subject().comm;
  if (std::ranges::any_of(known, [&](const Cargo& one) { return comm.all(are_alike(cargo, one)); }))
    return false;
  known.push_back(cargo);
  return true;
}

void note_other_cargo(Findings& findings, std::int64_t n) {
  findings.cargo_varies = true;
  // The last is a filter's, if there is one.
  findings.odd_steps.insert(findings.odd_steps.end() - (findings.period > 1 ? 1 : 0), n);
  // Each takes some test steps for each use.
  if (std::ssize(findings.odd_steps) > std::max<std::int64_t>(32, findings.last_step / 100))
    findings.why_exact =
        "the steps send ever other data by one plan. Give each field a plan, and one unit";
}

// Digests depend on the probe's size and an operator's route, so the known steps are taken again.
std::vector<std::int64_t> preview_cargoes(const LocalSteps& steps, Findings& findings,
                                          std::int64_t end) {
  Preview& preview = findings.preview;
  std::vector<std::int64_t> numbers(1 + end - preview.end, steps.typical_step());
  std::iota(numbers.begin() + 1, numbers.end(), preview.end);
  const auto sent = sent_by(steps, numbers);
  Cargoes cargoes(steps);
  std::set digests{sent[0].digest};
  std::map<std::uint64_t, std::int64_t> models{{sent[0].order, numbers[0]}};
  if (std::ranges::count(sent, sent[0].digest, &Swept::digest) < std::ssize(sent)) {
    auto known = preview.models;
    known.insert(known.end(), findings.odd_steps.begin(), findings.odd_steps.end());
    std::erase_if(known, [&](std::int64_t n) { return n >= steps.trial().subject().last_step; });
    for (std::size_t i = 0; const Swept& one : sent_by(steps, known)) {
      digests.insert(one.digest);
      const std::int64_t n = known[i++];
      const auto model = models.try_emplace(one.order, n).first->second;
      if (n != model) cargoes.expect(n, model);
    }
  }

  std::vector<std::int64_t> unpriced;
  for (std::size_t i = 1; i < numbers.size() && findings.why_exact.empty(); ++i) {
    if (!digests.insert(sent[i].digest).second) continue;
    const auto [model, is_first] = models.try_emplace(sent[i].order, numbers[i]);
    if (is_first) preview.models.push_back(numbers[i]);
    if (is_first || !cargoes.is_new(numbers[i], model->second)) continue;
    // Once its order is known, no real step would have the model priced.
    for (const std::int64_t n : {model->second, numbers[i]}) {
      if (n == numbers[0] || std::ranges::count(findings.odd_steps, n) > 0) continue;
      note_other_cargo(findings, n);
      unpriced.push_back(n);
    }
  }
  preview.end = end;
  return unpriced;
}

}  // namespace sbx::run
