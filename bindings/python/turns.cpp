#include "sbx/turns.hpp"

#include "python/run.hpp"

namespace sbx::python {
namespace {

/// It keeps no run alive, since a run that is closed leaves its group by itself.
class PyTurns {
 public:
  [[nodiscard]] Turns& get() const {
    if (!turns_) throw Error(Exit::bad_input, "the Turns is closed");
    return *turns_;
  }
  void add(py::handle run) const {
    if (!py::isinstance<PyRun>(run)) throw Error(Exit::bad_input, "only an sbx.Run can take turns");
    get().add(run.cast<PyRun&>().session().run);
  }
  void close() { turns_.reset(); }

 private:
  std::unique_ptr<Turns> turns_ = std::make_unique<Turns>();
};

}  // namespace

void define_turns(py::module_& module) {
  py::class_<PyTurns>(module, "Turns", "Runs that are stepped in one loop, and saved as one.")
      .def(py::init([](const py::args& runs) {
        PyTurns turns;
        for (const py::handle run : runs) turns.add(run);
        return turns;
      }))
      .def("add", &PyTurns::add, py::arg("run"),
           "Before or after the run has begun, and also in a turn. Not collective.")
      .def(
          "next", [](PyTurns& self) { return self.get().next(); }, NoGil(),
          "The top of the loop, where the group is saved. False if no member has a step left.")
      .def("close", &PyTurns::close, "The last member that is not finished may then step alone.")
      .def("__enter__", [](py::object self) { return self; })
      .def("__exit__", [](PyTurns& self, const py::args&) { self.close(); });
}

}  // namespace sbx::python
