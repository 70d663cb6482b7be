// An array with attributes and named dimensions, as netCDF and HDF5 hold it, read by the CF
// conventions.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "model/model.hpp"

namespace wave {

struct Variable {
  std::string name;
  SampleType type{};
  std::vector<std::int64_t> shape{};
  std::map<std::string, std::vector<double>> numbers{};  ///< Its attributes, by their kind.
  std::map<std::string, std::string> texts{};
  /// Whether values that were never written hold netCDF's default for the type.
  bool has_default_fill = false;
  /// The stored values in a box. A variable of one dimension has it first.
  std::function<std::vector<double>(const Box&)> read{};
};

/// Of a file's 3D variables, the one that `model` means.
std::string choose_volume(const FileModel& model, const std::vector<std::string>& volumes);

/// What netCDF puts where nothing was written. NaN for bytes, of which every value is valid.
double default_fill(const SampleType& type);

/// The speeds in `box`, with NaN for a gap. `dimensions` has the coordinates along each of the
/// array's axes; one with no `read` has at most a name.
std::vector<double> read_variable(const FileModel& model, const Problem& problem, const Box& box,
                                  const Variable& speeds, const std::vector<Variable>& dimensions);

}  // namespace wave
