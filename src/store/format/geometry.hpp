// The item in which a checkpoint holds what `Run::describe` was told. Only rank 0 writes it.
#pragma once

#include <span>
#include <string>

#include "sbx/geometry.hpp"
#include "store/format/serial.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kGeometryItem = "sbx.geometry";

/// What is wrong with it, or nothing.
std::string complaint_of(const Geometry& geometry);

Buffer pack_geometry(const Geometry& geometry);
/// Throws `Exit::halted` if the bytes are malformed.
Geometry unpack_geometry(std::span<const std::byte> bytes);

}  // namespace sbx::checkpoint
