// The choice of a decomposition for a run, with the links as they are.
#include <algorithm>

#include "base/arithmetic.hpp"
#include "comm/machines.hpp"
#include "exchange/choice/link_timer.hpp"
#include "sbx/decomposition.hpp"

namespace sbx {
namespace {

/// For each rank. Both layouts were as quick at 200 MB/s, and slabs were quicker at 1,000.
constexpr double kFastBytesPerSecond = 300e6;

}  // namespace

Decomposition decompose(MPI_Comm comm, const Index3& grid, const Options& run,
                        const DecompositionOptions& options) {
  const base::DefaultArithmetic arithmetic;
  const comm::Communicator own(comm);
  const auto machines = comm::machine_of_each_rank(own);
  const bool exact = run.compress == Compress::off || run.compress == Compress::lossless;
  if (options.method == Method::fft) return {grid, machines, !exact, options};
  if (exact) {
    return {grid, machines, false, {Method::transposes, options.shape, options.message_bytes}};
  }
  Decomposition coded(grid, machines, true, options);
  if (run.compress == Compress::always || coded.method() == Method::edges) return coded;
  // `auto` must never be slower than raw, so on a fast network it takes raw's layout.
  const bool slow = std::ranges::max(machines) > 0 &&
                    kFastBytesPerSecond * exchange::ring_seconds_per_byte(own, machines) > 1;
  return slow ? coded : Decomposition(grid, machines, false, options);
}

}  // namespace sbx
