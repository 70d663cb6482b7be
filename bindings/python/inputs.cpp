#include "python/inputs.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::python {
namespace {

std::span<const std::byte> bytes_of(const py::array& dense) {
  return {static_cast<const std::byte*>(dense.data()), static_cast<std::size_t>(dense.nbytes())};
}

}  // namespace

bool Inputs::Input::is_dropped() const {
  return array && array->array().size() > 0 && !array->is_in_use();
}

std::span<const std::byte> Inputs::Input::read() {
  const py::gil_scoped_acquire locked;
  latest = py::object();
  // The step reads another array by now. All ranks then hear of a change.
  if (is_dropped() || (is_reached && !is_reached().cast<bool>())) return {};
  const py::object given = array ? py::object(array->array()) : function();
  const py::array dense = py::module_::import("sbx._inputs").attr("dense")(name, given);
  if (!array || !dense.is(given)) latest = dense;
  return bytes_of(dense);
}

std::vector<InputPart> Inputs::Input::read_parts() {
  const py::gil_scoped_acquire locked;
  latest = py::module_::import("sbx._inputs")
               .attr("parts")(array ? py::object(array->array()) : function());
  std::vector<InputPart> parts;
  for (const py::handle each : latest) {
    const auto part = each.cast<py::array>();
    Numbers numbers = Numbers::whole;
    if (part.dtype().kind() == 'V') numbers = Numbers::unknown;
    if (part.dtype().kind() == 'f')
      numbers = part.itemsize() == sizeof(float) ? Numbers::float32 : Numbers::float64;
    parts.push_back({bytes_of(part), numbers});
  }
  return parts;
}

InputParts Inputs::last_parts() {
  return [&input = inputs_.back()](auto /*bytes*/) { return input.read_parts(); };
}

Array<const std::byte> Inputs::add(const std::string& name, py::handle given) {
  const bool is_array = py::isinstance<py::array>(given);
  if (!is_array && PyCallable_Check(given.ptr()) == 0) {
    throw Error(Exit::bad_input,
                fmt::format("the input '{0}' is a {1}, whose name sbx cannot follow. Give a NumPy "
                            "array, or a function, as in run.input(\"{0}\", lambda: value)",
                            name, Py_TYPE(given.ptr())->tp_name));
  }
  Input& input = inputs_.emplace_back();
  input.name = name;
  if (is_array) {
    input.array.emplace(given);
  } else {
    input.function = py::reinterpret_borrow<py::object>(given);
  }
  return Array<const std::byte>(std::function([&input] { return input.read(); }));
}

void Inputs::watch_names(const py::tuple& functions) {
  py::list arrays;
  for (const Input& input : inputs_) {
    if (input.array) arrays.append(input.array->array());
  }
  if (arrays.empty()) return;
  const py::list tests = py::module_::import("sbx._names").attr("watch")(functions, arrays);
  std::size_t place = 0;
  for (Input& input : inputs_) {
    if (input.array) input.is_reached = tests[place++];
  }
}

std::string Inputs::why_unused() const {
  const auto dropped = std::ranges::find_if(inputs_, &Input::is_dropped);
  if (dropped == inputs_.end()) return {};
  return fmt::format(
      "the program no longer uses the array that was given as the input '{0}', or it was a copy. "
      "Give the one that the step reads, or a function, as in run.input(\"{0}\", lambda: solver.c)",
      dropped->name);
}

}  // namespace sbx::python
