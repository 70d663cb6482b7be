// Reads the descriptor that Fortran gives with an array.
#pragma once

#include <ISO_Fortran_binding.h>

#include <algorithm>

#include "common/array.hpp"

namespace sbx::bindings {

inline Type type_of(const CFI_cdesc_t& array) {
  switch (array.type) {
    case CFI_type_float:
      return Type::float32;
    case CFI_type_double:
      return Type::float64;
    case CFI_type_float_Complex:
      return Type::complex64;
    case CFI_type_double_Complex:
      return Type::complex128;
    default:
      return Type::other;
  }
}

inline Array described(const CFI_cdesc_t* array) {
  if (array == nullptr) return {};
  Array result{.data = array->base_addr, .type = type_of(*array), .size = 1};
  for (int axis = 0; axis < array->rank; ++axis) {
    const auto& dimension = array->dim[axis];
    const auto dense_stride = result.size * static_cast<std::int64_t>(array->elem_len);
    if (dimension.extent > 1 && dimension.sm != dense_stride) result.contiguous = false;
    // An assumed size is -1 in the last axis. gfortran gives an empty `7:5` that extent too.
    const bool assumed_size = dimension.extent == -1 && axis == array->rank - 1 && result.size > 0;
    result.size = assumed_size ? Array::kUnknownSize
                               : result.size * std::max<std::int64_t>(dimension.extent, 0);
  }
  for (auto axis = array->rank; axis-- > 0;) result.shape.add_axis(array->dim[axis].extent);
  return result;
}

}  // namespace sbx::bindings
