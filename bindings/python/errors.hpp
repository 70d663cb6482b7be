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

/// The exception that an `except` or a `finally` is handling, only to compare. Null if there is
/// none, or if it is an orderly end: that of an iterator or a generator, or `sys.exit(0)`.
inline const PyObject* handled_error() {
  py::object type;
  py::object error;
  py::object traceback;
  PyErr_GetExcInfo(&type.ptr(), &error.ptr(), &traceback.ptr());
  if (!error || error.is_none() || py::isinstance(error, PyExc_StopIteration)) return nullptr;
  if (py::isinstance(error, PyExc_GeneratorExit)) return nullptr;
  if (py::isinstance(error, PyExc_SystemExit) && !py::bool_(error.attr("code"))) return nullptr;
  return error.ptr();
}

inline void translate(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    raise(error);
  }
}

}  // namespace sbx::python
