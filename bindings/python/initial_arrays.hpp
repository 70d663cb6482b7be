// A solver that makes new arrays in each step leaves its initial ones to the program, which may
// start the next shot from them. But the restore has to write into them, and with no test steps it
// cannot move the solver on. See journal/bugs/restore-overwrote-an-initial-array.md.
#pragma once

#include <pybind11/numpy.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "common/session.hpp"
#include "python/errors.hpp"

namespace sbx::python {

/// Those of one run. Every call needs Python's lock.
class InitialArrays {
 public:
  /// The only item of `latest` is the array that this name's function has last returned.
  void add(std::string name, py::list latest);
  /// An array that stays in its place, and that the run holds.
  void add_fixed(std::string name, py::handle array);

  void after_restore(bindings::Session& session, std::int64_t steps_done);
  /// The refusal of a run that is to start from an array that another's restore has overwritten,
  /// for this rank, or nothing. An array that is still the other run's result passes
  /// if this one `may_go_on` from that.
  [[nodiscard]] std::string why_overwritten(bool may_go_on = false) const;
  void after_step(bindings::Session& session);
  void clear() { items_.clear(); }

 private:
  struct Item {
    std::string name;
    py::list latest;
  };
  struct Place {
    std::string name;
    std::span<const std::byte> memory;
  };
  /// An array as a restore left it.
  struct Begun {
    py::weakref owner;
    std::span<const std::byte> memory;
    std::uint64_t digest = 0;
    std::uint64_t bit = 0;
    /// Of its run: the bits of those that a run with no restart would have left to the program.
    std::shared_ptr<std::uint64_t> spared;
    std::shared_ptr<bool> is_left = std::make_shared<bool>();  ///< By the steps of this start.

    [[nodiscard]] bool is_unchanged() const;
  };

  /// Of the process's resumed runs.
  static std::vector<Begun>& overwritten();

  std::vector<Item> items_;
  std::vector<Place> fixed_;
  std::vector<Begun> begun_;
  std::int64_t steps_ = 0;
};

}  // namespace sbx::python
