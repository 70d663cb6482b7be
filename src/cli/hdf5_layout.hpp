#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "sbx/reader.hpp"

namespace sbx::cli {

/// Makes an HDF5 file with room for the array, and returns the offset at which its values belong,
/// in C order. Returns nothing if the file cannot be written.
std::optional<std::int64_t> lay_out_hdf5(const std::filesystem::path& path,
                                         const StoredArray& array,
                                         std::span<const std::int64_t> shape, std::int64_t step);

}  // namespace sbx::cli
