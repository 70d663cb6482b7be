// Divides the memory allowance among the chunks. A chunk's history is held at both of its ends, so
// all ranks use the rates that the poorest can afford.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "comm/communicator.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {

/// The values of the coded chunks that a rank sends and receives.
struct Demand {
  double far = 0;
  double near = 0;
};

struct MemoryRates {
  // Bytes for each value.
  double far = 0;
  double near = 0;
  double least_allowance_bytes = HUGE_VAL;  ///< Of any rank.

  [[nodiscard]] double of(Route route) const { return route == Route::far ? far : near; }
};

/// Collective. Chunks within a machine get only what those between machines cannot use. Ranks
/// with one number in `pools` put their allowances together.
MemoryRates share_memory(const comm::Communicator& comm, double allowance_bytes, Demand demand,
                         std::span<const int> pools = {});

}  // namespace sbx::exchange
