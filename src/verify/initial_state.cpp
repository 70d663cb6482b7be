// The part of `Checks` that holds a store to the initial state, tile by tile. It takes no test
// step, and equal bits on the same boxes spare it the tiles. See journal/changes-at-any-size.md.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "base/square.hpp"
#include "comm/deferral.hpp"
#include "verify/checks.hpp"
#include "verify/local_signature.hpp"
#include "verify/start_copy.hpp"

namespace sbx::run {
namespace {

Marks blank_marks(const Tiling& tiling) { return {"sbx.identity.start", tiling.portion(), 1}; }

enum TileSum : std::uint8_t { kWeighted, kValues, kSquares, kNodes, kTileSums };
using TileSums = std::array<double, kTileSums>;

std::vector<TileSums> sum_tiles(const Tiling& tiling) {
  return tiling.sum<kTileSums>([](std::size_t /*array*/) { return true; },
                               [](double value, double weight) {
                                 return TileSums{weight * value, value, value * value, 1.0};
                               });
}

// A tile's scale is how much it and its array vary, so a uniform background hides nothing.
Marks mark_state(const comm::Communicator& comm, State& state, std::span<const TileSums> tiles) {
  const Tiling tiling(comm, state);
  const auto variation = [](const auto& sums) {
    if (sums[kNodes] == 0) return 0.0;
    return std::max(sums[kSquares] - base::square(sums[kValues]) / sums[kNodes], 0.0);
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
    const double round_off =
        kSigmas * (is_float ? 0x1p-23 : 0x1p-45) * std::sqrt(tiles[i][kSquares]);
    marks.put(i, 0,
              {tiles[i][kWeighted], round_off, std::sqrt(variation(tiles[i]) + means[array])});
  }
  return marks;
}

/// Each node of a tile falls at random into one of so many parts. Round-off moves the sums of all
/// parts, and a few changed nodes only some.
constexpr std::size_t kParts = 8;

/// The weighted sums of `term(value)`, for each part of this rank's tiles.
std::vector<double> sum_parts(const Tiling& tiling, const auto& term) {
  const auto terms = [=](double value, double weight) {
    const auto own = scramble(std::bit_cast<std::uint64_t>(weight)) % kParts;
    std::array<double, kParts> all{};
    for (std::size_t part = 0; part < kParts; ++part)
      all[part] = part == own ? weight * term(value) : 0;
    return all;
  };
  std::vector<double> sums;
  for (const auto& tile : tiling.sum<kParts>([](std::size_t /*array*/) { return true; }, terms))
    sums.insert(sums.end(), tile.begin(), tile.end());
  return sums;
}

Field<double> parts_row(const Tiling& tiling, std::vector<double>& sums) {
  constexpr auto kEach = static_cast<std::int64_t>(kParts);
  const Portion& portion = tiling.portion();
  sums.resize(kEach * portion.count);
  return kept_row("sbx.identity.start_parts", sums, kEach * portion.first, kEach * portion.total);
}

/// Holds the state in the arrays to a store's initial one.
class StartComparer {
 public:
  StartComparer(const Subject& subject, const Identity& stored)
      : subject_(&subject),
        comm_(subject.comm),
        state_(subject.state),
        tiling_(*comm_, *state_),
        then_(blank_marks(tiling_)),
        has_parts_(stored.start_cuts.has_value()) {
    if (has_parts_) cuts_then_ = *stored.start_cuts;
    then_.recall(*subject.checkpointer);
    if (has_parts_) subject.checkpointer->recall(parts_row(tiling_, changes_));
  }

  /// The first array that differs.
  std::optional<std::size_t> departure(double harmless) {
    tiles_ = sum_tiles(tiling_);
    now_ = mark_state(*comm_, *state_, tiles_);
    if (has_parts_) {
      std::ranges::transform(sum_parts(tiling_, std::identity()), changes_, changes_.begin(),
                             std::minus{});
    } else {
      for (std::size_t i = 0; i < tiles_.size(); ++i)
        changes_.push_back(now_.value(i) - then_.value(i));
    }
    if (const auto array = has_parts_ ? first_odd_array(harmless) : std::nullopt) return array;
    auto tile = then_.departure(*comm_, now_, harmless);
    if (tile) {
      allow_for_backgrounds();
      tile = then_.departure(*comm_, now_, harmless);
    }
    return tile ? std::optional(tiling_.array_of(*tile)) : std::nullopt;
  }

