// A name that is bound to a new array leaves the old one to sbx alone.
#pragma once

#include <pybind11/numpy.h>

#include "python/errors.hpp"

namespace sbx::python {

/// A reference of sbx's own to an array. Every call needs Python's lock.
class Held {
 public:
  explicit Held(py::handle array);
  Held(Held&&) noexcept = default;
  Held& operator=(Held&&) = delete;
  ~Held();

  [[nodiscard]] const py::array& array() const { return array_; }
  /// Whether anything but the process's runs refers to its memory.
  [[nodiscard]] bool is_in_use() const;

 private:
  py::array array_;
};

}  // namespace sbx::python
