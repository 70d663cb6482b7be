#include "input/model_entry.hpp"

#include <algorithm>
#include <functional>

#include "model/geometry.hpp"

namespace wave {
namespace {

Model read_uniform(const Entry& model) {
  model.allow({"kind", "speed_m_per_s"});
  return LayeredModel{{model["speed_m_per_s"].positive()}, {}};
}

Model read_layered(const Entry& model) {
  model.allow({"kind", "speeds_m_per_s", "depths_m"});
  LayeredModel layers;
  for (const auto& speed : model["speeds_m_per_s"].items()) {
    layers.speeds_m_per_s.push_back(speed.positive());
  }
  if (layers.speeds_m_per_s.empty()) model["speeds_m_per_s"].refuse("must not be empty");
  for (const auto& depth : model["depths_m"].items(layers.speeds_m_per_s.size() - 1)) {
    layers.depths_m.push_back(depth.at_least(layers.depths_m.empty() ? 0 : layers.depths_m.back()));
  }
  return layers;
}

Model read_random(const Entry& model) {
  model.allow({"kind", "min_m_per_s", "max_m_per_s", "correlation_cells", "seed"});
  RandomModel random;
  random.min_m_per_s = model["min_m_per_s"].positive();
  random.max_m_per_s = model["max_m_per_s"].at_least(random.min_m_per_s);
  if (const auto e = model.find("correlation_cells")) random.correlation_cells = e->at_least(1);
  if (const auto e = model.find("seed")) random.seed = e->integer(0, 1LL << 53);
  return random;
}

Model read_basin(const Entry& model) {
  model.allow({"kind"});
  return BasinModel{};
}

FileFormat read_format(const Entry& model) {
  const auto format = model.find("format");
  const auto named = format ? format->choice<FileFormat>({{"npy", FileFormat::npy},
                                                          {"raw", FileFormat::raw},
                                                          {"segy", FileFormat::segy},
                                                          {"hdf5", FileFormat::hdf5},
                                                          {"netcdf", FileFormat::hdf5}})
                            : format_of_extension(model["file"].text());
  if (!named) {
    model["file"].refuse(
        R"(has an unknown ending; add format = "npy", "raw", "segy", "hdf5" or "netcdf")");
  }
  switch (*named) {
    case FileFormat::npy:
      model.allow({"file", "format", "units", "axes", "x_starts_at", "y_starts_at", "z_starts_at"});
      break;
    case FileFormat::raw:
      model.allow({"file", "format", "units", "axes", "x_starts_at", "y_starts_at", "z_starts_at",
                   "dtype"});
      break;
    case FileFormat::hdf5:
      model.allow({"file", "format", "units", "axes", "x_starts_at", "y_starts_at", "z_starts_at",
                   "spacing", "gaps", "dataset", "other_attributes"});
      break;
    case FileFormat::segy:
      model.allow({"file", "format", "units", "axes", "spacing", "gaps", "inline_byte",
                   "crossline_byte", "scale_factors"});
      break;
  }
  return *named;
}

AxisOrder read_axes(const Entry& axes) {
  auto names = axes.text();
  for (const char name : kAxisNames) {
    if (names.size() == 2 && names.find(name) == std::string::npos)
      names.insert(names.begin(), name);
  }
  if (!std::ranges::is_permutation(names, kAxisNames)) {
    axes.refuse(
        R"(must be x, y and z in the file's order, slowest first, such as "zyx", or "zx" for a 2D array)");
  }
  return {names[0] - 'x', names[1] - 'x', names[2] - 'x'};
}

Model read_file_model(const Entry& model, const std::filesystem::path& folder) {
  FileModel file{.path = folder / model["file"].text(), .format = read_format(model)};
  if (const auto dtype = model.find("dtype")) {
    const auto type = parse_dtype(dtype->text());
    if (!type) dtype->refuse(R"(must be a NumPy code for real numbers, such as "<f4" or ">i2")");
    file.raw_type = *type;
  }
  if (const auto e = model.find("dataset")) file.dataset = e->text();
  if (const auto e = model.find("axes")) {
    file.axes = read_axes(*e);
    if (file.format == FileFormat::segy && file.axes->back() != 2) {
      e->refuse(R"(must be "xyz" or "yxz" for SEG-Y)");
    }
  }
  if (const auto e = model.find("units")) {
    file.unit_m_per_s = m_per_s_in(e->text());
    if (!file.unit_m_per_s) e->refuse(R"(must be "m/s", "km/s", "cm/s" or "ft/s")");
  }
  if (const auto e = model.find("spacing")) {
    file.check_spacing = e->choice<bool>({{"checked", true}, {"ignored", false}});
  }
  if (const auto e = model.find("gaps")) {
    file.check_gaps = e->choice<bool>({{"checked", true}, {"ignored", false}});
  }
  if (const auto e = model.find("other_attributes")) {
    file.check_other_attributes = e->choice<bool>({{"checked", true}, {"ignored", false}});
  }
  for (int axis = 0; axis < 3; ++axis) {
    if (const auto e = model.find(fmt::format("{}_starts_at", kAxisNames[axis]))) {
      file.backwards[axis] = e->choice<bool>({{kEnds[axis][0], false}, {kEnds[axis][1], true}});
    }
  }
  if (const auto e = model.find("scale_factors")) {
    file.scaled = e->choice<bool>({{"applied", true}, {"ignored", false}});
  }
  if (model.find("inline_byte") || model.find("crossline_byte")) {
    file.line_bytes = {static_cast<int>(model["inline_byte"].integer(1, 237)),
                       static_cast<int>(model["crossline_byte"].integer(1, 237))};
  }
  return file;
}

}  // namespace

Model read_model(const Entry& model, const std::filesystem::path& folder) {
  if (model.find("file")) return read_file_model(model, folder);
  const auto kind = model.find("kind");
  if (!kind) model.refuse("needs the key file, or kind for a built-in model");
  return kind->choice<std::function<Model(const Entry&)>>({{"uniform", read_uniform},
                                                           {"layered", read_layered},
                                                           {"random", read_random},
                                                           {"basin", read_basin}})(model);
}

}  // namespace wave
