#include "python/held.hpp"

#include <map>

namespace sbx::python {
namespace {

PyObject* base_of(PyObject* link) {
  return py::isinstance<py::array>(link) ? py::detail::array_proxy(link)->base : nullptr;
}

/// For each object, the references from a `Held` and from the views that lead to one.
std::map<PyObject*, Py_ssize_t>& ours() {
  static auto* all = new std::map<PyObject*, Py_ssize_t>;  // A run may outlive the statics.
  return *all;
}

}  // namespace

Held::Held(py::handle array) : array_(py::reinterpret_borrow<py::array>(array)) {
  PyObject* link = array_.ptr();
  while (link != nullptr && ours()[link]++ == 0) link = base_of(link);
}

Held::~Held() {
  for (PyObject* link = array_.ptr(); link != nullptr && --ours()[link] == 0; link = base_of(link))
    ours().erase(link);
}

// A view is also in use while any array is that it is a view of. NumPy does not shorten that chain
// across subclasses.
bool Held::is_in_use() const {
  for (PyObject* link = array_.ptr(); link != nullptr; link = base_of(link)) {
    if (!py::isinstance<py::array>(link) || Py_REFCNT(link) > ours()[link]) return true;
    // The memory is then another's, as that of a Fortran module which f2py wraps.
    if (base_of(link) == nullptr && !py::reinterpret_borrow<py::array>(link).owndata()) return true;
  }
  return false;
}

}  // namespace sbx::python
