// What a Python solver reads and nobody changes: arrays, and functions that return values.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "python/held.hpp"
#include "sbx/state.hpp"

namespace sbx::python {

/// Those of one run. Every call needs Python's lock, but the arrays that it gives do not.
class Inputs {
 public:
  /// The result lasts until `clear`.
  Array<const std::byte> add(const std::string& name, py::handle given);
  /// Those of the input that was added last.
  InputParts last_parts();
  /// A refusal if an array was a temporary, or nothing.
  [[nodiscard]] std::string why_unused() const;
  /// From now on, an array also counts as changed if these functions reach another in its place.
  void watch_names(const py::tuple& functions);
  void clear() { inputs_.clear(); }

 private:
  struct Input {
    std::string name;
    std::optional<Held> array;  ///< Or else it has a function.
    py::object function;
    py::object is_reached;  ///< A test of its names, once there is a solver.
    py::object latest;      ///< Keeps the bytes alive that were last read, unless `array` does.

    [[nodiscard]] bool is_dropped() const;
    std::span<const std::byte> read();
    /// They last until the next call of either.
    std::vector<InputPart> read_parts();
  };

  std::list<Input> inputs_;
};

}  // namespace sbx::python
