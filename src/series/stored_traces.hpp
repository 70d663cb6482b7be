// The traces and the geometry of one checkpoint, straight from the files of its stores.
#pragma once

#include <cstdint>
#include <span>

#include "sbx/geometry.hpp"
#include "sbx/traces.hpp"
#include "store/catalog.hpp"

namespace sbx::series {

/// What the tools call them, unless the client has an array of that name. "sbx.traces" always does.
inline constexpr const char* kTracesName = "traces";

bool has_traces(const checkpoint::Manifest& manifest);

/// Where traces are put together, from stretches of one receiver's samples in any order.
class TraceSink {
 public:
  virtual ~TraceSink() = default;
  virtual void put(std::int64_t receiver, std::int64_t first_step,
                   std::span<const double> samples) = 0;
  virtual void get(std::int64_t receiver, std::int64_t first_step,
                   std::span<double> samples) const = 0;
};

/// Reads each piece once, and holds one at a time. No trace is longer than the manifest's step.
/// The table has only the sizes. It throws as `read_traces` does.
TraceTable load_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest,
                       TraceSink& sink);

/// Throws `Exit::bad_input` if there are none, and `Exit::halted` if a piece has no good copy.
TraceTable read_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest);

/// What the program has described, if anything. Throws `Exit::halted` likewise.
Geometry read_geometry(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest);

}  // namespace sbx::series
