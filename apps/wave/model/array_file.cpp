// Models that lie in a file as one plain array: .npy and raw.
#include <fmt/ranges.h>

#include <algorithm>

#include "file.hpp"
#include "model/geometry.hpp"
#include "model/readers.hpp"

namespace wave {
namespace {

/// Reads `box` of a C-order array.
std::vector<double> read_box(const File& file, const ArrayHeader& header, const Index3& shape,
                             const Box& box) {
  std::vector<double> values(sbx::volume(box.extent));
  const auto rows_at_once = box.extent[2] == shape[2] ? box.extent[1] : 1;
  const auto count = rows_at_once * box.extent[2];
  std::vector<std::byte> bytes(count * header.type.bytes);
  for (std::int64_t row = 0; row < box.extent[0] * box.extent[1]; row += rows_at_once) {
    const auto i = box.origin[0] + row / box.extent[1];
    const auto j = box.origin[1] + row % box.extent[1];
    const auto first = (i * shape[1] + j) * shape[2] + box.origin[2];
    file.read(header.data_offset + first * header.type.bytes, bytes);
    decode_samples(header.type, bytes, std::span(values).subspan(row * box.extent[2], count));
  }
  return values;
}

std::vector<double> read_array(const FileModel& model, const File& file, const ArrayHeader& header,
                               AxisOrder axes, const Index3& grid, const Box& box) {
  if (header.fortran_order) std::ranges::reverse(axes);
  model.has_order(axes);
  const Index3 shape{grid[axes[0]], grid[axes[1]], grid[axes[2]]};
  Orientation orientation{axes};
  for (int i = 0; i < 3; ++i) orientation.backwards[i] = model.backwards[axes[i]].value_or(false);
  return read_oriented(orientation, grid, box,
                       [&](const Box& stored) { return read_box(file, header, shape, stored); });
}

}  // namespace

std::vector<double> read_npy(const FileModel& model, const Problem& problem, const Box& box) {
  const auto& grid = problem.grid;
  const auto file = File::open(model.path);
  const auto header = parse_npy_header(file.head(kMaxNpyHeaderBytes), model.path.string());
  const auto axes = stated_order(model, header.shape.size(), grid);
  check_shape(model, header.shape, axes, grid);
  const auto needed = header.data_offset + sbx::volume(grid) * header.type.bytes;
  if (file.size() < needed) {
    throw bad_input("{} is cut off: it has {} bytes of {}", model.path.string(), file.size(),
                    needed);
  }
  return read_array(model, file, header, axes, grid, box);
}

std::vector<double> read_raw(const FileModel& model, const Problem& problem, const Box& box) {
  const auto& grid = problem.grid;
  const auto file = File::open(model.path);
  const auto needed = sbx::volume(grid) * model.raw_type.bytes;
  if (file.size() != needed) {
    throw bad_input(
        "{} has {} bytes, but grid [{}] needs {} at {} bytes a value; check grid and "
        "model.dtype, and that the file is whole",
        model.path.string(), file.size(), fmt::join(grid, ", "), needed, model.raw_type.bytes);
  }
  return read_array(model, file, {.type = model.raw_type}, model.axes.value_or(kGridOrder), grid,
                    box);
}

}  // namespace wave