 private:
  [[nodiscard]] std::size_t array_at(std::size_t tile) const {
    return tiling_.array_of(tiling_.portion().first + static_cast<std::int64_t>(tile));
  }

  /// For each array, how far a part may move by the round-off of `float`, and by the change that
  /// most of the array has.
  [[nodiscard]] std::vector<double> noise_of_parts() const {
    constexpr int kOctaves = 64;
    constexpr double kOverTheUsual = 32;
    std::vector<double> loudest(state_->size());
    std::vector<double> squares_by_octave(kOctaves * state_->size());
    for (std::size_t i = 0; i < changes_.size(); ++i) {
      const std::size_t array = array_at(i / kParts);
      const double squares = tiles_[i / kParts][kSquares] / kParts;
      if (!std::isnormal(squares) || !std::isfinite(changes_[i])) continue;
      loudest[array] = std::max(loudest[array], std::sqrt(squares));
      const double octave = -std::log2(std::abs(changes_[i]) / std::sqrt(squares));
      squares_by_octave[kOctaves * array + std::lround(std::clamp(octave, 0.0, kOctaves - 1.0))] +=
          squares;
    }
    comm_->start_all_reduce(std::span(loudest), MPI_MAX).wait();
    comm_->start_all_reduce(std::span(squares_by_octave), MPI_SUM).wait();
    std::vector<double> noise(loudest.size());
    for (std::size_t array = 0; array < noise.size(); ++array) {
      const auto own = std::span(squares_by_octave).subspan(kOctaves * array, kOctaves);
      std::partial_sum(own.begin(), own.end(), own.begin());
      const auto usual = std::ranges::lower_bound(own, own.back() / 2) - own.begin();
      noise[array] = (kSigmas * 0x1p-23 + kOverTheUsual * std::exp2(-usual)) * loudest[array];
    }
    return noise;
  }

  // A steep background has so much variation that a pulse on it is a harmless share. But no part,
  // and no node, may stand out from the round-off of its array and of its coordinates.
  [[nodiscard]] std::optional<std::size_t> first_odd_array(double harmless) const {
    constexpr double kRootOfAPartsNodes = 22.6;
    const auto noise = noise_of_parts();
    const auto largest = state_->largest();
    std::vector<double> moved(noise.size());
    for (std::size_t i = 0; i < changes_.size(); ++i) {
      double& most = moved[array_at(i / kParts)];
      most = std::fmax(most, std::abs(changes_[i]));
    }
    comm_->start_all_reduce(std::span(moved), MPI_MAX).wait();
    std::vector<std::vector<std::uint64_t>> cuts_now;
    for (std::size_t array = 0; array < moved.size(); ++array) {
      const double floor = 2 * kFloatShare * largest[array];
      const double error_of_copy = kStartCopyShare * largest[array];
      NodeChanges nodes;
      if (moved[array] > error_of_copy && !cuts_then_.at(array).empty()) {
        if (cuts_now.empty()) cuts_now = cuts_of(*subject_);
        nodes = compare_with_start_copy(*subject_, array, cuts_then_[array], cuts_now[array]);
      }
      const double node_noise =
          std::min(noise[array] / (2 * kRootOfAPartsNodes), harmless * largest[array]);
      if (comm_->any(nodes.unexplained > std::max(floor, node_noise) + error_of_copy ||
                     moved[array] > std::max(floor, noise[array]) +
                                        kSigmas * kRootOfAPartsNodes * nodes.by_coordinates))
        return array;
    }
    return {};
  }

