// Where the wave speeds come from. No rank evaluates or reads more than its share.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "model/npy.hpp"
#include "problem.hpp"

namespace wave {

/// Flat layers, from the top. Layer `i + 1` starts at `depths_m[i]`.
struct LayeredModel {
  std::vector<double> speeds_m_per_s;
  std::vector<double> depths_m;
};

/// Periodic noise, with detail on every scale below `correlation_cells`.
struct RandomModel {
  double min_m_per_s = 0;
  double max_m_per_s = 0;
  double correlation_cells = 8;
  std::uint64_t seed = 1;
};

/// Water over folded, faulted sediments and a fast body, from 1,500 to 4,700 m/s on any grid.
struct BasinModel {};

enum class FileFormat { npy, raw, segy, hdf5 };

/// The grid's axis along each of an array's.
using AxisOrder = std::array<int, 3>;
constexpr AxisOrder kGridOrder{0, 1, 2};
constexpr std::string_view kAxisNames = "xyz";

/// A file, and what the run file says of it. That goes before what the file says of itself.
struct FileModel {
  std::filesystem::path path;
  FileFormat format = FileFormat::npy;
  SampleType raw_type{};
  std::string dataset{};  ///< For HDF5 and netCDF. Empty: the file's only 3D or 2D dataset.
  std::optional<AxisOrder> axes{};  ///< An axis that a section lacks comes first.
  /// Along the grid's x, y and z: whether the file has the far end first.
  std::array<std::optional<bool>, 3> backwards{};
  std::optional<double> unit_m_per_s{};
  bool check_spacing = true;
  bool check_gaps = true;
  bool check_other_attributes = true;  ///< Those that are not understood.
  /// For SEG-Y: the bytes of a trace's header that have its inline and its crossline.
  std::optional<std::array<int, 2>> line_bytes{};
  /// For SEG-Y: whether to apply its scale factors. Default: where the standard is clear.
  std::optional<bool> scaled{};
  /// Hears of each other file that the values or their description come from.
  std::function<void(const std::filesystem::path&)> also_reads = [](const auto&) {};
  /// Hears in which order an array's axes are stored.
  std::function<void(const AxisOrder&)> has_order = [](const auto&) {};
};

using Model = std::variant<LayeredModel, RandomModel, BasinModel, FileModel>;

std::optional<FileFormat> format_of_extension(const std::filesystem::path& path);

/// The speeds in `box`, dense, in m/s. Refuses a file of another shape, and a speed that is not
/// positive and finite.
std::vector<double> read_speeds(const Model& model, const Problem& problem, const Box& box);

/// The same for a model on `model_grid`, which repeats to fill the problem's.
std::vector<double> read_repeated(const Model& model, const Index3& model_grid, Problem problem,
                                  const Box& box);

/// For a message on absurd speeds: a clause if the file does not state its byte order, or nothing.
std::string byte_order_advice(const Model& model);

/// Summed over boxes, modulo 2^64, this identifies a model however the grid is divided.
std::uint64_t digest_speeds(const std::vector<double>& speeds, const Index3& grid, const Box& box);

/// Summed over all its `parts`, modulo 2^64, this identifies a file by every byte.
std::uint64_t digest_file(const std::filesystem::path& path, std::int64_t part, std::int64_t parts);

/// Mixes `value` into `hash` (the SplitMix64 finaliser). Fingerprints and built-in models depend on
/// it, so it never changes.
constexpr std::uint64_t mix(std::uint64_t hash, std::uint64_t value) {
  std::uint64_t x = hash * 0x9e3779b97f4a7c15 + value + 1;
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace wave
