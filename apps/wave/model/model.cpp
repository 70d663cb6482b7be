#include "model/model.hpp"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cctype>
#include <cmath>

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
  const Box period{{}, model_grid};
  const auto once = read_speeds(model, problem, period);
  std::vector<double> speeds(sbx::volume(box.extent));
  for_each_node(box, [&](Index3 node, std::int64_t at) {
    for (std::size_t axis = 0; axis < 3; ++axis) node[axis] %= model_grid[axis];
    speeds[at] = once[offset_in(period, node)];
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
