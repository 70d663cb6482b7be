#include "sbx/stream.hpp"

#include "python/run.hpp"

namespace sbx::python {
namespace {

using namespace pybind11::literals;  // NOLINT(google-build-using-namespace)

struct PyStream {
  std::shared_ptr<PyRun> run;
  Stream stream;
};

PyStream make_stream(const std::shared_ptr<PyRun>& run, const py::object& file) {
  const auto path = py::module_::import("os").attr("fsencode")(file).cast<std::string>();
  return {run, without_gil([&] { return Stream(run->session().run, path); })};
}

/// In C order, as `tofile` writes it. A text is in UTF-8.
py::array dense(py::object data) {
  if (data.is_none()) data = py::bytes();
  if (py::isinstance<py::str>(data)) data = data.attr("encode")();
  const auto numpy = py::module_::import("numpy");
  if (!py::hasattr(data, "__array__")) data = py::memoryview(data);
  py::array array = numpy.attr("ascontiguousarray")(data);
  if (array.dtype().attr("hasobject").cast<bool>())
    throw py::type_error("an array of Python objects has no bytes to append");
  return array;
}

Stream::Data data_of(const py::array& array) {
  Stream::Data data{
      {static_cast<const std::byte*>(array.data()), static_cast<std::size_t>(array.nbytes())},
      array.itemsize()};
  const char kind = array.dtype().kind();
  if (kind == 'f' || kind == 'c') data.real_bytes = array.itemsize() / (kind == 'c' ? 2 : 1);
  return data;
}

template <auto kAppend>
void append(PyStream& self, std::int64_t step, const py::object& given) {
  const py::array array = dense(given);
  const Stream::Data data = data_of(array);
  const py::gil_scoped_release unlocked;
  (self.stream.*kAppend)(step, data);
}

void append_field(PyStream& self, std::int64_t step, const py::object& values, const Index3& grid,
                  const PyBox& box) {
  const py::array array = dense(values);
  const py::array native =
      array.attr("astype")(array.dtype().attr("newbyteorder")("="), py::arg("copy") = false);
  Stream::Data data = data_of(array);
  data.native = data_of(native).bytes;
  const Box own = box_of(box);
  described(array, Access::read).require_shape("the stream's field", own);
  const py::gil_scoped_release unlocked;
  self.stream.append_field(step, data, grid, own);
}

}  // namespace

void define_stream(py::module_& module) {
  py::class_<PyStream> stream(module, "Stream", "A file that follows the run's checkpoints.");
  stream.attr("HEADER") = Stream::kHeader;
  stream.attr("TRAILER") = Stream::kTrailer;
  stream.def(py::init(&make_stream), "run"_a.none(false), "file"_a)
      .def("append", &append<&Stream::append>, "step"_a, "data"_a,
           "Writes a text, bytes or an array once. Each rank gives the same, or None.")
      .def("append_parts", &append<&Stream::append_parts>, "step"_a, "part"_a,
           "Writes what each rank gives, in the order of the ranks.")
      .def("append_field", &append_field, "step"_a, "values"_a, "grid"_a, "box"_a,
           "Writes an array over the grid in C order, however the ranks' boxes divide it.");
}

}  // namespace sbx::python
