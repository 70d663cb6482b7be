#include "memory.hpp"

#include <fmt/ranges.h>

#include <unistd.h>

#include <algorithm>
#include <cmath>

namespace wave {
namespace {

double value_bytes(const Settings& settings) {
  return settings.problem.precision == Precision::float32 ? 4 : 8;
}

/// The size of a rank's arrays, in fields: two time levels, the speeds, the Laplacian, and what it
/// takes to work that out.
double fields(const Settings& settings, const sbx::Decomposition& decomposition, bool lossy) {
  if (settings.layout.method == sbx::Method::fft) return 6;
  // For each line of a block: what comes back from a transpose, or goes both ways by edge modes.
  constexpr double kReturnedModes = 18;
  constexpr double kExchangedModes = 64;
  double total = 4;
  for (int axis = 0; axis < 3; ++axis) {
    const auto parts = static_cast<double>(decomposition.parts().at(axis));
    if (parts == 1) continue;
    const double planes = static_cast<double>(settings.problem.grid.at(axis)) / parts;
    const bool returns_modes = lossy && decomposition.load().exchanges > 2 * axis;
    total += decomposition.method() == sbx::Method::edges
                 ? kExchangedModes / planes
                 : 1 + (returns_modes ? std::min(kReturnedModes / planes, 1.0) : 0);
  }
  return total;
}

double present_memory() {
  return static_cast<double>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

}  // namespace

// Six arrays on each of a machine's ranks, and this rank's traces. Without this, a mistyped grid
// meets the OOM killer at once, and a large survey does so late in the run.
void check_memory(const Settings& settings, const Box& box, std::int64_t ranks_here) {
  const auto& problem = settings.problem;
  const double arrays = 6 * value_bytes(settings) * sbx::volume(box.extent) * ranks_here;
  const double present = present_memory();
  if (arrays > present) {
    throw bad_input(
        "grid [{}] needs {:.1f} GB of memory on a machine that has {:.1f}; use more machines or a "
        "smaller grid",
        fmt::join(problem.grid, ", "), arrays / 1e9, present / 1e9);
  }
  const auto receivers = std::ranges::count_if(
      problem.receivers, [&](const Point& point) { return offset_in(box, point.node) >= 0; });
  const double traces = value_bytes(settings) * receivers * settings.steps;
  if (arrays + traces <= present) return;
  throw bad_input(
      "the {} traces of one rank need {:.1f} GB of memory over {} steps, on a machine that has "
      "{:.1f} to spare; use fewer receivers or steps",
      receivers, traces / 1e9, settings.steps, (present - arrays) / 1e9);
}

// With its saves, a lossy run takes as much as some 20 arrays, and a quick machine 1.3 times that.
bool has_room_for_uneven_boxes(const Settings& settings, double share_here) {
  return 1.3 * 20 * value_bytes(settings) * sbx::volume(settings.problem.grid) * share_here <
         present_memory();
}

std::optional<std::int64_t> memory_allowance(const Settings& settings,
                                             const sbx::Decomposition& decomposition,
                                             std::span<const int> machine_of_rank, int rank) {
  const double field_bytes = value_bytes(settings) * sbx::volume(decomposition.home(rank).extent);
  auto exact = settings.layout;
  if (exact.method == sbx::Method::edges) exact.method = sbx::Method::transposes;
  const double array_bytes =
      field_bytes * fields(settings, {settings.problem.grid, machine_of_rank, false, exact}, false);
  const double more_bytes =
      field_bytes * fields(settings, decomposition, settings.lossy()) - array_bytes;
  // The yardstick is a run that saves, so that turning checkpoints off costs no bits.
  // The fixed parts are measured: MPI's buffers, a save's, and the codec's code and tables.
  const double uncompressed = array_bytes + 2 * field_bytes + 8e6;
  constexpr double kCodecBytes = 2.7e6;
  // With no history at all: the checks' copies of the state, and their code and the codec's.
  if ((settings.memory_factor - 1) * uncompressed < 2 * field_bytes + 3.8e6) return std::nullopt;
  // A lossy save holds a smaller piece, and has less of it in flight.
  const bool lossy_saves = settings.lossy() && settings.options.checkpoint.tolerance >= 1e-5;
  const double spared = lossy_saves ? 0.5 * field_bytes + 2e6 : 0;
  const double left =
      (settings.memory_factor - 1) * uncompressed - more_bytes - kCodecBytes + spared;
  return std::llround(std::clamp(left, 0.0, 1e18));
}

}  // namespace wave
