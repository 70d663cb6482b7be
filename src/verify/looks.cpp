// The part of `Checks` that holds the ledger against real steps, and books what it had left out.
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/square.hpp"
#include "verify/checks.hpp"
#include "verify/identity.hpp"
#include "verify/noise_checks.hpp"
#include "verify/residual.hpp"

namespace sbx::run {
namespace {

using base::square;

/// A residual of this many times its round-off may be no more than that.
constexpr double kRoundOffLuck = 2;

/// Of the budget, and out of its slack: what only whole blocks could have shown of one stretch.
constexpr double kUnseenShare = budget::kSlackShare / 8;

/// 8, 64, 512 and so on.
bool is_milestone(std::int64_t steps) {
  const auto count = static_cast<std::uint64_t>(steps);
  return count > 1 && std::has_single_bit(count) && std::countr_zero(count) % 3 == 0;
}

/// Each source's, over the stretch.
std::vector<double> loudest_amplitudes(const Trial& trial, const Stretch& stretch) {
  std::vector<double> loudest;
  for (const auto [first, last] : stretch.spans) {
    for (auto n = first; n <= last; ++n) {
      const auto amplitudes = trial.sources(n);
      loudest.resize(amplitudes.size());
      std::ranges::transform(loudest, amplitudes, loudest.begin(),
                             [](double a, double b) { return std::abs(b) > std::abs(a) ? b : a; });
    }
  }
  return loudest;
}

/// Energies of one step's error that the prices leave out, and of what they are held against.
struct Sighting {
  double all = 0;
  double round_off = 0;
  double repeating = 0;
  double state = 0;
  double foreseen_round_off = 0;  ///< By the findings.
  double charged_round_off = 0;
  double negligible = 0;  ///< Or else the bias that is charged.
};

// With no noise, only round-off is left. What two draws have in common repeats in each step.
void tell_apart(Trial& trial, Residual& residual, double allowance, double spread, Sighting& seen) {
  seen.round_off = residual.take(0, 0);
  if (seen.all <=
      kRoundOffLuck * std::max(seen.round_off, seen.charged_round_off) + seen.negligible)
    return;
  const double first = residual.take(1, allowance);
  const StateCopy draw = trial.copy_state();
  const double second = residual.take(2, allowance);
  draw.add_to_state(1);
  const double common = (residual.energy() - first - second) / 2;
  if (common > std::clamp(6 * spread, 0.25, 0.9) * (first + second) / 2) seen.repeating = common;
  trial.load_real_state();
  seen.state = residual.energy();
}

Sighting look(Trial& trial, const Identity& identity, const Findings& findings,
              const Stretch& stretch, const budget::Ledger& ledger, bool was_as_foreseen) {
  Residual residual(
      trial, identity, findings, stretch.spans.back().last,
      findings.linear_in_sources ? loudest_amplitudes(trial, stretch) : std::vector<double>());
  const bool is_rough = trial.may_be_rough() && trial.exchanger().compresses();
  trial.load_real_state();
  const bool by_short_route =
      was_as_foreseen && trial.has_short_route() &&
      trial.subject().comm->all(residual.most_by_whole_blocks() *
                                    (stretch.round_off + square(stretch.bias)) <=
                                kUnseenShare * ledger.limit());
  Sighting seen;
  trial.by_short_route(by_short_route,
                       [&] { seen.all = residual.take(0, stretch.highest_allowance, is_rough); });
  seen.foreseen_round_off = residual.foreseen_round_off();
  seen.charged_round_off =
      std::max(square(ledger.terms().round_off * ledger.precision()) * ledger.energy(),
               ledger.surprises().round_off * seen.foreseen_round_off);
  // Even if it repeated in each step, the second would take a thousandth of the budget.
  seen.negligible = square(ledger.bias()) +
                    1e-3 * ledger.limit() / square(static_cast<double>(ledger.terms().steps));
  const auto is_charged = [&] { return seen.all <= seen.charged_round_off + seen.negligible; };
  // A rough step spoils such data as indices, which is no error of the run's.
  if (((is_rough || by_short_route) && !is_charged()) ||
      (by_short_route && !residual.read_the_state()))
    seen.all = residual.take(0, stretch.highest_allowance);
  if (is_charged()) return seen;
  // A source on a clock of the solver's own looks like error, and a second pass would lack it.
  require_replay(trial, identity.typical_step, true);
  tell_apart(trial, residual, stretch.highest_allowance, findings.spread, seen);
  if (std::isfinite(seen.all + seen.round_off + seen.repeating)) return seen;
  return {.all = HUGE_VAL};
}

}  // namespace

void Checks::note_inexact_step(std::int64_t n, std::span<const exchange::Use> uses,
                               double allowance, budget::Ledger& ledger) {
  if (!priced_) return;
  const Findings& findings = record_.findings.value();
  const auto order = findings.costs.empty() ? std::vector<std::uint32_t>() : order_of(uses);
  auto& kinds = record_.stretches.kinds;
  auto kind = std::ranges::find(kinds, order, &StepKind::order);
  if (kind == kinds.end()) kind = kinds.insert(kind, {order});
  ledger.book_unforeseen(kind->surcharge * allowance, 0);

  Stretch& open = kind->open;
  if (open.spans.empty() || open.spans.back().last != n - 1) open.spans.push_back({n, n});
  open.spans.back().last = n;
  open.is_due = is_milestone(++kind->steps) || n == findings.loudest_step;
  open.highest_allowance = std::max(open.highest_allowance, allowance);
  open.allowance += allowance;
  open.round_off += ledger.rounding() * ledger.energy();
  open.bias += ledger.bias();
  open.norm += std::sqrt(ledger.energy());
}

bool Checks::expects_look(std::int64_t steps_done) const {
  const auto is_next = [](const StepKind& kind) { return is_milestone(kind.steps + 1); };
  return priced_ && (steps_done - 1 == record_.findings.value().loudest_step ||
                     std::ranges::any_of(record_.stretches.kinds, is_next));
}

bool Checks::is_look_due() const {
  return std::ranges::any_of(record_.stretches.kinds,
                             [](const StepKind& kind) { return kind.open.is_due; });
}

void Checks::look_at_stretches(budget::Ledger& ledger, bool all) {
  if (!priced_ || record_.findings.value().unbounded) return;
  for (StepKind& kind : record_.stretches.kinds) {
    if (!kind.open.spans.empty() && (all || kind.open.is_due) && !ledger.overdrawn())
      look_at(kind, ledger);
  }
}

// Each part is booked as a factor on what the stretch was charged, since the look's own state may
// be far louder or fainter than those were.
void Checks::look_at(StepKind& kind, budget::Ledger& ledger) {
  const Findings& findings = record_.findings.value();
  const bool is_typical = findings.orders.empty() || kind.order == findings.orders[0];
  const double old_factor = ledger.surprises().round_off;
  const bool was_as_foreseen =
      old_factor <= 1 && ledger.surprises().bias == 0 && kind.surcharge == 0;
  // What one look finds lasts only to the next. The first may be of a field near underflow.
  if (is_typical) ledger.surprises() = {};
  Sighting seen;
  with_trial_aside([&](Trial& trial) {
    trial.outlast_disk([&] {
      seen = look(trial, record_.identity, findings, kind.open, ledger, was_as_foreseen);
    });
  });
  const Stretch stretch = std::exchange(kind.open, {});
  const double old_surcharge = std::exchange(kind.surcharge, 0);
  subject_.checkpointer->note_change();

  const double before = ledger.spent();
  budget::Surprises& surprises = ledger.surprises();
  if (seen.round_off > seen.charged_round_off && seen.foreseen_round_off > 0) {
    const double booked = std::max(seen.charged_round_off, old_factor * seen.foreseen_round_off);
    ledger.book_unforeseen(std::max(seen.round_off / booked - 1, 0.0) * stretch.round_off, 0);
    surprises.round_off = std::max(surprises.round_off, seen.round_off / seen.foreseen_round_off);
  }
  // A field that is still building up says little of later steps. The next look settles those.
  const bool lasts = ledger.energy_has_lasted();
  if (seen.repeating > seen.negligible && seen.state > 0) {
    const double share = std::sqrt(seen.repeating / seen.state);
    ledger.book_unforeseen(0, std::max(share * stretch.norm - stretch.bias, 0.0));
    if (is_typical && lasts) surprises.bias = share;
  }
  const double excess = seen.all - seen.repeating - seen.negligible -
                        kRoundOffLuck * std::max(seen.round_off, seen.charged_round_off);
  if (excess > 0 && stretch.highest_allowance > 0) {
    const double surcharge = std::fmin(excess / stretch.highest_allowance, budget::kPastAnyBudget);
    ledger.book_unforeseen(std::max(surcharge - old_surcharge, 0.0) * stretch.allowance, 0);
    if (lasts) kind.surcharge = surcharge;
  }
  if (ledger.spent() - before <= budget::kSlackShare * ledger.limit()) return;
  record_.stretches.finding = fmt::format(
      "step {} has more error than was foreseen{}. Does an exchange carry anything but the state, "
      "such as the medium, indices or a source's pattern? If not, use double",
      stretch.spans.back().last, seen.repeating > 0 ? ", and it repeats" : "");
}

}  // namespace sbx::run
