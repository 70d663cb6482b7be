#include "model/model.hpp"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cctype>
#include <cmath>
#include <utility>

#include "file.hpp"
#include "model/readers.hpp"

namespace wave {
namespace {

std::vector<double> evaluate(const FileModel& model, const Problem& problem, const Box& box) {
  const auto read = model.format == FileFormat::npy    ? read_npy
                    : model.format == FileFormat::raw  ? read_raw
                    : model.format == FileFormat::segy ? read_segy
                                                       : read_hdf5;
  auto speeds = read(model, problem, box);
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    speeds[at] *= model.unit_m_per_s.value_or(1);
    if (std::isfinite(speeds[at]) && speeds[at] > 0) return;
    throw bad_input(
        "{}: the speed at node [{}] is {}; speeds must be positive and finite, in m/s{}",
        model.path.string(), fmt::join(node, ", "), speeds[at], byte_order_advice(model));
  });
  return speeds;
}

/// Copies the `values` of a `piece` of the period to all its places in `box`.
void repeat(const std::vector<double>& values, const Box& piece, const Index3& period,
            const Box& box, std::vector<double>& speeds) {
  Box copies;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    copies.origin[axis] = box.origin[axis] / period[axis];
    copies.extent[axis] = box.extent[axis] / period[axis] + 2;
  }
  for_each_node(copies, [&](const Index3& copy, std::int64_t /*at*/) {
    Box place = piece;
    for (std::size_t axis = 0; axis < 3; ++axis) place.origin[axis] += copy[axis] * period[axis];
    Box lines = sbx::intersect(place, box);
    if (sbx::volume(lines.extent) == 0) return;
    const auto length = std::exchange(lines.extent[2], 1);
    for_each_node(lines, [&](const Index3& first, std::int64_t /*at*/) {
      std::copy_n(&values[offset_in(place, first)], length, &speeds[offset_in(box, first)]);
    });
  });
}

}  // namespace

std::optional<FileFormat> format_of_extension(const std::filesystem::path& path) {
  auto ending = path.extension().string();
  std::ranges::transform(ending, ending.begin(), [](unsigned char c) { return std::tolower(c); });
  if (ending == ".npy" || ending == ".npz") return FileFormat::npy;
  if (ending == ".sgy" || ending == ".segy") return FileFormat::segy;
  if (ending == ".h5" || ending == ".hdf5" || ending == ".hdf" || ending == ".nc" ||
      ending == ".nc4" || ending == ".mat")
    return FileFormat::hdf5;
  if (ending == ".raw" || ending == ".bin" || ending == ".f32" || ending == ".vp") {
    return FileFormat::raw;
  }
  return {};
}

std::vector<double> read_speeds(const Model& model, const Problem& problem, const Box& box) {
  return std::visit([&](const auto& kind) { return evaluate(kind, problem, box); }, model);
}

std::vector<double> read_repeated(const Model& model, const Index3& model_grid, Problem problem,
                                  const Box& box) {
  if (model_grid == problem.grid) return read_speeds(model, problem, box);
  problem.grid = model_grid;
  // A box of a large job may meet only a small part of the period, in two pieces along each axis.
  // A file is read in one piece, since its reader may have to scan it.
  const bool is_file = std::holds_alternative<FileModel>(model);
  Box met{{}, model_grid};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (is_file || box.extent[axis] >= model_grid[axis]) continue;
    met.origin[axis] = box.origin[axis] % model_grid[axis];
    met.extent[axis] = box.extent[axis];
  }
  std::vector<double> speeds(sbx::volume(box.extent));
  for_each_node({{}, {2, 2, 2}}, [&](const Index3& wraps, std::int64_t /*at*/) {
    Box piece = met;
    for (std::size_t axis = 0; axis < 3; ++axis)
      piece.origin[axis] -= wraps[axis] * model_grid[axis];
    piece = sbx::intersect(piece, {{}, model_grid});
    if (sbx::volume(piece.extent) > 0)
      repeat(read_speeds(model, problem, piece), piece, model_grid, box, speeds);
  });
  return speeds;
}

std::string byte_order_advice(const Model& model) {
  const auto* file = std::get_if<FileModel>(&model);
  if (file == nullptr || file->format != FileFormat::raw) return {};
  const auto [kind, bytes, big_endian] = file->raw_type;
  return fmt::format(R"(; if the file is {}-endian, set model.dtype = "{}{}{}")",
                     big_endian ? "little" : "big", big_endian ? '<' : '>', kind, bytes);
}

std::uint64_t digest_speeds(const std::vector<double>& speeds, const Index3& grid, const Box& box) {
  std::uint64_t digest = 0;
  for_each_node(box, [&](const Index3& node, std::int64_t at) {
    const auto index = (node[0] * grid[1] + node[1]) * grid[2] + node[2];
    digest += mix(index, std::bit_cast<std::uint64_t>(speeds[at]));
  });
  return digest;
}

std::uint64_t digest_file(const std::filesystem::path& path, std::int64_t part,
                          std::int64_t parts) {
  constexpr std::int64_t kStretchBytes = 256 << 10;
  const auto file = File::open(path);
  const auto size = file.size();
  const auto stretches = (size + kStretchBytes - 1) / kStretchBytes;
  std::vector<std::byte> bytes;
  std::uint64_t digest = 0;
  for (auto i = stretches * part / parts; i < stretches * (part + 1) / parts; ++i) {
    bytes.resize(std::min(kStretchBytes, size - i * kStretchBytes));
    file.read(i * kStretchBytes, bytes);
    digest += XXH3_64bits_withSeed(bytes.data(), bytes.size(), i);
  }
  return digest;
}

}  // namespace wave
