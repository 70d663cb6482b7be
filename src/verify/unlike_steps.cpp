#include "verify/unlike_steps.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "verify/input_forms.hpp"
#include "verify/marks.hpp"

namespace sbx::run {
namespace {

constexpr const char* kField = "sbx.identity.unlike_steps";
constexpr std::size_t kMostKinds = 64;

/// Steps of one kind share their sum, bit for bit.
std::uint64_t kind_of(double sum) { return std::bit_cast<std::uint64_t>(sum); }

/// All of the list, or so many from its first to its last.
template <class T>
std::vector<T> spread(std::vector<T> all, std::size_t most) {
  if (all.size() <= most) return all;
  std::vector<T> some;
  for (std::size_t i = 0; i < most; ++i) some.push_back(all[i * (all.size() - 1) / (most - 1)]);
  return some;
}

bool has_linear_sweep(const Signature& signature) {
  return signature.of_sweep && signature.recipe && signature.recipe->linear;
}

/// To a probe that drowns the sources.
Tiles answer_of(Trial& trial, const Signature& signature, const Identity& identity, std::int64_t n,
                double factor = 1) {
  const double amplitude = factor * signature.loud_amplitude;
  trial.load_rest();
  trial.add_probe(identity.sizes, amplitude);
  trial.step(n);
  trial.state().scale(1 / amplitude);
  return {*trial.subject().comm, trial.state(), 1, identity.sizes};
}

}  // namespace

std::optional<TileTable> mark_unlike_steps(Trial& trial, const Signature& signature,
                                           Identity& identity) {
  identity.tiled_steps.clear();
  if (signature.amplitudes_suffice || !has_linear_sweep(signature)) return {};
  std::set<std::uint64_t> kinds;
  std::vector<std::int64_t> firsts;
  for (std::int64_t n = 0; const Projection& answer : signature.of_sweep.value().answers) {
    if (kinds.insert(kind_of(answer.sum)).second) firsts.push_back(n);
    ++n;
  }
  const auto& answers = signature.of_sweep.value().answers;
  const auto is_typical = [&](std::int64_t n) {
    return kind_of(answers[n].sum) == kind_of(answers[identity.typical_step].sum);
  };
  std::erase_if(firsts, is_typical);
  identity.tiled_steps = spread(firsts, kMostKinds - 1);
  identity.tiled_steps.insert(identity.tiled_steps.begin(), identity.typical_step);
  trial.subject().comm->broadcast(identity.tiled_steps, 0);
  TileTable table(trial.subject(), kField, identity.tiled_steps.size());
  for (std::size_t column = 0; column < identity.tiled_steps.size(); ++column) {
    const auto sums = answer_of(trial, signature, identity, identity.tiled_steps[column]).sums();
    for (std::size_t tile = 0; tile < sums.size(); ++tile) table.at(tile, column) = sums[tile];
  }
  return table;
}

// Each pair of a stored kind and a present one is looked at once.
StoredUnlikeSteps::StoredUnlikeSteps(const Subject& subject, const Identity& stored,
                                     const Signature& signature)
    : stored_(&stored), signature_(&signature) {
  if (stored.tiled_steps.empty() || stored.tiled_steps[0] >= subject.last_step ||
      !has_linear_sweep(signature))
    return;
  const auto sums = recall_steps(subject, stored);
  const auto then = std::span(sums).last(sums.size() / 2);
  const auto& now = signature.of_sweep.value().answers;
  std::map<std::uint64_t, std::int64_t> columns;
  for (std::int64_t column = 0; const std::int64_t n : stored.tiled_steps) {
    if (n >= 0 && n < std::ssize(then)) columns[kind_of(then[n])] = column;
    ++column;
  }
  std::set<std::pair<std::uint64_t, std::uint64_t>> pairs;
  for (std::int64_t n = 0; n < std::min(std::ssize(then), std::ssize(now)); ++n) {
    const auto column = columns.find(kind_of(then[n]));
    if (column != columns.end() &&
        have_other_digits(then[n], now[n].sum, std::sqrt(now[n].squares)) &&
        pairs.emplace(kind_of(then[n]), kind_of(now[n].sum)).second)
      suspects_.push_back({n, column->second});
  }
  suspects_ = spread(suspects_, 2 * kMostKinds);
  subject.comm->broadcast(suspects_, 0);
  if (has_suspects())
    table_.emplace(subject, kField, stored.tiled_steps.size()).recall(*subject.checkpointer);
}

// The solver's signature holds the typical step, with the round-off of its model. What another step
// does beyond that may differ only by its own last digits, and by the round-off that a twin shows.
// Only the arrays with energy tell the kinds apart.
std::optional<std::int64_t> StoredUnlikeSteps::departure(Trial& trial) {
  const Subject& subject = trial.subject();
  const auto& roles = signature_->recipe.value().outputs;
  const double share = std::clamp(subject.tolerance / 4 / static_cast<double>(subject.last_step),
                                  10 * kLastDigit, kInputShare);
  const auto typical = answer_of(trial, *signature_, *stored_, stored_->tiled_steps[0]).sums();
  for (const auto [n, column] : suspects_) {
    const Tiles answer = answer_of(trial, *signature_, *stored_, n);
    const auto has_odd_tile = [&, stored = column](const Tiles* round_off) {
      bool has = false;
      for (std::size_t tile = 0; const Projection& now : answer.projections()) {
        const double noise = round_off != nullptr ? round_off->projections()[tile].squares : 0;
        const double of_model = typical[tile] - table_.value().at(tile, 0);
        const double then = table_.value().at(tile, stored);
        const double most = share * std::sqrt(now.squares) + kSigmas * std::sqrt(2 * noise);
        has |= roles[answer.array_at(tile)] == 0 &&
               differ(now.sum, then + of_model, most + std::abs(of_model));
        ++tile;
      }
      return subject.comm->any(has);
    };
    if (!has_odd_tile(nullptr)) continue;
    const StateCopy first = trial.copy_state();
    std::ignore = answer_of(trial, *signature_, *stored_, n, kTwinSize);
    first.add_to_state(-1);
    const Tiles round_off(*subject.comm, trial.state(), 1, std::vector<double>(roles.size()));
    if (has_odd_tile(&round_off)) return n;
  }
  return {};
}

}  // namespace sbx::run
