#include "verify/reading.hpp"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/checksum.hpp"
#include "record/nodes.hpp"

namespace sbx::run {
namespace {

/// Of step `n` on a state of rest, with noise of that `size` in `array` alone. The digest is of all
/// but the array, and the order is 0 if all of that is 0.
Swept effect_of(const LocalSteps& local, std::size_t array, double size, std::int64_t n) {
  Trial& trial = local.trial();
  std::vector<double> sizes(trial.state().size());
  sizes[array] = size;
  trial.load_rest();
  trial.add_probe(sizes, 1);
  const auto echo = local.locally(0, [&] { trial.step(n); });
  std::uint64_t digest = echo.digest + trial.subject().comm->rank();
  bool is_silent = echo.silent;
  trial.state().for_each([&](auto values, std::size_t other) {
    if (other == array) return;
    digest = base::checksum(std::as_bytes(values), digest);
    is_silent &= std::ranges::all_of(values, [](auto value) { return value == 0; });
  });
  return {scramble(digest), is_silent ? 0U : 1U};
}

}  // namespace

// A step that is not silent may only have a source, and then does the same without the noise.
bool is_read(const LocalSteps& local, std::size_t array, std::int64_t steps) {
  const auto effect = [&](double size, std::size_t n) {
    return effect_of(local, array, size, static_cast<std::int64_t>(n));
  };
  const auto with_noise = local.take_each(steps, [&](auto n) { return effect(local.loud(), n); });
  std::vector<std::size_t> stirring;
  for (std::size_t n = 0; n < with_noise.size(); ++n) {
    if (with_noise[n].order != 0) stirring.push_back(n);
  }
  const auto without =
      local.take_each(stirring.size(), [&](auto i) { return effect(0, stirring[i]); });
  return !std::ranges::equal(stirring, without, [&](std::size_t n, const Swept& other) {
    return with_noise[n].digest == other.digest;
  });
}

bool enlarges_error(const LocalSteps& local, std::size_t array, std::int64_t steps,
                    std::vector<double> sizes, double amplitude) {
  // The error is far under what the step writes, and far over the round-off of that.
  constexpr double kShare = 0x1p-10;
  constexpr double kMostGain = 1 + 0x1p-8;
  Trial& trial = local.trial();
  sizes[array] = 0;
  const auto result = [&](double error, std::size_t n) {
    trial.load_rest();
    if (const StateCopy* initial = trial.subject().initial) initial->put_back(array);
    std::vector<double> all = sizes;
    all[array] = error / amplitude;
    trial.add_probe(all, amplitude);
    local.locally(amplitude, [&] { trial.step(static_cast<std::int64_t>(n)); });
  };
  const auto swept = local.take_each(steps, [&](std::size_t n) {
    result(0, n);
    return trial.state().visit(array, [&]<class T>(std::span<T> values) {
      const std::vector<T> plain(values.begin(), values.end());
      double largest = 0;
      for (const double value : plain) {
        if (std::isfinite(value)) largest = std::max(largest, std::abs(value));
      }
      // One that underflows would be no error.
      const double error = largest > 0 ? std::max(kShare * largest, 1e-30) : 1;
      result(error, n);
      const auto is_near = [=](double a, double b) {
        return !(std::abs(a - b) > kMostGain * error);
      };
      const bool stays = trial.state().visit(
          array, [&](auto now) { return std::ranges::equal(now, plain, is_near); });
      return Swept{.order = stays ? 0U : 1U};
    });
  });
  return std::ranges::any_of(swept, [](const Swept& step) { return step.order != 0; });
}

}  // namespace sbx::run
