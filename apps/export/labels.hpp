// What an export says of its values: their axes, where and when they lie, and their error.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "sbx/geometry.hpp"
#include "sbx/reader.hpp"
#include "series/arrays.hpp"
#include "store/format/records.hpp"

namespace sbx::cli {

struct Coordinate {
  std::string name;
  std::string unit{};
  std::variant<std::vector<double>, std::vector<std::int64_t>> values;
};

/// The first coordinate names the axis.
using Axis = std::vector<Coordinate>;

struct Attribute {
  std::string name;
  std::variant<std::string, double, std::int64_t> value;
};

struct Labels {
  StoredArray array;
  /// The array's axes in the file's order, after any axis of frames.
  std::array<int, 3> order{0, 1, 2};
  std::vector<Axis> axes{};
  std::vector<Coordinate> instant{};  ///< One value each: of an array with no axis of frames.
  std::vector<Attribute> attributes{};

  [[nodiscard]] std::vector<std::int64_t> shape() const;
};

/// `has_frame_axis` is false for a field, and for one frame of a series.
Labels labels_of(const series::Arrays& arrays, const StoredArray& array, bool has_frame_axis,
                 const std::array<int, 3>& order, const Geometry& geometry,
                 const checkpoint::Manifest& manifest);
Labels labels_of(const TraceTable& traces, const Geometry& geometry,
                 const checkpoint::Manifest& manifest);

/// One sentence on how far the run may be from the same run uncompressed.
std::string words_of_bound(const checkpoint::Manifest& manifest, bool of_traces);

}  // namespace sbx::cli
