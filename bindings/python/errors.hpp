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

/// The frame that has resumed or is closing the generator which makes this call, if one does.
inline py::object frame_of_loop() {
  auto frame = py::reinterpret_borrow<py::object>(reinterpret_cast<PyObject*>(PyEval_GetFrame()));
  if (!frame) return py::none();
  for (bool is_past_one = false; !frame.is_none(); frame = frame.attr("f_back")) {
    const bool is_generator =
        (frame.attr("f_code").attr("co_flags").cast<int>() & CO_GENERATOR) != 0;
    if (is_past_one && !is_generator) break;
    is_past_one = is_generator;
  }
  return frame;
}

inline void translate(std::exception_ptr thrown) {
  try {
    if (thrown) std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    raise(error);
  }
}

}  // namespace sbx::python
