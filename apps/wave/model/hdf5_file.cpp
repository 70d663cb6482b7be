// HDF5, and so netCDF-4.
#include <H5Cpp.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <utility>

#include "file.hpp"
#include "model/geometry.hpp"
#include "model/hdf5_sources.hpp"
#include "model/readers.hpp"
#include "model/variable.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;
using Name = std::array<char, 4096>;

std::string id_of(hid_t object) {
  H5G_stat_t stat{};
  H5Gget_objinfo(object, ".", true, &stat);
  return fmt::format("{}:{}", stat.fileno[0], stat.objno[0]);
}

/// h5py's booleans are an enumeration.
bool is_number(const H5::AbstractDs& data) {
  const auto kind = data.getTypeClass();
  return kind == H5T_FLOAT || kind == H5T_INTEGER || kind == H5T_ENUM;
}

using Read = std::function<void(const H5::DataType&, void*)>;

/// Adds what an attribute or a small dataset holds to the attributes of `variable`. A list of texts
/// is joined by blanks, and each number of a record counts by its own name.
void add_note(const std::string& name, const H5::AbstractDs& data, const Read& read,
              Variable& variable) {
  const auto count = data.getSpace().getSimpleExtentNpoints();
  if (count <= 0) return;
  if (is_number(data)) {
    read(H5::PredType::NATIVE_DOUBLE, (variable.numbers[name] = std::vector<double>(count)).data());
  } else if (data.getTypeClass() == H5T_COMPOUND) {
    const auto record = data.getCompType();
    for (int i = 0; i < record.getNmembers(); ++i) {
      if (record.getMemberClass(i) != H5T_FLOAT && record.getMemberClass(i) != H5T_INTEGER)
        continue;
      const H5::CompType member(sizeof(double));
      member.insertMember(record.getMemberName(i), 0, H5::PredType::NATIVE_DOUBLE);
      read(member, (variable.numbers[record.getMemberName(i)] = std::vector<double>(count)).data());
    }
  } else if (data.getTypeClass() == H5T_STRING && data.getStrType().isVariableStr()) {
    std::vector<char*> items(count);
    read(data.getStrType(), static_cast<void*>(items.data()));
    for (char* item : items) {
      variable.texts[name] += fmt::format("{} ", item != nullptr ? item : "");
      H5free_memory(item);
    }
  } else if (data.getTypeClass() == H5T_STRING) {
    const auto size = data.getStrType().getSize();
    std::string items(count * size, 0);
    read(data.getStrType(), items.data());
    for (std::size_t at = 0; at < items.size(); at += size) {
      variable.texts[name] += fmt::format("{} ", items.substr(at, size).c_str());
    }
  }
}

void read_attributes(const H5::H5Object& object, Variable& variable) {
  for (int i = 0; i < object.getNumAttrs(); ++i) {
    const auto attribute = object.openAttribute(i);
    // A scale's list of those that use it.
    if (attribute.getName() == "REFERENCE_LIST") continue;
    add_note(
        attribute.getName(), attribute,
        [&](const auto& type, void* to) { attribute.read(type, to); }, variable);
  }
}

Dimension dimension_of(const H5::DataSet& dataset, unsigned axis) {
  Name label{};
  H5DSget_label(dataset.getId(), axis, label.data(), label.size());
  Dimension dimension{label.data()};
  const auto add = [](hid_t, unsigned, hid_t scale, void* to) -> herr_t {
    static_cast<Dimension*>(to)->scales.push_back(id_of(scale));
    return 0;
  };
  // A copy into another file breaks the references to the scales. The axis did have a name.
  const bool is_lost = H5DSget_num_scales(dataset.getId(), axis) > 0 &&
                       H5DSiterate_scales(dataset.getId(), axis, nullptr, add, &dimension) < 0;
  if (is_lost && dimension.label.empty()) dimension.label = "(lost)";
  return dimension;
}

/// For a dataset that could not be read. One that needs no missing filter is left to the caller.
void refuse_missing_filter(const FileModel& model, const H5::DataSet& dataset) {
  const auto creation = dataset.getCreatePlist();
  for (int i = 0; i < creation.getNfilters(); ++i) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter = H5Pget_filter2(creation.getId(), i, nullptr, nullptr, nullptr,
                                               name.size() - 1, name.data(), nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    throw bad_input(
        R"({}: {} needs the HDF5 filter {} ("{}"), which is not installed; put its plugin on HDF5_PLUGIN_PATH, or save the file with gzip)",
        model.path.string(), dataset.getObjName(), filter, name.data());
  }
}

