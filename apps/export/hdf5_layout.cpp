#include "hdf5_layout.hpp"

#include <H5Cpp.h>
#include <H5DSpublic.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

namespace sbx::cli {
namespace {

template <class T>
const H5::PredType& type_of(const T* /*numbers*/) {
  return std::floating_point<T> ? H5::PredType::NATIVE_DOUBLE : H5::PredType::NATIVE_INT64;
}

void attach(const H5::DataSet& set, const std::string& name, const std::string& text) {
  const H5::StrType type(H5::PredType::C_S1, H5T_VARIABLE);
  type.setCset(H5T_CSET_UTF8);
  set.createAttribute(name, type, H5::DataSpace()).write(type, text);
}

template <class T>
void attach(const H5::DataSet& set, const std::string& name, const T& number) {
  set.createAttribute(name, type_of(&number), H5::DataSpace()).write(type_of(&number), &number);
}

/// A name that is taken, as by an array that the program calls "x", gets an underscore.
std::string free_name(const H5::H5File& file, std::string name) {
  std::ranges::replace(name, '/', '_');
  while (name.empty() || name == "." || file.nameExists(name)) name += '_';
  return name;
}

/// Complex values are as h5py has them. netCDF skips an array of a type that has no name in the
/// file, so it gets one, which is not the array's.
H5::DataType type_in(const H5::H5File& file, const StoredArray& array, const std::string& name) {
  const std::size_t real_bytes = array.value_bytes / (array.is_complex ? 2 : 1);
  const auto& real = real_bytes == 4 ? H5::PredType::NATIVE_FLOAT : H5::PredType::NATIVE_DOUBLE;
  if (!array.is_complex) return real;
  H5::CompType pair(2 * real_bytes);
  pair.insertMember("r", 0, real);
  pair.insertMember("i", real_bytes, real);
  pair.commit(file, name == "complex" ? "complex_" : "complex");
  return {pair.getId()};
}

H5::DataSet write(const H5::H5File& file, const std::string& name, const Coordinate& coordinate,
                  bool is_scalar) {
  const auto write_values = [&](const auto& values) {
    const hsize_t size = values.size();
    const auto& type = type_of(values.data());
    auto set =
        file.createDataSet(name, type, is_scalar ? H5::DataSpace() : H5::DataSpace(1, &size));
    if (size > 0) set.write(values.data(), type);
    return set;
  };
  auto set = std::visit(write_values, coordinate.values);
  if (!coordinate.unit.empty()) attach(set, "units", coordinate.unit);
  return set;
}

void check(herr_t status) {
  if (status < 0) throw H5::DataSetIException();
}

void write_labels(const H5::H5File& file, const H5::DataSet& values, const Labels& labels) {
  std::vector<std::string> others;  // The coordinates that name no axis.
  const auto write_other = [&](const Coordinate& coordinate, bool is_scalar) {
    const std::string name = free_name(file, coordinate.name);
    // Their list is split at blanks.
    if (name.find_first_of(" \t\n") == std::string::npos) others.push_back(name);
    return write(file, name, coordinate, is_scalar);
  };
  for (unsigned number = 0; number < labels.axes.size(); ++number) {
    const Axis& axis = labels.axes[number];
    const std::string name = free_name(file, axis[0].name);
    const H5::DataSet scale = write(file, name, axis[0], false);
    check(H5DSset_scale(scale.getId(), name.c_str()));
    check(H5DSattach_scale(values.getId(), scale.getId(), number));
    for (const Coordinate& other : std::span(axis).subspan(1)) {
      const H5::DataSet set = write_other(other, false);
      check(H5DSattach_scale(set.getId(), scale.getId(), 0));
    }
  }
  for (const Coordinate& coordinate : labels.instant) write_other(coordinate, true);
  if (!others.empty()) attach(values, "coordinates", fmt::format("{}", fmt::join(others, " ")));
  for (const Attribute& attribute : labels.attributes)
    std::visit([&](const auto& value) { attach(values, attribute.name, value); }, attribute.value);
}

void write_views(const H5::H5File& file, const H5::DataSet& values, std::vector<hsize_t> sizes) {
  const H5::Group group = file.createGroup("frames");
  const H5::DataSpace cube(3, &sizes[1]);
  const H5::DataSpace slice = values.getSpace();
  const hsize_t frames = std::exchange(sizes[0], 1);
  for (std::array<hsize_t, 4> start{}; start[0] < frames; ++start[0]) {
    slice.selectHyperslab(H5S_SELECT_SET, sizes.data(), start.data());
    const H5::DSetCreatPropList view;
    check(H5Pset_virtual(view.getId(), cube.getId(), ".", values.getObjName().c_str(),
                         slice.getId()));
    group.createDataSet(std::to_string(start[0]), values.getDataType(), cube, view);
  }
}

}  // namespace

std::optional<std::int64_t> lay_out_hdf5(const std::filesystem::path& path, std::string name,
                                         const Labels& labels, bool with_views) try {
  // At exit, HDF5 would try again to close a file whose disk is full, and crash.
  H5dont_atexit();
  H5::Exception::dontPrint();
  // Nobody else knows the draft, and many shared disks have no locks.
  const H5::FileAccPropList access;
  H5Pset_file_locking(access.getId(), false, true);
  // netCDF then meets a type before the array that has it, whatever their names.
  const H5::FileCreatPropList in_order;
  check(
      H5Pset_link_creation_order(in_order.getId(), H5P_CRT_ORDER_TRACKED | H5P_CRT_ORDER_INDEXED));
  H5::H5File file(path, H5F_ACC_TRUNC, in_order, access);
  const H5::DSetCreatPropList contiguous;
  contiguous.setAllocTime(H5D_ALLOC_TIME_EARLY);
  contiguous.setFillTime(H5D_FILL_TIME_NEVER);
  const auto shape = labels.shape();
  const std::vector<hsize_t> sizes(shape.begin(), shape.end());
  const H5::DataSpace space(static_cast<int>(sizes.size()), sizes.data());
  name = free_name(file, std::move(name));
  const auto values =
      file.createDataSet(name, type_in(file, labels.array, name), space, contiguous);
  write_labels(file, values, labels);
  if (with_views && sizes.size() == 4) write_views(file, values, sizes);
  file.flush(H5F_SCOPE_LOCAL);
  return values.getStorageSize() > 0 ? static_cast<std::int64_t>(values.getOffset()) : 0;
} catch (const H5::Exception&) {
  return std::nullopt;
}

}  // namespace sbx::cli
