// An array with attributes and named dimensions, as netCDF and HDF5 hold it, read by the CF
// conventions.
#pragma once

#include <strings.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/model.hpp"

namespace wave {

/// Writers spell an attribute's name in either case.
struct AnyCase {
  bool operator()(const std::string& a, const std::string& b) const {
    return strcasecmp(a.c_str(), b.c_str()) < 0;
  }
};

/// The names of attributes that mark missing values.
constexpr auto kMarks =
    "_?(fill|missing|no_?data|null|undef(ined)?|invalid|blank|bad)_?(val(ue)?s?)?";

struct Dimension {
  std::string label{};
  /// The ids of HDF5's scales, or netCDF's name for it. Variables that share one lie along it.
  std::vector<std::string> scales{};
};

struct Variable {
  std::string path;
  std::string id{};  ///< The same by whichever link it is reached.
  SampleType type{};
  std::vector<std::int64_t> shape{};
  std::vector<Dimension> dimensions{};  ///< As many.
  std::map<std::string, std::vector<double>, AnyCase>
      numbers{};  ///< Its attributes, by their kind.
  std::map<std::string, std::string, AnyCase> texts{};
  /// What values that were never written hold, if the writer chose it.
  std::optional<double> fill{};
  /// Whether it is in a group of the speeds, in one above, or in one such as "grid" within those.
  bool is_near = true;
  bool is_bare_dimension = false;  ///< netCDF-4 keeps an empty scale for a dimension alone.
  /// The stored values in a box, whose first axes are the variable's. Empty if it has no numbers.
  std::function<std::vector<double>(const Box&)> read{};

  [[nodiscard]] std::string name() const { return std::filesystem::path(path).filename(); }
  /// For at most three dimensions, with 1 for those that it lacks.
  [[nodiscard]] Index3 extent() const;
  [[nodiscard]] std::int64_t size() const { return sbx::volume(extent()); }
  /// Without the blanks that Fortran pads it with. Empty if there is no such attribute.
  [[nodiscard]] std::string text(const std::string& attribute) const;
  /// Whether an attribute that lists variables, such as `coordinates`, has `other`.
  [[nodiscard]] bool lists(const std::string& attribute, const Variable& other) const;
};

struct Contents {
  Variable file{};                    ///< Only for its attributes.
  std::vector<Variable> variables{};  ///< A group is one with no shape and no values.
};

/// What netCDF puts where nothing was written. NaN for bytes, of which every value is valid.
double default_fill(const SampleType& type);

/// The values that the stored ones in `box` stand for, with NaN for a gap.
std::vector<double> read_unpacked(const FileModel& model, const Variable& variable, const Box& box);

/// The variable that `model` means.
const Variable& choose_speeds(const FileModel& model, const Contents& contents);

/// The speeds in `box` of the grid.
std::vector<double> read_contents(const FileModel& model, const Problem& problem, const Box& box,
                                  const Contents& contents, const Variable& speeds);

}  // namespace wave