Variable describe(const FileModel& model, const H5::DataSet& dataset, const std::string& path) {
  Variable variable{path, id_of(dataset.getId())};
  std::vector<hsize_t> shape(dataset.getSpace().getSimpleExtentNdims());
  dataset.getSpace().getSimpleExtentDims(shape.data());
  variable.shape.assign(shape.begin(), shape.end());
  for (unsigned i = 0; i < shape.size(); ++i)
    variable.dimensions.push_back(dimension_of(dataset, i));
  read_attributes(dataset, variable);
  variable.is_bare_dimension = variable.text("NAME").starts_with("This is a netCDF dimension but");
  if (variable.is_bare_dimension) variable.texts.erase("NAME");
  if (!is_number(dataset) && variable.size() <= 3 && dataset.getCreatePlist().getNfilters() == 0) {
    add_note(
        variable.name(), dataset, [&](const auto& type, void* to) { dataset.read(to, type); },
        variable);
  }
  if (!is_number(dataset) || variable.is_bare_dimension) return variable;
  const bool is_unsigned =
      dataset.getTypeClass() == H5T_INTEGER && dataset.getIntType().getSign() == H5T_SGN_NONE;
  variable.type = {dataset.getTypeClass() == H5T_FLOAT ? 'f' : (is_unsigned ? 'u' : 'i'),
                   static_cast<int>(dataset.getDataType().getSize())};
  if (const auto creation = dataset.getCreatePlist();
      creation.isFillValueDefined() == H5D_FILL_VALUE_USER_DEFINED) {
    creation.getFillValue(H5::PredType::NATIVE_DOUBLE, &variable.fill.emplace());
  }
  variable.read = [&model, dataset, noted = false](const Box& box) mutable {
    if (!std::exchange(noted, true)) note_files(model, dataset);
    const std::vector<hsize_t> origin(box.origin.begin(), box.origin.end());
    const std::vector<hsize_t> extent(box.extent.begin(), box.extent.end());
    const auto space = dataset.getSpace();
    if (space.getSimpleExtentNdims() > 0)
      space.selectHyperslab(H5S_SELECT_SET, extent.data(), origin.data());
    std::vector<double> values(sbx::volume(box.extent));
    try {
      dataset.read(values.data(), H5::PredType::NATIVE_DOUBLE, H5::DataSpace(3, extent.data()),
                   space);
    } catch (const H5::Exception&) {
      refuse_missing_filter(model, dataset);
      throw;
    }
    return values;
  };
  return variable;
}

/// Adds every dataset and group of a file. A link that leads nowhere stays as a name with a shape,
/// since it may have been a coordinate.
void add_variables(const FileModel& model, const H5::H5File& file, Contents& contents) {
  std::vector<std::string> paths{"/"};
  const auto add = [](hid_t, const char* name, const H5L_info_t*, void* to) -> herr_t {
    static_cast<std::vector<std::string>*>(to)->push_back(std::string("/") + name);
    return 0;
  };
  H5Lvisit(file.getId(), H5_INDEX_NAME, H5_ITER_INC, add, &paths);
  // That does not enter a group behind a link.
  for (const auto& path : std::vector(paths.begin() + 1, paths.end())) {
    H5L_info_t link{};
    H5Lget_info(file.getId(), path.c_str(), &link, H5P_DEFAULT);
    if (link.type == H5L_TYPE_HARD || !has(file, path, H5G_GROUP)) continue;
    std::vector<std::string> inner;
    H5Lvisit(file.openGroup(path).getId(), H5_INDEX_NAME, H5_ITER_INC, add, &inner);
    for (const auto& each : inner) paths.push_back(path + each);
  }
  for (const auto& path : paths) {
    if (has(file, path, H5G_DATASET)) {
      contents.variables.push_back(describe(model, file.openDataSet(path), path));
    } else if (has(file, path, H5G_GROUP)) {
      read_attributes(file.openGroup(path), contents.variables.emplace_back(Variable{path + "/ "}));
    } else {
      contents.variables.push_back({.path = path, .shape = {0}, .dimensions = {{}}});
    }
  }
}

/// Whether a variable is where a writer would put what describes the dataset at `place`.
bool is_near(const fs::path& variable, const fs::path& place) {
  const auto group = variable.parent_path();
  const auto rest = std::mismatch(group.begin(), group.end(), place.begin(), place.end()).first;
  return std::all_of(rest, group.end(), [](const fs::path& name) {
    return has_word(words_of(name),
                    "grid|mesh|coords?|coordinates?|axes|axis|dims|dimensions|geometry|domain|meta|"
                    "metadata|header|params|parameters");
  });
}

