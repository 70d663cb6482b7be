#include "common/any_series.hpp"
#include "python/run.hpp"

namespace sbx::python {
namespace {

using namespace pybind11::literals;  // NOLINT(google-build-using-namespace)

struct PySeries {
  std::shared_ptr<PyRun> run;
  py::dtype dtype;
  bindings::AnySeries series;
};

PySeries make_series(const std::shared_ptr<PyRun>& run, const std::string& name,
                     const py::object& dtype, const Index3& grid, const PyBox& box,
                     const std::string& norm, double bound, double floor, std::optional<int> copies,
                     std::optional<std::int64_t> memory_bytes) {
  const auto type = py::dtype::from_args(dtype);
  const SeriesOptions options{
      name,  grid,  box_of(box), named<Norm>(norm, {"lossless", "absolute", "relative", "l2"}),
      bound, floor, copies,      memory_bytes};
  const auto make = [&, element = type_of(type)] {
    return bindings::AnySeries(run->session().run, element, options);
  };
  return {run, type, without_gil(make)};
}

void append(PySeries& self, std::int64_t step, py::handle values) {
  const auto array = described(values, Access::read);
  const py::gil_scoped_release unlocked;
  self.series.append(step, array);
}

py::object read(PySeries& self, std::int64_t step, py::object out,
                const std::optional<PyBox>& box) {
  const Box wanted = box ? box_of(*box) : self.series.box();
  if (out.is_none()) out = py::array(self.dtype, wanted.extent);
  const auto array = described(out, Access::write);
  {
    const py::gil_scoped_release unlocked;
    self.series.read(step, wanted, array);
  }
  return out;
}

}  // namespace

void define_series(py::module_& module) {
  py::class_<PySeries>(module, "Series", "A field at many steps, stored under a stated bound.")
      .def(py::init(&make_series), "run"_a.none(false), "name"_a, "dtype"_a, "grid"_a, "box"_a,
           "norm"_a = "l2", "bound"_a = 0.0, "floor"_a = 0.0, "copies"_a = py::none(),
           "memory_bytes"_a = py::none())
      .def("append", &append, "step"_a, "values"_a,
           "Codes this rank's part, and stores it in the background.")
      .def("read", &read, "step"_a, "out"_a = py::none(), "box"_a = py::none(),
           "Returns a frame over any box, by default this rank's own.")
      .def(
          "erase",
          [](PySeries& self, std::int64_t first, std::int64_t last) {
            self.series.erase(first, last);
          },
          "first"_a = 0, "last"_a = std::numeric_limits<std::int64_t>::max(), NoGil(),
          "Deletes the frames from first to last.")
      .def_property_readonly(
          "steps", [](const PySeries& self) { return self.series.steps(); },
          "Those that have a frame, rising. Not collective.");
}

}  // namespace sbx::python
