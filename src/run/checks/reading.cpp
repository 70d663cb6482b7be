#include "run/checks/reading.hpp"

#include <algorithm>
#include <vector>

#include "base/checksum.hpp"

namespace sbx::run {
namespace {

struct Effect {
  std::uint64_t digest = 0;  ///< Of all but the array.
  bool is_silent = true;     ///< All of that is 0.
};

/// Of step `n` on a state of rest, with noise of that `size` in `array` alone.
Effect effect_of(const LocalSteps& local, std::size_t array, double size, std::int64_t n) {
  Trial& trial = local.trial();
  std::vector<double> sizes(trial.state().size());
  sizes[array] = size;
  trial.load_rest();
  trial.add_probe(sizes, 1);
  const auto echo = local.locally(0, [&] { trial.step(n); });
  Effect effect{echo.digest, echo.silent};
  trial.state().for_each([&](auto values, std::size_t other) {
    if (other == array) return;
    effect.digest = base::checksum(std::as_bytes(values), effect.digest);
    effect.is_silent &= std::ranges::all_of(values, [](auto value) { return value == 0; });
  });
  return effect;
}

}  // namespace

// A step that is not silent may only have a source, and then does the same without the noise.
bool is_read(const LocalSteps& local, std::size_t array, std::int64_t steps) {
  const comm::Communicator& comm = *local.trial().subject().comm;
  std::vector<std::uint64_t> digests;
  std::vector<int> stirs;
  for (std::int64_t n = 0; n < steps; ++n) {
    const Effect effect = effect_of(local, array, local.loud(), n);
    digests.push_back(effect.digest);
    stirs.push_back(effect.is_silent ? 0 : 1);
  }
  comm.start_all_reduce(std::span(stirs), MPI_MAX).wait();
  bool differs = false;
  for (std::int64_t n = 0; n < steps; ++n) {
    if (stirs[n] != 0) differs |= effect_of(local, array, 0, n).digest != digests[n];
  }
  return comm.all_reduce(differs ? 1 : 0, MPI_MAX) > 0;
}

}  // namespace sbx::run
