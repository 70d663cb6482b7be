#include "common/layouts.hpp"
#include "python/run.hpp"

namespace sbx::python {
namespace {

using namespace pybind11::literals;  // NOLINT(google-build-using-namespace)
using Numbers = std::vector<std::int64_t>;
using PyPlan = Owned<bindings::AnyPlan>;

PyPlan add_plan(const SharedRun& run, bindings::Type type, const Layout& layout,
                double sensitivity) {
  return own(run, [&] { return bindings::AnyPlan(run->session().run, type, layout, sensitivity); });
}

bindings::Subarrays subarrays_of(const Index3& shape, const std::vector<PyBox>& parts) {
  bindings::Subarrays array{shape, std::vector<Box>(parts.size())};
  std::ranges::transform(parts, array.parts.begin(), box_of);
  return array;
}

PyPlan plan_transpose(const SharedRun& run, const py::object& dtype, const PyBox& from,
                      const PyBox& to, double sensitivity) {
  const auto layout =
      without_gil([&] { return transpose(run->session().comm.get(), box_of(from), box_of(to)); });
  return add_plan(run, type_named(dtype), layout, sensitivity);
}

PyPlan plan_alltoallv(const SharedRun& run, const py::object& dtype, py::handle comm,
                      const Numbers& send_counts, const Numbers& send_offsets,
                      const Numbers& receive_counts, const Numbers& receive_offsets,
                      double sensitivity) {
  MPI_Comm part = comm_of(comm);
  const auto layout = without_gil([&] {
    return layout_of(part, bindings::Segments{send_counts, send_offsets},
                     bindings::Segments{receive_counts, receive_offsets});
  });
  return add_plan(run, type_named(dtype), layout, sensitivity);
}

PyPlan plan_subarrays(const SharedRun& run, const py::object& dtype, py::handle comm,
                      const Index3& from_shape, const std::vector<PyBox>& send,
                      const Index3& to_shape, const std::vector<PyBox>& receive,
                      double sensitivity) {
  MPI_Comm part = comm_of(comm);
  const auto layout = without_gil([&] {
    return layout_of(part, subarrays_of(from_shape, send), subarrays_of(to_shape, receive));
  });
  return add_plan(run, type_named(dtype), layout, sensitivity);
}

PyPlan plan_reverse(const SharedRun& run, const PyPlan& out, double sensitivity) {
  return add_plan(run, out.get().type(), reverse(out.get().layout()), sensitivity);
}

void pair(PyRun& run, const PyPlan& out, const PyPlan& back, int axis, std::vector<double> taps) {
  out.get().pair_with(run.session().run, back.get(), {axis, std::move(taps)});
}

/// Written against Python's own interface, since pybind11's dispatch adds 5% to a small exchange.
PyObject* exchange(PyObject* self, PyObject* const* arrays, Py_ssize_t count) try {
  if (count != 2) throw Error(Exit::bad_input, "exchange takes a source and a target array");
  auto& plan = py::handle(self).cast<const PyPlan&>().get();
  const auto listening = plan.listen();
  const auto source = described(arrays[0], Access::read);
  const auto target = described(arrays[1], Access::write);
  {
    const py::gil_scoped_release unlocked;
    plan.exchange(source, target);
  }
  refuse_if_dropped(arrays[1]);
  Py_RETURN_NONE;
} catch (const Error& error) {
  raise(error);
  return nullptr;
} catch (const std::exception& error) {
  PyErr_SetString(PyExc_RuntimeError, error.what());
  return nullptr;
}

PyMethodDef exchange_method{
    "exchange", reinterpret_cast<PyCFunction>(reinterpret_cast<void (*)()>(exchange)),
    METH_FASTCALL,
    "exchange(source, target)\n\nReturns once target is complete. The two must not overlap."};

void start(const PyPlan& plan, py::handle from, py::handle to) {
  const auto listening = plan.get().listen();
  const auto source = described(from, Access::read);
  const auto target = described(to, Access::write);
  without_gil([&] { plan.get().start(source, target); });
  plan.run->in_flight[plan.handle] = py::make_tuple(from, refuse_if_dropped(to));
}

void finish(const PyPlan& plan) {
  {
    const py::gil_scoped_release unlocked;
    plan.get().finish();
  }
  plan.run->in_flight.erase(plan.handle);
}

}  // namespace

void define_plans(py::module_& module, RunClass& run) {
  py::class_<PyPlan> plans(module, "Plan",
                           "A repeated exchange, with the history that predicts it.");
  plans.attr("exchange") = py::reinterpret_steal<py::object>(
      PyDescr_NewMethod(reinterpret_cast<PyTypeObject*>(plans.ptr()), &exchange_method));
  plans
      .def("start", &start, "source"_a, "target"_a,
           "The first half of exchange. Compute, and call Run.progress now and then.")
      .def("finish", &finish, "The second half of exchange.")
      .def_property_readonly("sensitivity",
                             [](const PyPlan& plan) { return plan.get().sensitivity(); });

  const auto sensitivity = "sensitivity"_a = 0.0;
  run.def("plan_transpose", &plan_transpose, "dtype"_a, "source"_a, "target"_a, sensitivity,
          "Turns each rank's dense box source of the global grid into its dense box target.");
  run.def("plan_alltoallv", &plan_alltoallv, "dtype"_a, "comm"_a, "send_counts"_a, "send_offsets"_a,
          "receive_counts"_a, "receive_offsets"_a, sensitivity,
          "The exchange of Alltoallv on comm, which is the run's communicator or a part of it.");
  run.def("plan_subarrays", &plan_subarrays, "dtype"_a, "comm"_a, "source_shape"_a, "send"_a,
          "target_shape"_a, "receive"_a, sensitivity,
          "The exchange of Alltoallw, with a box of each local array for each rank of comm.");
  run.def("plan_reverse", &plan_reverse, "out"_a, sensitivity,
          "The exchange that takes the data of out back.");
  run.def("pair", &pair, "out"_a, "back"_a, "axis"_a, "taps"_a, NoGil(),
          "Says that back returns the blocks of out, after a periodic convolution along axis.");
}

}  // namespace sbx::python
