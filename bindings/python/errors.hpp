// What the two extension modules share. It needs no MPI.
#pragma once

#include <pybind11/pybind11.h>

#include "sbx/error.hpp"

namespace sbx::python {

namespace py = pybind11;

/// Sets Python's pending exception to an `sbx.Error`.
inline void raise(const Error& error) {
  const auto type = py::module_::import("sbx").attr("Error");
  PyErr_SetObject(type.ptr(), type(error.what(), static_cast<int>(error.exit())).ptr());
}

inline void translate(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    raise(error);
  }
}

}  // namespace sbx::python
