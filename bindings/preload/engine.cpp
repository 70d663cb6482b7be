#include "preload/engine.hpp"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.hpp"
#include "base/checksum.hpp"
#include "exchange/layout/chunks.hpp"
#include "preload/shapes.hpp"

namespace sbx::preload {
namespace {

constexpr std::size_t kMostLayouts = 16;
// Transform coding leaves bell-shaped errors, whose largest is about this many times their rms.
constexpr double kPeakOverRms = 6;
// The measured rms scatters around the one asked for, by under 1% in a call of 4,000 values.
constexpr double kAimOverBound = 0.9;

/// One rank's vote, and then the sum of all. Sums of whole numbers below 2^53 are exact.
struct Vote {
  enum : std::size_t { refusals, singles, doubles, values, squares, key, size = key + 4 };
  std::array<double, size> sums{};
};

Options options_of(const Settings& settings, int ranks, std::int64_t call_bytes) {
  Options options{.compress = settings.compress, .memory_bytes = settings.memory_bytes};
  if (!options.memory_bytes && call_bytes > 0) options.memory_bytes = 2 * call_bytes + (1 << 20);
  // The tuner judges by the whole step's time, so those of FFTW's many pairs mislead each other.
  if (ranks == 2 && settings.lossy()) options.compress = Compress::always;
  if (settings.absolute_error > 0) options.block_bound = settings.absolute_error;
  return options;
}

std::uint64_t digest(const Description& description, std::uint64_t seed) {
  std::vector<std::int64_t> words{description.real_bytes, std::ssize(description.layout.send)};
  for (const auto* blocks : {&description.layout.send, &description.layout.receive}) {
    for (const auto& [peer, offset, extent, stride, origin] : *blocks) {
      words.insert(words.end(),
                   {peer, offset, extent[0], extent[1], extent[2], stride[0], stride[1]});
    }
  }
  return base::checksum(std::as_bytes(std::span(words)), seed);
}

Vote vote_on(const Call& call, const std::optional<Description>& description, int rank,
             bool measure) {
  Vote vote;
  auto& sums = vote.sums;
  int main_thread = 0;
  MPI_Is_thread_main(&main_thread);
  if (!description || main_thread == 0) {
    sums[Vote::refusals] = 1;
    return vote;
  }
  const bool single = description->real_bytes == sizeof(float);
  if (description->real_bytes != 0) sums[single ? Vote::singles : Vote::doubles] = 1;
  for (const auto& block : description->layout.send) {
    sums[Vote::values] += static_cast<double>(volume(block.extent));
    if (!measure) continue;
    sums[Vote::squares] += exchange::sum_of_squares(static_cast<const std::byte*>(call.send.buffer),
                                                    block, description->real_bytes);
  }
  for (std::size_t part = Vote::key; part < Vote::size; ++part) {
    sums[part] = static_cast<double>(digest(*description, rank * Vote::size + part) >> 36U);
  }
  return vote;
}

template <class T>
void run(Series<T>& series, const Call& call, const Description& description, double noise_rms) {
  auto* to = static_cast<T*>(const_cast<void*>(call.receive.buffer));
  series.exchange(std::span(static_cast<const T*>(call.send.buffer), description.from_size),
                  std::span(to, description.to_size), noise_rms);
}

}  // namespace

Engine::Engine(MPI_Comm comm, const Settings& settings, std::int64_t call_bytes)
    : settings_(settings), planner_(comm, options_of(settings, size_of(comm), call_bytes)) {}

bool Engine::exchange(const Call& call) {
  const base::DefaultArithmetic arithmetic;
  const auto description = describe(call);
  auto [sums] = vote_on(call, description, planner_.comm.rank(), settings_.relative_error > 0);
  planner_.comm.start_all_reduce(std::span<double>(sums), MPI_SUM).wait();
  const bool single = sums[Vote::singles] > 0;
  if (sums[Vote::refusals] > 0 || single == (sums[Vote::doubles] > 0)) return false;

  Key key;
  std::copy(sums.begin() + Vote::key, sums.end(), key.begin());
  auto& [unused, calls, series] = recall(key);
  // Arguments that never repeat, such as those of migrating particles, get no plan.
  if (++calls == 2) {
    if (auto layout = with_common_shapes(planner_.comm, description->layout, settings_)) {
      if (single) series.emplace<Series<float>>(planner_, *layout);
      if (!single) series.emplace<Series<double>>(planner_, *layout);
    }
  }
  if (std::holds_alternative<std::monostate>(series)) return false;

  const double noise = noise_rms(sums[Vote::squares] / sums[Vote::values]);
  if (single) run(std::get<Series<float>>(series), call, *description, noise);
  if (!single) run(std::get<Series<double>>(series), call, *description, noise);
  return true;
}

Engine::Known& Engine::recall(const Key& key) {
  const auto found = std::ranges::find(known_, key, &Known::key);
  if (found != known_.end()) {
    known_.splice(known_.begin(), known_, found);
  } else {
    if (known_.size() == kMostLayouts) known_.pop_back();
    known_.emplace_front().key = key;
  }
  return known_.front();
}

double Engine::noise_rms(double mean_square) const {
  const double absolute = settings_.absolute_error / kPeakOverRms;
  if (settings_.relative_error == 0) return absolute;
  if (!std::isfinite(mean_square)) return 0;
  const double relative = kAimOverBound * settings_.relative_error * std::sqrt(mean_square);
  return absolute > 0 ? std::min(absolute, relative) : relative;
}

}  // namespace sbx::preload
