// The part of `Checks` that holds a store to the initial state, tile by tile. It takes no test
// step, and equal bits on the same boxes spare it the tiles. See journal/changes-at-any-size.md.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "base/square.hpp"
#include "verify/checks.hpp"
#include "verify/local_signature.hpp"

namespace sbx::run {
namespace {

Marks blank_marks(const Tiling& tiling) { return {"sbx.identity.start", tiling.portion(), 1}; }

// A tile's scale is how much it and its array vary, so a background hides nothing.
Marks mark_state(const comm::Communicator& comm, State& state) {
  const Tiling tiling(comm, state);
  const auto tiles = tiling.sum<4>([](std::size_t /*array*/) { return true; },
                                   [](double value, double weight) {
                                     return std::array{weight * value, value, value * value, 1.0};
                                   });
  const auto variation = [](const auto& sums) {
    return sums[3] > 0 ? std::max(sums[2] - base::square(sums[1]) / sums[3], 0.0) : 0;
  };
  std::vector<double> means(state.size());
  for (auto tile = tiling.portion().first; const auto& sums : tiles) {
    const auto array = tiling.array_of(tile++);
    means[array] += variation(sums) / static_cast<double>(tiling.tiles_of(array));
  }
  comm.start_all_reduce(std::span(means), MPI_SUM).wait();

  Marks marks = blank_marks(tiling);
  for (std::size_t i = 0; i < tiles.size(); ++i) {
    const auto array = tiling.array_of(tiling.portion().first + static_cast<std::int64_t>(i));
    const bool is_float = std::holds_alternative<Array<float>>(state[array].array);
    const double round_off = kSigmas * (is_float ? 0x1p-23 : 0x1p-45) * std::sqrt(tiles[i][2]);
    marks.put(i, 0, {tiles[i][0], round_off, std::sqrt(variation(tiles[i]) + means[array])});
  }
  return marks;
}

// A background has no scale in the marks, but may have the round-off of `float`. That moves each
// tile's sum by the sum of its weights, so the part of the change that does so is taken out.
void allow_for_backgrounds(const comm::Communicator& comm, State& state, Marks& then, Marks& now) {
  constexpr double kMostShare = 1e-6;
  constexpr std::size_t kEach = 3;
  const Tiling tiling(comm, state);
  const auto tiles = tiling.sum<2>([](std::size_t /*array*/) { return true; },
                                   [](double value, double weight) {
                                     return std::array{weight, value};
                                   });
  const auto array_at = [&](std::size_t i) {
    return tiling.array_of(tiling.portion().first + static_cast<std::int64_t>(i));
  };
  std::vector<double> fits(kEach * state.size());
  for (std::size_t i = 0; i < tiles.size(); ++i) {
    const auto [weights, values] = tiles[i];
    double* fit = &fits[kEach * array_at(i)];
    fit[0] += weights * (now.value(i) - then.value(i));
    fit[1] += weights * weights;
    fit[2] += values;
  }
  comm.start_all_reduce(std::span(fits), MPI_SUM).wait();
  for (std::size_t i = 0; i < tiles.size(); ++i) {
    const double* fit = &fits[kEach * array_at(i)];
    const double mean = fit[2] / static_cast<double>(volume(state[array_at(i)].grid));
    // In a lone tile, any change would pass for the background's.
    const bool can_tell = tiling.tiles_of(array_at(i)) > 1 && fit[1] > 0;
    if (can_tell && std::abs(fit[0]) <= kMostShare * std::abs(mean) * fit[1])
      now.value(i) -= fit[0] / fit[1] * tiles[i][0];
  }
}

}  // namespace

// All states at rest have one digest, on any boxes.
void Checks::note_initial_state() {
  State& state = *subject_.state;
  record_.identity.initial = state.sketch();
  const auto memories = state.memories();
  const std::uint64_t own = std::ranges::all_of(memories, is_zero)
                                ? 0
                                : scramble(digest_of_own_boxes(state) ^ state.digest());
  start_digest_ = subject_.comm->all_reduce(own, MPI_SUM);
}

Marks Checks::mark_initial_state(bool is_in_arrays, Marks* stored) {
  State& state = *subject_.state;
  // The tiles' owners are peers that a rank has no other reason to connect to.
  if (start_digest_ == 0) return blank_marks({*subject_.comm, state});
  if (is_in_arrays) return mark_state(*subject_.comm, state);
  const StateCopy real(state, *subject_.checkpointer);
  initial_.value().put_back();
  Marks marks = mark_state(*subject_.comm, state);
  if (stored != nullptr && stored->departure(*subject_.comm, marks, harmless_once(tolerance_)))
    allow_for_backgrounds(*subject_.comm, state, *stored, marks);
  real.put_back();
  return marks;
}

std::string Checks::compare_initial_tiles(const Identity& stored) {
  if (stored.start_digest.value_or(start_digest_) == start_digest_ || !stored.initial ||
      !alike(*stored.initial, record_.identity.initial.value(), kFloatShare))
    return "";
  const Tiling tiling(*subject_.comm, *subject_.state);
  Marks then = blank_marks(tiling);
  then.recall(*subject_.checkpointer);
  const auto tile =
      then.departure(*subject_.comm, mark_initial_state(false, &then), harmless_once(tolerance_));
  return tile ? fmt::format("its run began from another state (in {})",
                            (*subject_.state)[tiling.array_of(*tile)].item)
              : "";
}

void Checks::keep_initial_tiles(std::int64_t steps_done) {
  Identity& identity = record_.identity;
  if (!identity.initial || !initial_) return;
  if (!identity.start_digest) mark_initial_state(steps_done == 0).keep(*subject_.checkpointer);
  identity.start_digest = start_digest_;
}

}  // namespace sbx::run
