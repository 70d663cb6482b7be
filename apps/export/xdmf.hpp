// XDMF 2, which both of ParaView's readers take. It only describes values that lie in an HDF5 file.
#pragma once

#include <string>

#include "labels.hpp"

namespace sbx::cli {

/// XDMF gives a colon a meaning, so the dataset does not bear the program's name for the array.
inline constexpr const char* kXdmfDataset = "values";

/// The readers take the last axis for x, so `labels` must end with z, y and x.
std::string xdmf_of(const Labels& labels, const Geometry& geometry, const std::string& hdf5_name);

}  // namespace sbx::cli
