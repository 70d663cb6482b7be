#include "verify/deposits.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>
#include <utility>

namespace sbx::run {
namespace {

/// Of each array's scale. A coefficient that is a small difference, as in a CPML, may be off by a
/// tenth of this on another CPU.
constexpr double kHarmless = 5e-4;
constexpr const char* kField = "sbx.identity.deposits";
constexpr std::size_t kMostChanges = 8;
/// The places of the other samples, among the steps that leave anything. A run may be stopped
/// early.
constexpr std::array kPlaces{0.0, 0x1p-8, 0x1p-6, 0x1p-4, 0.13, 0.27, 0.41, 0.59, 0.79};

bool counts(double scale) { return std::isfinite(scale); }

void load(Trial& trial, const Identity& identity, const Deposits& deposits) {
  identity.amplitude > 0 ? trial.load_rest() : trial.subject().initial->put_back();
  std::vector<double> sizes = identity.sizes;
  for (std::size_t array = 0; array < sizes.size(); ++array)
    sizes[array] = counts(deposits.scales[array]) ? 0 : sizes[array];
  trial.add_probe(sizes, deposits.amplitude);
}

Tiles tiles_of_state(Trial& trial) {
  return {*trial.subject().comm, trial.state(), 1, std::vector<double>(trial.state().size())};
}

Tiles tiles_after(Trial& trial, const Identity& identity, const Deposits& deposits,
                  std::int64_t n) {
  load(trial, identity, deposits);
  trial.step(n);
  return tiles_of_state(trial);
}

/// Raises each array's entry in `scales` to its loudest tile's norm on this rank, times `factor`.
void note_loudest(const Tiles& tiles, double factor, std::span<double> scales) {
  for (std::size_t tile = 0; tile < tiles.projections().size(); ++tile) {
    double& scale = scales[tiles.array_at(tile)];
    scale = std::fmax(scale, factor * std::sqrt(tiles.projections()[tile].squares));
  }
}

/// Of each array that counts.
std::vector<Projection> project(const Tiles& tiles, const Deposits& deposits) {
  const std::size_t arrays = deposits.scales.size();
  std::vector<Projection> projections(arrays);
  for (std::size_t array = 0; array < arrays; ++array) {
    std::vector<double> weights(arrays);
    weights[array] = 1;
    if (counts(deposits.scales[array])) projections[array] = tiles.projection(weights);
  }
  return projections;
}

double sum_of(std::span<const Projection> projections, std::span<const double> scales) {
  double sum = 0;
  for (std::size_t array = 0; array < scales.size(); ++array) {
    if (scales[array] > 0 && counts(scales[array])) sum += projections[array].sum / scales[array];
  }
  return sum;
}

}  // namespace

Deposits plan_deposits(const LocalSteps& steps, const Identity& identity,
                       std::span<const double> shares, double amplitude,
                       std::vector<std::size_t> written) {
  Trial& trial = steps.trial();
  if (!steps.has_arrays_without_energy() || std::ranges::max(shares) == 0 ||
      (identity.amplitude == 0 && trial.subject().initial == nullptr)) {
    return {};
  }
  Deposits plan{.amplitude = amplitude};
  for (std::size_t array = 0; array < shares.size(); ++array)
    plan.scales.push_back(shares[array] == 0 && identity.sizes[array] > 0 ? 0 : HUGE_VAL);

  if (written.empty()) written.assign(trial.subject().last_step, 1);
  std::vector<std::int64_t> busy;
  std::vector<std::int64_t> changes;
  for (std::int64_t n = 0; n < std::ssize(written); ++n) {
    if (written[n] > 0) busy.push_back(n);
    if (n > 0 && written[n] != written[n - 1]) changes.push_back(n);
  }
  std::set<std::int64_t> chosen{0};
  for (const double place : kPlaces) {
    const auto among = [&](std::size_t count) {
      return static_cast<std::size_t>(place * static_cast<double>(count));
    };
    chosen.insert(static_cast<std::int64_t>(among(written.size())));
    if (!busy.empty()) chosen.insert(busy[among(busy.size())]);
  }
  // An interval that is halved shows only in the middle of the old one.
  for (std::size_t i = 0; i < std::min<std::size_t>(changes.size(), 3); ++i)
    chosen.insert(((i > 0 ? changes[i - 1] : 0) + changes[i]) / 2);
  for (std::size_t i = 0; i < kMostChanges && !changes.empty(); ++i) {
    const auto n = changes[i * changes.size() / kMostChanges];
    chosen.insert({n - 1, n});
  }
  plan.steps.assign(chosen.begin(), chosen.end());
  return plan;
}

// An array that holds little but round-off, such as a residual, gets a scale that allows for that.
std::optional<TileTable> measure_deposits(Trial& trial, Deposits plan, Identity& identity) {
  constexpr double kSigmas = 16;
  std::vector<std::vector<Projection>> by_step;
  TileTable table(trial.subject(), kField, plan.steps.size());
  std::vector<double> tile_scales(plan.scales.size());
  for (const std::int64_t n : plan.steps) {
    const Tiles tiles = tiles_after(trial, identity, plan, n);
    for (std::size_t tile = 0; tile < tiles.projections().size(); ++tile) {
      if (counts(plan.scales[tiles.array_at(tile)]))
        table.at(tile, by_step.size()) = tiles.projections()[tile].sum;
    }
    note_loudest(tiles, 1, tile_scales);
    by_step.push_back(project(tiles, plan));
  }
  const Deposits blank = plan;
  std::set<std::size_t> loudest;
  for (std::size_t array = 0; array < plan.scales.size(); ++array) {
    if (!counts(plan.scales[array])) continue;
    const auto top =
        std::ranges::max_element(by_step, {}, [=](auto& all) { return all[array].squares; });
    const double norm = std::sqrt((*top)[array].squares);
    plan.scales[array] = counts(norm) ? norm : HUGE_VAL;
    if (norm > 0) loudest.insert(top - by_step.begin());
  }
  for (const std::size_t sample : loudest) {
    load(trial, identity, blank);
    trial.step(plan.steps[sample]);
    const StateCopy result = trial.copy_state();
    load(trial, identity, blank);
    trial.state().scale(1 + 0x1p-22);
    trial.step(plan.steps[sample]);
    result.add_to_state(-1);
    note_loudest(tiles_of_state(trial), kSigmas / kHarmless, tile_scales);
    const Sketch round_off = trial.state().sketch();
    for (std::size_t array = 0; array < plan.scales.size(); ++array)
      plan.scales[array] =
          std::max(plan.scales[array], kSigmas * round_off.norm(array) / kHarmless);
  }
  for (const auto& projections : by_step) plan.sums.push_back(sum_of(projections, plan.scales));

  const Deposits before = std::exchange(identity.deposits, plan);
  const auto is_same = [](double a, double b) { return !have_other_digits(a, b, 1); };
  const comm::Communicator& comm = *trial.subject().comm;
  if (plan.steps.empty()) identity.tile_scales.clear();
  if (plan.steps.empty() || (!identity.tile_scales.empty() && before.steps == plan.steps &&
                             before.amplitude == plan.amplitude &&
                             comm.all(std::ranges::equal(before.sums, plan.sums, is_same))))
    return {};
  comm.start_all_reduce(std::span(tile_scales), MPI_MAX).wait();
  identity.tile_scales = std::move(tile_scales);
  return table;
}

void StoredDeposits::measure(Trial& trial) {
  const Deposits& then = stored_->deposits;
  if (stored_->amplitude == 0 && subject_->initial == nullptr) return;
  const auto arrays = static_cast<double>(std::ranges::count_if(then.scales, counts));
  enum Finding : std::uint8_t { same, other_digits, other };
  for (std::size_t i = 0; i < then.steps.size() && then.steps[i] < end_ && !other_step_; ++i) {
    const auto now = project(tiles_after(trial, *stored_, then, then.steps[i]), then);
    const double sum = sum_of(now, then.scales);
    int found = have_other_digits(sum, then.sums[i], 1) ? other_digits : same;
    if (differ(sum, then.sums[i], kHarmless * std::sqrt(arrays))) found = other;
    for (std::size_t array = 0; array < now.size(); ++array) {
      if (then.scales[array] == 0 && now[array].squares > 0) found = other;
    }
    found = subject_->comm->all_reduce(found, MPI_MAX);
    if (found == other_digits) suspects_.push_back(i);
    if (found == other) other_step_ = then.steps[i];
  }
}

bool StoredDeposits::recall_tiles() {
  if (other_step_ || suspects_.empty() || stored_->tile_scales.empty()) return false;
  table_.emplace(*subject_, kField, stored_->deposits.steps.size()).recall(*subject_->checkpointer);
  return true;
}

void StoredDeposits::compare_tiles(Trial& trial) {
  const Deposits& then = stored_->deposits;
  for (const std::size_t i : suspects_) {
    const Tiles now = tiles_after(trial, *stored_, then, then.steps[i]);
    bool differs = false;
    for (std::size_t tile = 0; tile < now.projections().size(); ++tile) {
      const std::size_t array = now.array_at(tile);
      differs |= counts(then.scales[array]) &&
                 differ(now.projections()[tile].sum, table_.value().at(tile, i),
                        kHarmless * stored_->tile_scales[array]);
    }
    if (!subject_->comm->any(differs)) continue;
    other_step_ = then.steps[i];
    return;
  }
}

std::string StoredDeposits::difference() const {
  if (!other_step_) return "";
  return fmt::format(
      "its step {} left other values in an array with no energy, as with another weight or "
      "window for an image",
      *other_step_);
}

}  // namespace sbx::run
