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

struct Dimension {
  std::string label{};
  /// The paths of HDF5's scales, or netCDF's name for it. Variables that share one lie along it.
  std::vector<std::string> scales{};
};

struct Variable {
  std::string path;
  SampleType type{};
  std::vector<std::int64_t> shape{};
  std::vector<Dimension> dimensions{};                   ///< As many.
  std::map<std::string, std::vector<double>> numbers{};  ///< Its attributes, by their kind.
  std::map<std::string, std::string> texts{};
  /// Whether values that were never written hold netCDF's default for the type.
  bool has_default_fill = false;
  /// The stored values in a box, whose first axes are the variable's. Empty if it has no numbers.
  std::function<std::vector<double>(const Box&)> read{};

  [[nodiscard]] std::string name() const { return std::filesystem::path(path).filename(); }
  /// Without the blanks that Fortran pads it with. Empty if there is no such attribute.
  [[nodiscard]] std::string text(const std::string& attribute) const;
  /// Whether an attribute that lists variables, such as `coordinates`, has `other`.
  [[nodiscard]] bool lists(const std::string& attribute, const Variable& other) const;
};

struct Contents {
  Variable file{};  ///< Only for its attributes.
  std::vector<Variable> variables{};
};

/// What netCDF puts where nothing was written. NaN for bytes, of which every value is valid.
double default_fill(const SampleType& type);

/// The values that the stored ones in `box` stand for, with NaN for a gap.
std::vector<double> read_unpacked(const FileModel& model, const Variable& variable, const Box& box);

/// The speeds in `box` of the grid, from the variable that `model` means.
std::vector<double> read_contents(const FileModel& model, const Problem& problem, const Box& box,
                                  const Contents& contents);

}  // namespace wave
