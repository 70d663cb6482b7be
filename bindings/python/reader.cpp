// The module behind sbx.open. It links neither MPI nor libsbx.
#include "sbx/reader.hpp"

#include <pybind11/complex.h>
#include <pybind11/numpy.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "python/errors.hpp"

namespace sbx::python {
namespace {

using Path = std::filesystem::path;

/// It keeps the interpreter's lock, since a `Reader` is for one thread at a time.
template <class T>
void read(Reader& reader, const std::string& name, std::int64_t frame, const Index3& origin,
          py::array_t<T, py::array::c_style> out) {
  const Box box{origin, {out.shape(0), out.shape(1), out.shape(2)}};
  reader.read(name, frame, box, std::span(out.mutable_data(), out.size()));
}

py::list arrays(const Reader& reader) {
  py::list all;
  for (const StoredArray& array : reader.arrays()) {
    const auto dtype =
        std::string(array.is_complex ? "c" : "f") + std::to_string(array.value_bytes);
    all.append(py::make_tuple(array.name, array.kind != StoredArray::Kind::field, array.grid, dtype,
                              array.frames, array.stored_bytes,
                              array.kind == StoredArray::Kind::series));
  }
  return all;
}

py::array_t<double> traces(const Reader& reader) {
  const TraceTable table = reader.traces();
  return py::array_t<double>({table.steps, table.receivers}, table.samples.data());
}

}  // namespace

PYBIND11_MODULE(_reader, module) {
  py::register_local_exception_translator(translate);
  const auto out = py::arg().noconvert();
  py::class_<Reader>(module, "Reader")
      .def(py::init([](const std::vector<Path>& stores, const std::optional<Path>& folder,
                       std::optional<std::int64_t> step) {
        return Reader(stores, {folder.value_or(Path()), step});
      }))
      .def_property_readonly("step", &Reader::step)
      .def("arrays", &arrays)
      .def("traces", &traces)
      .def("read", &read<std::complex<float>>, py::arg(), py::arg(), py::arg(), out)
      .def("read", &read<std::complex<double>>, py::arg(), py::arg(), py::arg(), out)
      .def("read", &read<float>, py::arg(), py::arg(), py::arg(), out)
      .def("read", &read<double>, py::arg(), py::arg(), py::arg(), out);
}

}  // namespace sbx::python
