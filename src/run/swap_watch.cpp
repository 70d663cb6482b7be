#include "run/swap_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>

#include "record/nodes.hpp"
#include "sbx/error.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kSamples = 512;
/// If one step changes so many samples, it is no chance that another changes none.
constexpr std::int64_t kManySamples = 24;
/// Two periods of three buffers are the least evidence, and four are enough.
constexpr std::uint64_t kFewestSteps = 6;

}  // namespace

auto SwapWatch::sample(std::size_t array) const -> Sample {
  Sample seen;
  state_->visit(array, [&](auto values) {
    // One from each stretch, and not at a fixed stride, which would meet only some planes.
    const std::size_t stretch = values.size() / kSamples + 1;
    for (std::size_t first = 0; first < values.size(); first += stretch) {
      const std::size_t place = first + scramble(first) % std::min(stretch, values.size() - first);
      seen.samples.push_back(std::bit_cast<std::uint64_t, double>(values[place]));
    }
  });
  return seen;
}

void SwapWatch::after_step(bool before_checkpoint) {
  const bool is_first = last_samples_.empty();
  last_samples_.resize(state_->size());
  changes_.resize(state_->size());
  for (std::size_t array = 0; array < state_->size(); ++array) {
    Sample now = sample(array);
    Sample& before = last_samples_[array];
    const bool compares = before.samples.size() == now.samples.size();
    const std::int64_t changed =
        compares
            ? std::transform_reduce(now.samples.begin(), now.samples.end(), before.samples.begin(),
                                    std::int64_t{0}, std::plus{}, std::not_equal_to{})
            : 0;
    // The digest takes a pass over the array. After so many changes the samples alone tell whether
    // this step and the next have rested, so any number serves that differs from the last.
    now.digest = changed >= kManySamples ? before.digest + 1 : state_->digest(array);
    if (compares) {
      auto& changes = changes_[array];
      std::shift_right(changes.begin(), changes.end(), 1);
      changes[0] = {changed, now.digest != before.digest ? 1 : 0};
    }
    before = std::move(now);
  }
  if (is_first) return;
  if (++steps_ >= kFewestSteps && (before_checkpoint || std::has_single_bit(steps_))) judge();
}

// A source or a boundary may touch the buffer whose turn it is not. So an array also rests if a
// step changes none of its samples, and another step many.
auto SwapWatch::patterns() const -> std::vector<Pattern> {
  const std::size_t steps = std::min<std::size_t>(steps_, kMostSteps);
  std::vector<std::int64_t> samples;
  std::vector<std::int64_t> ranks;
  for (const auto& changes : changes_) {
    for (const Change& change : std::span(changes).first(steps)) {
      samples.push_back(change.samples);
      ranks.push_back(change.ranks);
    }
  }
  comm_->start_all_reduce(std::span(samples), MPI_SUM).wait();
  comm_->start_all_reduce(std::span(ranks), MPI_SUM).wait();

  std::vector<Pattern> all(changes_.size());
  for (std::size_t array = 0; array < all.size(); ++array) {
    const auto counts = std::span(samples).subspan(array * steps, steps);
    const std::int64_t most = std::ranges::max(counts);
    for (std::size_t step = 0; step < steps; ++step) {
      const bool rests =
          ranks[array * steps + step] == 0 || (counts[step] == 0 && most >= kManySamples);
      if (!rests) all[array].steps |= std::uint64_t{1} << step;
    }
  }
  return all;
}

void SwapWatch::judge() {
  const std::uint64_t every_step = (std::uint64_t{1} << std::min(steps_, kMostSteps)) - 1;
  const auto changes = patterns();
  const auto is_periodic = [&](const Pattern& pattern) {
    const auto steps = pattern.steps;
    const auto has_period = [&](int period) {
      return steps >> period == (steps & every_step >> period);
    };
    return steps != 0 && steps != every_step && (has_period(2) || has_period(3));
  };

  for (std::size_t array = 0; array < changes.size(); ++array) {
    const auto steps = changes[array].steps;
    // A filter may change an array out of turn. But one that gathers a peak also rests now and
    // then, so any but an array with energy in it must keep the exact period.
    const auto rests = ~steps & every_step;
    const bool takes_turns =
        (*state_)[array].rounding == Rounding::by_the_budget &&
        (rests & rests >> 1 & rests >> 2) == 0 &&
        std::popcount(rests & ~(rests >> 1)) >= std::max(std::popcount(every_step) / 4, 2);
    const std::string& item = (*state_)[array].item;
    const bool half_frozen = array > 0 && (*state_)[array - 1].item == item &&
                             (steps ^ changes[array - 1].steps) == every_step;
    if (!is_periodic(changes[array]) && !takes_turns && !half_frozen) continue;
    throw Error(
        Exit::bad_input,
        fmt::format("the memory protected as {} does not change in every step, so the "
                    "solver swaps or rebinds its arrays, and a restart would mix them up. "
                    "Declare them with sbx::follow, or update them in place. If it is an "
                    "output, protect it as an image. Or let sbx take test steps, which can tell",
                    item));
  }
}

}  // namespace sbx::run
