#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "labels.hpp"

namespace sbx::cli {

/// Makes an HDF5 file with the labels and with room for the values, in the dataset `name`. Returns
/// the offset at which they belong, in C order, or nothing if the file cannot be written.
/// The axes are dimension scales, so netCDF's readers open it too. `with_views` adds each frame as
/// the virtual dataset frames/N, for readers that cannot take a slice.
std::optional<std::int64_t> lay_out_hdf5(const std::filesystem::path& path, std::string name,
                                         const Labels& labels, bool with_views);

}  // namespace sbx::cli
