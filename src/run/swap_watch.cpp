#include "run/swap_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "sbx/error.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kSamples = 64;
/// Two beats of three buffers are the least evidence, and four are enough.
constexpr std::uint64_t kFewestSteps = 6;
constexpr std::uint64_t kMostSteps = 12;

}  // namespace

std::vector<std::uint64_t> SwapWatch::glance() const {
  std::vector<std::uint64_t> digests(state_->size());
  for (std::size_t array = 0; array < digests.size(); ++array) {
    state_->visit(array, [&](auto values) {
      const std::size_t stride = values.size() / (kSamples + 1) + 1;  // It seldom divides a row.
      for (std::size_t i = stride / 2; i < values.size(); i += stride) {
        digests[array] =
            std::rotl(digests[array], 7) + std::bit_cast<std::uint64_t, double>(values[i]);
      }
    });
  }
  return digests;
}

void SwapWatch::after_step(bool before_checkpoint) {
  const auto before = std::exchange(last_glance_, glance());
  if (before.empty()) return;
  changes_.resize(before.size());
  for (std::size_t array = 0; array < before.size(); ++array) {
    changes_[array] = changes_[array] << 1 | (before[array] != last_glance_[array] ? 1 : 0);
  }
  if (++steps_ >= kFewestSteps && (before_checkpoint || std::has_single_bit(steps_))) judge();
}

void SwapWatch::judge() const {
  const std::uint64_t every_step = (std::uint64_t{1} << std::min(steps_, kMostSteps)) - 1;
  auto changes = changes_;
  for (auto& steps : changes) steps &= every_step;
  comm_->start_all_reduce(std::span(changes), MPI_BOR).wait();

  for (std::size_t array = 0; array < changes.size(); ++array) {
    const auto steps = changes[array];
    const auto beats = [&](int period) {
      return steps != 0 && steps != every_step && steps >> period == (steps & every_step >> period);
    };
    // A filter may change an array out of turn. But one that gathers a peak also rests now and
    // then, so any but an array with energy in it must keep the exact beat.
    const auto rests = ~steps & every_step;
    const bool takes_turns =
        (*state_)[array].rounding == Rounding::by_the_budget &&
        (rests & rests >> 1 & rests >> 2) == 0 &&
        std::popcount(rests & ~(rests >> 1)) >= std::max(std::popcount(every_step) / 4, 2);
    const std::string& item = (*state_)[array].item;
    const bool half_frozen = array > 0 && (*state_)[array - 1].item == item &&
                             (steps ^ changes[array - 1]) == every_step;
    if (!beats(2) && !beats(3) && !takes_turns && !half_frozen) continue;
    throw Error(Exit::bad_input,
                fmt::format("the memory protected as {} does not change in every step, so the "
                            "solver swaps or rebinds its arrays, and a restart would mix them up. "
                            "Declare them with sbx::follow, or update them in place",
                            item));
  }
}

}  // namespace sbx::run
