// The traces and the geometry of one checkpoint, straight from the files of its stores.
#pragma once

#include "sbx/geometry.hpp"
#include "sbx/traces.hpp"
#include "store/catalog.hpp"

namespace sbx::series {

/// What the tools call them, unless the client has an array of that name. "sbx.traces" always does.
inline constexpr const char* kTracesName = "traces";

bool has_traces(const checkpoint::Manifest& manifest);

/// Throws `Exit::bad_input` if there are none, and `Exit::halted` if a piece has no good copy.
TraceTable read_traces(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest);

/// What the program has described, if anything. Throws `Exit::halted` likewise.
Geometry read_geometry(const checkpoint::Catalog& catalog, const checkpoint::Manifest& manifest);

}  // namespace sbx::series