/// A virtual dataset does not have what its sources say of their values and axes.
void inherit(const FileModel& model, const Variable& tile, const std::string& name,
             Variable& speeds) {
  if (!speeds.fill) speeds.fill = tile.fill;
  if (tile.fill && tile.fill != speeds.fill) speeds.numbers["missing_value"].push_back(*tile.fill);
  for (const char* key : {"units", "scale_factor", "add_offset", "_FillValue", "missing_value"}) {
    const bool differs =
        tile.numbers.contains(key) &&
        (!speeds.numbers.contains(key) || tile.numbers.at(key) != speeds.numbers.at(key));
    if (differs && matches(key, "_Fill.*|missing.*")) {
      auto& marks = speeds.numbers["missing_value"];
      marks.insert(marks.end(), tile.numbers.at(key).begin(), tile.numbers.at(key).end());
    } else if (differs || (!model.unit_m_per_s && m_per_s_in(tile.text(key)).value_or(1) != 1 &&
                           tile.text(key) != speeds.text(key))) {
      throw bad_input("{}: its source {} has the attribute {}; give {} the same",
                      model.path.string(), name, key, speeds.path);
    }
  }
  const auto is_named = [](const Dimension& each) {
    return !each.label.empty() || !each.scales.empty();
  };
  if (std::ranges::any_of(tile.dimensions, is_named) &&
      std::ranges::none_of(speeds.dimensions, is_named)) {
    doubt(model, fmt::format("its source {} has coordinates, but {} has none", name, speeds.path),
          kOrder | end_of(2));
  }
}

std::vector<double> read_box(const FileModel& model, const Problem& problem, const Box& box) {
  std::map<std::string, H5::H5File> files;
  std::map<std::string, Contents> parts;
  const auto look_in = [&](const std::string& name) -> Contents& {
    const auto key = fs::canonical(name).string();
    model.also_reads(name);
    if (!parts.contains(key)) add_variables(model, files[key] = open_file(name), parts[key]);
    return parts[key];
  };
  Contents& own = look_in(model.path);
  const auto file = open_file(model.path);
  auto path = (fs::path("/") / model.dataset).lexically_normal();
  // The one that is named may lie in a group behind a link.
  if (links_to(model, path).size() == 1 && !has(file, path, H5G_DATASET)) {
    path = choose_speeds(model, own).path;
  }
  const auto dataset = file.openDataSet(path);
  Variable speeds = describe(model, dataset, path);

  // What describes the speeds may lie beside any link to them, or beside a source of theirs.
  auto places = links_to(model, path);
  const auto links = places.size();
  refuse_holes(model, dataset, places);
  for (const auto& [name, place] : places) look_in(name);
  Contents contents{own.variables.front(), {speeds}};
  for (auto& part : parts) {
    for (Variable& each : part.second.variables) {
      each.is_near = std::ranges::any_of(places, [&](const auto& place) {
        return is_near(each.path, place.second) && fs::equivalent(place.first, part.first);
      });
      for (Dimension& dimension : speeds.dimensions) {
        if (dimension.label.empty() && std::ranges::count(dimension.scales, each.id) > 0)
          dimension.label = each.name();
      }
      if (each.is_near && each.shape.empty())
        contents.file.texts.insert(each.texts.begin(), each.texts.end());
      contents.variables.push_back(std::move(each));
    }
  }
  // A virtual dataset with no holes has only its sources' values.
  if (places.size() > links) speeds.fill.reset();
  for (const auto& [name, place] : std::span(places).subspan(links)) {
    inherit(model, describe(model, open_file(name).openDataSet(place), place), name, speeds);
  }
  return read_contents(model, problem, box, contents, speeds);
}

}  // namespace

std::vector<double> read_hdf5(const FileModel& model, const Problem& problem, const Box& box) {
  const auto magic = File::open(model.path).head(10);
  if (magic.empty()) throw bad_input("{} is empty", model.path.string());
  if (magic == "MATLAB 5.0")
    throw bad_input("{} is in MATLAB's older format; save it with -v7.3", model.path.string());
  if (magic.starts_with("CDF")) return read_netcdf3(model, problem, box);
  H5::Exception::dontPrint();
  try {
    if (sbx::volume(box.extent) > 0) return read_box(model, problem, box);
    // Every rank must come to know the same files.
    read_box(model, problem, {{}, {1, 1, 1}});
    return {};
  } catch (const H5::Exception& error) {
    throw bad_input("{} is cut off, damaged or neither HDF5 nor netCDF ({})", model.path.string(),
                    error.getDetailMsg());
  }
}

}  // namespace wave
