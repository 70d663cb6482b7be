#include "python/copies.hpp"

#include <pybind11/numpy.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace sbx::python {
namespace {

bool is_dropped(py::handle outputs) {
  if (py::isinstance<py::array>(outputs))
    return held_once(outputs) && py::reinterpret_borrow<py::array>(outputs).size() > 0;
  const std::span items(PySequence_Fast_ITEMS(outputs.ptr()),
                        PySequence_Fast_GET_SIZE(outputs.ptr()));
  return outputs.ref_count() == 1 && std::ranges::any_of(items, is_dropped);
}

/// The frame, with the line and the offset of its present call.
py::tuple call_of(py::handle frame) {
  return py::make_tuple(frame, frame.attr("f_lineno"), frame.attr("f_lasti"));
}

bool has_overlooked_it(const py::tuple& call) {
  return py::module_::import("sbx._outputs").attr("has_overlooked_it")(*call).cast<bool>();
}

Error lost_result() {
  return {Exit::bad_input,
          "sbx has written to an array that nothing refers to, so the result is lost. An "
          "expression such as out.ravel() makes a copy if out is not contiguous. Give the "
          "array itself, or give the copy a name"};
}

py::handle calling_frame() { return reinterpret_cast<PyObject*>(PyEval_GetFrame()); }

int check_outputs(void* owned) try {
  const auto holder = py::reinterpret_steal<py::object>(static_cast<PyObject*>(owned));
  const py::handle frame = calling_frame();
  if (!frame || !is_dropped(PyTuple_GET_ITEM(holder.ptr(), 0)) ||
      !has_overlooked_it(call_of(frame)))
    return 0;
  raise(lost_result());
  return -1;
} catch (py::error_already_set& error) {
  error.restore();
  return -1;
}

/// Only the main thread takes pending calls. Tracing is dearer, but any thread has it.
void check_by_tracing(const py::object& holder) {
  const py::handle frame = calling_frame();
  if (!frame) return;
  const py::cpp_function check([holder, call = call_of(frame)] {
    if (is_dropped(PyTuple_GET_ITEM(holder.ptr(), 0)) && has_overlooked_it(call))
      throw lost_result();
  });
  py::module_::import("sbx._outputs").attr("before_next_instruction")(frame, check);
}

bool is_main_thread() {
  thread_local const bool is_main =
      py::module_::import("threading").attr("main_thread")().attr("ident").cast<std::uint64_t>() ==
      PyThread_get_thread_ident();
  return is_main;
}

}  // namespace

bool held_once(py::handle array) {
  if (!py::isinstance<py::array>(array) || array.ref_count() > 1) return false;
  const auto* view = py::detail::array_proxy(array.ptr());
  return view->base == nullptr ? (view->flags & py::detail::npy_api::NPY_ARRAY_OWNDATA_) != 0
                               : held_once(view->base);
}

// How many references a call holds to its arguments depends on its form and on Python's version.
// The main thread takes a pending call as soon as the call has returned, and has dropped them all.
py::object refuse_if_dropped(py::handle outputs) {
  py::object holder = py::make_tuple(outputs);
  if (!is_main_thread()) {
    check_by_tracing(holder);
  } else if (Py_AddPendingCall(check_outputs, holder.ptr()) == 0) {
    holder.inc_ref();
  }
  return holder;
}

}  // namespace sbx::python