  // A background has no scale in the marks, but may have the round-off of `float`. That moves each
  // sum by the sum of its weights, so the part of the change that does so is taken out.
  void allow_for_backgrounds() {
    constexpr double kMostShare = 1e-6;
    constexpr std::size_t kEach = 3;
    const auto of_parts = sum_parts(tiling_, [](double /*value*/) { return 1.0; });
    std::vector<double> of_tiles(tiles_.size());
    for (std::size_t i = 0; i < of_parts.size(); ++i) of_tiles[i / kParts] += of_parts[i];
    const auto& weights = has_parts_ ? of_parts : of_tiles;
    std::vector<double> fits(kEach * state_->size());
    for (std::size_t i = 0; i < changes_.size(); ++i) {
      double* fit = &fits[kEach * array_at(has_parts_ ? i / kParts : i)];
      fit[0] += weights[i] * changes_[i];
      fit[1] += weights[i] * weights[i];
    }
    for (std::size_t i = 0; i < tiles_.size(); ++i)
      fits[kEach * array_at(i) + 2] += tiles_[i][kValues];
    comm_->start_all_reduce(std::span(fits), MPI_SUM).wait();
    for (std::size_t i = 0; i < tiles_.size(); ++i) {
      const double* fit = &fits[kEach * array_at(i)];
      const double mean = fit[2] / static_cast<double>(volume((*state_)[array_at(i)].grid));
      // In a lone sum, any change would pass for the background's.
      const bool can_tell = (has_parts_ || tiling_.tiles_of(array_at(i)) > 1) && fit[1] > 0;
      if (can_tell && std::abs(fit[0]) <= kMostShare * std::abs(mean) * fit[1])
        now_.value(i) -= fit[0] / fit[1] * of_tiles[i];
    }
  }

  const Subject* subject_;
  const comm::Communicator* comm_;
  State* state_;
  Tiling tiling_;
  Marks then_;
  Marks now_;
  bool has_parts_;
  std::vector<std::vector<std::uint64_t>> cuts_then_;
  std::vector<TileSums> tiles_;
  std::vector<double> changes_;  ///< Of each part's sum, or of each tile's if the store has none.
};

/// Calls `work` with the `initial` state in the arrays.
void in_place_of_the_state(const Subject& subject, const StateCopy& initial, const auto& work) {
  const StateCopy real(*subject.state, *subject.checkpointer);
  initial.put_back();
  work();
  real.put_back();
}

}  // namespace

// All states at rest have one digest, on any boxes.
void Checks::note_initial_state() {
  State& state = *subject_.state;
  const auto memories = state.memories();
  const std::uint64_t own = std::ranges::all_of(memories, is_zero)
                                ? 0
                                : scramble(digest_of_own_boxes(state) ^ state.digest());
  comm::deferring(*subject_.comm, [&] {
    comm::reduce_soon(*subject_.comm, std::vector{own}, MPI_SUM,
                      [this](auto& all) { start_digest_ = all[0]; });
    record_.identity.initial = state.sketch();
  });
}

// On other boxes the tiles and the copies tell the round-off of coordinates from an edit.
bool Checks::has_like_start(const Identity& stored) const {
  const auto is_within = [&](double share) {
    return alike(stored.initial.value(), record_.identity.initial.value(), share);
  };
  if (is_within(kFloatShare)) return true;
  if (!stored.start_cuts || !is_within(harmless_once(tolerance_))) return false;
  return !std::ranges::equal(
      *stored.start_cuts, cuts_of(subject_),
      [](const auto& then, const auto& now) { return then.empty() || then == now; });
}

std::string Checks::compare_initial_tiles(const Identity& stored) {
  if (stored.start_digest.value_or(start_digest_) == start_digest_ || start_digest_ == 0 ||
      !stored.initial || !has_like_start(stored))
    return "";
  StartComparer comparer(subject_, stored);
  std::optional<std::size_t> array;
  in_place_of_the_state(subject_, initial_.value(),
                        [&] { array = comparer.departure(harmless_once(tolerance_)); });
  return array ? fmt::format("its run began from another state (in {})",
                             (*subject_.state)[*array].item)
               : "";
}

void Checks::keep_initial_tiles(std::int64_t steps_done) {
  Identity& identity = record_.identity;
  if (!identity.initial || !initial_) return;
  if (std::exchange(identity.start_digest, start_digest_)) return;
  const Tiling tiling(*subject_.comm, *subject_.state);
  Marks marks = blank_marks(tiling);
  std::vector<double> parts;
  const auto measure = [&] {
    marks = mark_state(*subject_.comm, *subject_.state, sum_tiles(tiling));
    parts = sum_parts(tiling, std::identity());
    identity.start_cuts = keep_start_copies(subject_);
  };
  // The tiles' owners are peers that a rank with a state at rest has no other reason to connect to.
  if (start_digest_ != 0) {
    steps_done == 0 ? measure() : in_place_of_the_state(subject_, *initial_, measure);
    subject_.checkpointer->keep(parts_row(tiling, parts));
  }
  marks.keep(*subject_.checkpointer);
}

}  // namespace sbx::run
