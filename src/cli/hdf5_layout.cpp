#include "cli/hdf5_layout.hpp"

#include <H5Cpp.h>

#include <algorithm>
#include <string>
#include <vector>

namespace sbx::cli {
namespace {

/// Complex values are as h5py has them.
H5::DataType type_of(const StoredArray& array) {
  const std::size_t real_bytes = array.value_bytes / (array.is_complex ? 2 : 1);
  const auto& real = real_bytes == 4 ? H5::PredType::NATIVE_FLOAT : H5::PredType::NATIVE_DOUBLE;
  if (!array.is_complex) return real;
  const H5::CompType pair(2 * real_bytes);
  pair.insertMember("r", 0, real);
  pair.insertMember("i", real_bytes, real);
  return {pair.getId()};
}

}  // namespace

std::optional<std::int64_t> lay_out_hdf5(const std::filesystem::path& path,
                                         const StoredArray& array,
                                         std::span<const std::int64_t> shape,
                                         std::int64_t step) try {
  // At exit, HDF5 would try again to close a file whose disk is full, and crash.
  H5dont_atexit();
  H5::Exception::dontPrint();
  // Nobody else knows the draft, and many shared disks have no locks.
  const H5::FileAccPropList access;
  H5Pset_file_locking(access.getId(), false, true);
  H5::H5File file(path, H5F_ACC_TRUNC, H5::FileCreatPropList::DEFAULT, access);
  auto name = array.name;
  std::ranges::replace(name, '/', '_');
  const H5::DSetCreatPropList contiguous;
  contiguous.setAllocTime(H5D_ALLOC_TIME_EARLY);
  contiguous.setFillTime(H5D_FILL_TIME_NEVER);
  const std::vector<hsize_t> sizes(shape.begin(), shape.end());
  const H5::DataSpace space(static_cast<int>(sizes.size()), sizes.data());
  const auto values = file.createDataSet(name, type_of(array), space, contiguous);
  const auto& integer = H5::PredType::NATIVE_INT64;
  values.createAttribute("step", integer, H5::DataSpace()).write(integer, &step);
  if (array.kind == StoredArray::Kind::series) {
    const hsize_t frames = array.frames.size();
    file.createDataSet(name + "_steps", integer, H5::DataSpace(1, &frames))
        .write(array.frames.data(), integer);
  }
  file.flush(H5F_SCOPE_LOCAL);
  return values.getStorageSize() > 0 ? static_cast<std::int64_t>(values.getOffset()) : 0;
} catch (const H5::Exception&) {
  return std::nullopt;
}

}  // namespace sbx::cli
