#include "model/hdf5_sources.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "model/geometry.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;
using Name = std::array<char, 4096>;
constexpr int kMostLinks = 16;  // They can be circular.

/// Where a link points, if the path has one. HDF5 itself finds the file.
std::optional<Place> target_of(const H5::H5File& file, const fs::path& path) {
  for (fs::path link = path; link.has_relative_path(); link = link.parent_path()) {
    H5L_info_t info{};
    Name value{};
    if (H5Lget_info(file.getId(), link.c_str(), &info, H5P_DEFAULT) < 0 ||
        info.type == H5L_TYPE_HARD)
      continue;
    H5Lget_val(file.getId(), link.c_str(), value.data(), value.size() - 1, H5P_DEFAULT);
    const char* other = nullptr;
    const char* target = value.data();
    if (info.type == H5L_TYPE_EXTERNAL)
      H5Lunpack_elink_val(value.data(), value.size(), nullptr, &other, &target);
    if (!has(file, path, H5G_DATASET)) {
      throw bad_input("{}: the link {} leads to {}{}, which is missing", file.getFileName(),
                      link.string(), other != nullptr ? other + std::string(":") : "", target);
    }
    auto whole = (other != nullptr ? "/" : link.parent_path()) / target;
    if (link != path) whole /= path.lexically_relative(link);
    return Place(file.openDataSet(path).getFileName(), whole.lexically_normal());
  }
  return {};
}

/// Where the `i`th part of a virtual dataset lies, by HDF5's own search. It may be missing.
Place source_of(const H5::DataSet& dataset, std::size_t i) {
  const auto creation = dataset.getCreatePlist();
  Name name{};
  Name path{};
  H5Pget_virtual_filename(creation.getId(), i, name.data(), name.size() - 1);
  H5Pget_virtual_dsetname(creation.getId(), i, path.data(), path.size() - 1);
  const fs::path own = dataset.getFileName();
  fs::path source = name.data() == std::string(".") ? own : own.parent_path() / name.data();
  if (!fs::exists(source) && name[0] == '/') source = own.parent_path() / source.filename();
  if (!fs::exists(source)) source = name.data();
  return {source, path.data()};
}

bool exists(const Place& place) {
  return fs::exists(place.first) && has(open_file(place.first), place.second, H5G_DATASET);
}

std::size_t count_sources(const H5::DSetCreatPropList& creation) {
  std::size_t count = 0;
  if (creation.getLayout() == H5D_VIRTUAL) H5Pget_virtual_count(creation.getId(), &count);
  return count;
}

}  // namespace

/// Readers need no lock, and parallel file systems often have none. HDF5 may open a link or a
/// source with its defaults, and takes a file that is open in another way for a missing one.
H5::H5File open_file(const fs::path& path) {
  const H5::FileAccPropList access;
  for (const hid_t list : {H5P_FILE_ACCESS_DEFAULT, access.getId()}) {
    H5Pset_file_locking(list, false, true);
  }
  return {path, H5F_ACC_RDONLY, H5::FileCreatPropList::DEFAULT, access};
}

void note_files(const FileModel& model, const H5::DataSet& dataset, int depth) {
  model.also_reads(dataset.getFileName());
  const auto creation = dataset.getCreatePlist();
  // External storage may list more files than the values fill.
  hsize_t left = dataset.getSpace().getSimpleExtentNpoints() * dataset.getDataType().getSize();
  for (int i = 0; i < creation.getExternalCount() && left > 0; ++i) {
    hsize_t bytes = 0;
    Name prefix{};
    Name name{};
    H5Pget_efile_prefix(dataset.getAccessPlist().getId(), prefix.data(), prefix.size() - 1);
    H5Pget_external(creation.getId(), i, name.size() - 1, name.data(), nullptr, &bytes);
    left -= std::min(left, bytes);
    model.also_reads(fs::path(prefix.data()) / name.data());
  }
  for (std::size_t i = 0; i < count_sources(creation) && depth < kMostLinks; ++i) {
    if (const auto source = source_of(dataset, i); exists(source)) {
      note_files(model, open_file(source.first).openDataSet(source.second), depth + 1);
    }
  }
}

bool has(const H5::H5File& file, const std::string& path, H5G_obj_t kind) {
  H5G_stat_t stat{};
  return H5Gget_objinfo(file.getId(), path.c_str(), true, &stat) >= 0 && stat.type == kind;
}

std::vector<Place> links_to(const FileModel& model, const fs::path& path) {
  std::vector<Place> places{{model.path, path}};
  while (std::ssize(places) < kMostLinks) {
    const auto next = target_of(open_file(places.back().first), places.back().second);
    if (!next) break;
    places.push_back(*next);
  }
  return places;
}

void refuse_holes(const FileModel& model, const H5::DataSet& dataset, std::vector<Place>& sources,
                  int depth) {
  const auto creation = dataset.getCreatePlist();
  const auto space = dataset.getSpace();
  const auto layout = creation.getLayout();
  bool is_whole = dataset.getStorageSize() > 0;
  if (layout == H5D_CHUNKED) {
    std::array<hsize_t, H5S_MAX_RANK> shape{};
    auto chunk = shape;
    space.getSimpleExtentDims(shape.data());
    hsize_t needed = 1;
    hsize_t stored = 0;
    for (int i = creation.getChunk(H5S_MAX_RANK, chunk.data()); i-- > 0;)
      needed *= (shape[i] + chunk[i] - 1) / chunk[i];
    H5Dget_num_chunks(dataset.getId(), space.getId(), &stored);
    is_whole = stored >= needed;
  } else if (layout == H5D_VIRTUAL) {
    // `space` ends as what no source covers.
    for (std::size_t i = 0; i < count_sources(creation); ++i) {
      const auto source = source_of(dataset, i);
      if (depth > kMostLinks || !exists(source)) {
        throw bad_input("{}: a part of it is {} in {}, which is missing", dataset.getFileName(),
                        source.second.string(), fs::path(source.first).filename().string());
      }
      const auto tile = open_file(source.first).openDataSet(source.second);
      sources.emplace_back(source.first, "/" / source.second);
      refuse_holes(model, tile, sources, depth + 1);
      const hid_t covered = H5Pget_virtual_vspace(creation.getId(), i);
      if (H5Sget_select_type(covered) == H5S_SEL_ALL) {
        space.selectNone();
      } else if (space.getSelectNpoints() > 0) {
        std::array<hsize_t, H5S_MAX_RANK> start{};
        auto stride = start;
        auto blocks = start;
        auto block = start;
        if (H5Sget_regular_hyperslab(covered, start.data(), stride.data(), blocks.data(),
                                     block.data()) >= 0) {
          space.selectHyperslab(H5S_SELECT_NOTB, blocks.data(), start.data(), stride.data(),
                                block.data());
        }
      }
      H5Sclose(covered);
    }
    is_whole = space.getSelectNpoints() == 0;
  }
  if (is_whole) return;
  doubt(model,
        fmt::format("parts of {} in {} were never written, and hold only the fill value",
                    dataset.getObjName(), dataset.getFileName()),
        kGaps);
}

}  // namespace wave
