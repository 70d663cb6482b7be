// A result with NaN is no success, unless the program has declared that as its marker.
#pragma once

#include <filesystem>
#include <set>
#include <span>
#include <string>

#include "record/state.hpp"

namespace sbx::run {

class FiniteResults {
 public:
  FiniteResults(const comm::Communicator& comm, const std::filesystem::path& folder);

  /// Its name in complaints.
  [[nodiscard]] const std::string& run_name() const { return run_; }
  /// See `Run::allow_nan`.
  void allow_nan(std::string name) { marked_.insert(std::move(name)); }
  [[nodiscard]] bool allows_nan(const std::string& name) const { return marked_.contains(name); }

  /// The name of the first of these arrays that holds Inf or an undeclared NaN on this rank, or
  /// nothing.
  [[nodiscard]] std::string find_spoilt(State& arrays, bool heeds_markers = true) const;
  /// Throws `Exit::halted` if this kept array or frame holds NaN or Inf, and has no marker.
  /// Collective.
  template <class T>
  void require_no_nan(const std::string& name, std::span<const T> values) const;
  /// A stream's reals `may_be_swapped` into another byte order.
  template <class T>
  void require_no_nan(const Field<T>& field, bool may_be_swapped = false) const;

  /// A loop may end after any step, and never call `finish`. If the process is about to exit with 0
  /// while a run has a `complaint`, it prints that and exits with 70. An empty one withdraws it.
  void complain_at_exit(const std::string& complaint) const;

 private:
  void refuse_if(bool has_nan, const std::string& name) const;

  const comm::Communicator* comm_;
  std::string run_;
  std::set<std::string> marked_;
};

}  // namespace sbx::run
