// HDF5, and so netCDF-4.
#include <H5Cpp.h>
#include <hdf5_hl.h>

#include <algorithm>
#include <array>
#include <string>

#include "file.hpp"
#include "model/readers.hpp"
#include "model/variable.hpp"

namespace wave {
namespace {

bool is_number(const H5::AbstractDs& data) {
  return data.getTypeClass() == H5T_FLOAT || data.getTypeClass() == H5T_INTEGER;
}

void read_attributes(const H5::H5Object& object, Variable& variable) {
  for (int i = 0; i < object.getNumAttrs(); ++i) {
    const auto attribute = object.openAttribute(i);
    const auto count = attribute.getSpace().getSimpleExtentNpoints();
    if (is_number(attribute) && count > 0) {
      auto& numbers = variable.numbers[attribute.getName()] = std::vector<double>(count);
      attribute.read(H5::PredType::NATIVE_DOUBLE, numbers.data());
    } else if (attribute.getTypeClass() == H5T_STRING && count == 1) {
      attribute.read(attribute.getStrType(), variable.texts[attribute.getName()]);
    }
  }
}

Dimension dimension_of(const H5::DataSet& dataset, unsigned axis) {
  using Name = std::array<char, 1024>;
  Name label{};
  H5DSget_label(dataset.getId(), axis, label.data(), label.size());
  Dimension dimension{label.data()};
  const auto add = [](hid_t, unsigned, hid_t scale, void* to) -> herr_t {
    Name path{};
    if (H5Iget_name(scale, path.data(), path.size()) > 0) {
      static_cast<Dimension*>(to)->scales.emplace_back(path.data());
    }
    return 0;
  };
  if (H5DSget_num_scales(dataset.getId(), axis) > 0) {
    H5DSiterate_scales(dataset.getId(), axis, nullptr, add, &dimension);
  }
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

Variable describe(const FileModel& model, const H5::DataSet& dataset) {
  Variable variable{dataset.getObjName()};
  std::vector<hsize_t> shape(dataset.getSpace().getSimpleExtentNdims());
  dataset.getSpace().getSimpleExtentDims(shape.data());
  variable.shape.assign(shape.begin(), shape.end());
  for (unsigned i = 0; i < shape.size(); ++i)
    variable.dimensions.push_back(dimension_of(dataset, i));
  read_attributes(dataset, variable);
  // netCDF-4 keeps an empty scale for a dimension that has no coordinates.
  if (!is_number(dataset) || variable.text("NAME").starts_with("This is a netCDF dimension but")) {
    return variable;
  }
  const bool real = dataset.getTypeClass() == H5T_FLOAT;
  variable.type = {real ? 'f' : (dataset.getIntType().getSign() == H5T_SGN_NONE ? 'u' : 'i'),
                   static_cast<int>(dataset.getDataType().getSize())};
  if (const auto creation = dataset.getCreatePlist();
      creation.isFillValueDefined() == H5D_FILL_VALUE_USER_DEFINED) {
    double fill = 0;
    creation.getFillValue(H5::PredType::NATIVE_DOUBLE, &fill);
    variable.has_default_fill = fill == default_fill(variable.type);
  }
  variable.read = [&model, dataset](const Box& box) {
    const std::vector<hsize_t> origin(box.origin.begin(), box.origin.end());
    const std::vector<hsize_t> extent(box.extent.begin(), box.extent.end());
    const auto space = dataset.getSpace();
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

void add_variables(const FileModel& model, const H5::Group& group, int depth, Contents& contents) {
  // Links can make groups circular.
  constexpr int kMaxDepth = 4;
  for (hsize_t i = 0; i < group.getNumObjs(); ++i) {
    const auto name = group.getObjnameByIdx(i);
    if (group.getObjTypeByIdx(i) == H5G_GROUP && depth < kMaxDepth) {
      add_variables(model, group.openGroup(name), depth + 1, contents);
    } else if (group.getObjTypeByIdx(i) == H5G_DATASET) {
      contents.variables.push_back(describe(model, group.openDataSet(name)));
    }
  }
}

std::vector<double> read_box(const FileModel& model, const Problem& problem, const Box& box) {
  // Readers need no lock, and parallel file systems often have none.
  const H5::FileAccPropList access;
  H5Pset_file_locking(access.getId(), false, true);
  const H5::H5File file(model.path, H5F_ACC_RDONLY, H5::FileCreatPropList::DEFAULT, access);
  Contents contents;
  read_attributes(file.openGroup("/"), contents.file);
  add_variables(model, file.openGroup("/"), 0, contents);
  // The one that is named may lie deeper, or behind a link.
  if (!model.dataset.empty() && H5Lexists(file.getId(), model.dataset.c_str(), H5P_DEFAULT) > 0) {
    auto named = describe(model, file.openDataSet(model.dataset));
    named.path = std::filesystem::path("/") / model.dataset;
    contents.variables.push_back(std::move(named));
  }
  return read_contents(model, problem, box, contents);
}

}  // namespace

std::vector<double> read_hdf5(const FileModel& model, const Problem& problem, const Box& box) {
  const auto magic = File::open(model.path).head(3);
  if (magic.empty()) throw bad_input("{} is empty", model.path.string());
  if (magic == "CDF") return read_netcdf3(model, problem, box);
  H5::Exception::dontPrint();
  try {
    return read_box(model, problem, box);
  } catch (const H5::Exception& error) {
    throw bad_input("{} is cut off, damaged or neither HDF5 nor netCDF ({})", model.path.string(),
                    error.getDetailMsg());
  }
}

}  // namespace wave
