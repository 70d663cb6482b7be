// NumPy makes copies that look like views, as `ravel` does of an array with ghost cells. The only
// sign of one is that nothing else refers to it.
#pragma once

#include "python/errors.hpp"

namespace sbx::python {

/// Whether one reference is all that keeps this array's memory alive.
bool held_once(py::handle array);

/// For the output of a call that is about to return: an array, or a list or tuple of them. If the
/// program then has no way to read one of them, the call's line raises `sbx.Error`, unless it
/// has made a new array itself, or is compiled code's.
/// Keep the result, and not the outputs, if they must stay alive.
py::object refuse_if_dropped(py::handle outputs);

}  // namespace sbx::python
