// HDF5, and so netCDF-4.
#include <H5Cpp.h>
#include <hdf5_hl.h>

#include <array>
#include <string>

#include "file.hpp"
#include "model/readers.hpp"
#include "model/variable.hpp"

namespace wave {
namespace {

void find_volumes(const H5::Group& group, const std::string& prefix, int depth,
                  std::vector<std::string>& found) {
  // Links can make groups circular.
  constexpr int kMaxDepth = 4;
  for (hsize_t i = 0; i < group.getNumObjs(); ++i) {
    const auto name = group.getObjnameByIdx(i);
    if (group.getObjTypeByIdx(i) == H5G_GROUP && depth < kMaxDepth) {
      find_volumes(group.openGroup(name), prefix + name + "/", depth + 1, found);
    } else if (group.getObjTypeByIdx(i) == H5G_DATASET &&
               group.openDataSet(name).getSpace().getSimpleExtentNdims() == 3) {
      found.push_back(prefix + name);
    }
  }
}

H5::DataSet open_volume(const H5::H5File& file, const FileModel& model) {
  if (!model.dataset.empty() && H5Lexists(file.getId(), model.dataset.c_str(), H5P_DEFAULT) > 0) {
    return file.openDataSet(model.dataset);
  }
  std::vector<std::string> volumes;
  find_volumes(file.openGroup("/"), "/", 0, volumes);
  return file.openDataSet(choose_volume(model, volumes));
}

bool is_number(const H5::AbstractDs& data) {
  return data.getTypeClass() == H5T_FLOAT || data.getTypeClass() == H5T_INTEGER;
}

void read_attributes(const H5::DataSet& dataset, Variable& variable) {
  for (int i = 0; i < dataset.getNumAttrs(); ++i) {
    const auto attribute = dataset.openAttribute(i);
    const auto count = attribute.getSpace().getSimpleExtentNpoints();
    if (is_number(attribute) && count > 0) {
      auto& numbers = variable.numbers[attribute.getName()] = std::vector<double>(count);
      attribute.read(H5::PredType::NATIVE_DOUBLE, numbers.data());
    } else if (attribute.getTypeClass() == H5T_STRING && count == 1) {
      attribute.read(attribute.getStrType(), variable.texts[attribute.getName()]);
    }
  }
}

Variable describe(const FileModel& model, const H5::DataSet& dataset) {
  Variable variable{std::filesystem::path(dataset.getObjName()).filename()};
  if (!is_number(dataset)) {
    throw bad_input("{}: {} must hold integers or real numbers", model.path.string(),
                    variable.name);
  }
  const bool real = dataset.getTypeClass() == H5T_FLOAT;
  variable.type = {real ? 'f' : (dataset.getIntType().getSign() == H5T_SGN_NONE ? 'u' : 'i'),
                   static_cast<int>(dataset.getDataType().getSize())};
  std::vector<hsize_t> shape(dataset.getSpace().getSimpleExtentNdims());
  dataset.getSpace().getSimpleExtentDims(shape.data());
  variable.shape.assign(shape.begin(), shape.end());
  read_attributes(dataset, variable);
  if (const auto creation = dataset.getCreatePlist();
      creation.isFillValueDefined() == H5D_FILL_VALUE_USER_DEFINED) {
    double fill = 0;
    creation.getFillValue(H5::PredType::NATIVE_DOUBLE, &fill);
    variable.has_default_fill = fill == default_fill(variable.type);
  }
  variable.read = [dataset](const Box& box) {
    const std::vector<hsize_t> origin(box.origin.begin(), box.origin.end());
    const std::vector<hsize_t> extent(box.extent.begin(), box.extent.end());
    const auto space = dataset.getSpace();
    space.selectHyperslab(H5S_SELECT_SET, extent.data(), origin.data());
    std::vector<double> values(sbx::volume(box.extent));
    dataset.read(values.data(), H5::PredType::NATIVE_DOUBLE, H5::DataSpace(3, extent.data()),
                 space);
    return values;
  };
  return variable;
}

/// The first scale that is attached to an axis, or else the axis's label.
Variable dimension_of(const FileModel& model, const H5::H5File& file, const H5::DataSet& dataset,
                      unsigned axis, std::int64_t length) {
  using Name = std::array<char, 1024>;
  Name label{};
  H5DSget_label(dataset.getId(), axis, label.data(), label.size());
  Name path{};
  const auto take_first = [](hid_t, unsigned, hid_t scale, void* name) -> herr_t {
    return H5Iget_name(scale, static_cast<Name*>(name)->data(), sizeof(Name)) > 0 ? 1 : 0;
  };
  if (H5DSget_num_scales(dataset.getId(), axis) <= 0 ||
      H5DSiterate_scales(dataset.getId(), axis, nullptr, take_first, &path) <= 0) {
    return {label.data()};
  }
  auto scale = describe(model, file.openDataSet(path.data()));
  // netCDF-4 keeps an empty scale for a dimension that has no coordinates.
  if (scale.shape != std::vector{length} ||
      scale.texts["NAME"].starts_with("This is a netCDF dimension but not")) {
    scale.read = nullptr;
  }
  if (label[0] != 0) scale.name = label.data();
  return scale;
}

std::vector<double> read_box(const FileModel& model, const Problem& problem, const Box& box) {
  // Readers need no lock, and parallel file systems often have none.
  const H5::FileAccPropList access;
  H5Pset_file_locking(access.getId(), false, true);
  const H5::H5File file(model.path, H5F_ACC_RDONLY, H5::FileCreatPropList::DEFAULT, access);
  const auto dataset = open_volume(file, model);
  const auto speeds = describe(model, dataset);
  std::vector<Variable> dimensions;
  for (unsigned axis = 0; axis < speeds.shape.size(); ++axis) {
    dimensions.push_back(dimension_of(model, file, dataset, axis, speeds.shape[axis]));
  }
  return read_variable(model, problem, box, speeds, dimensions);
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
    throw bad_input(
        "{} is cut off, damaged or neither HDF5 nor netCDF, or needs a filter that is not "
        "installed ({})",
        model.path.string(), error.getDetailMsg());
  }
}

}  // namespace wave
