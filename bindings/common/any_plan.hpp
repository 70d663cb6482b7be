#pragma once

#include <variant>

#include "base/error_listener.hpp"
#include "common/array.hpp"
#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx::bindings {

/// A `Plan` of any of the four types, which checks the arrays that it is given.
class SBX_EXPORT AnyPlan {
 public:
  /// `layout` counts elements of `type`.
  AnyPlan(Run& run, Type type, Layout layout, double sensitivity);

  [[nodiscard]] Type type() const { return type_; }
  [[nodiscard]] const Layout& layout() const { return layout_; }
  [[nodiscard]] double sensitivity() const { return sensitivity_; }
  /// Hold it in each call, from before the arrays are looked at. An exception then ends the run.
  [[nodiscard]] auto listen() const { return errors_.listen(); }

  void exchange(const Array& from, const Array& to);
  void start(const Array& from, const Array& to);
  void finish();

  void pair_with(Run& run, AnyPlan& back, const LineOperator& between);

 private:
  void check(const Array& from, const Array& to) const;

  base::ErrorListener errors_;
  Type type_;
  Layout layout_;
  double sensitivity_;
  std::int64_t from_size_;
  std::int64_t to_size_;
  std::variant<Plan<float>, Plan<double>> plan_;
};

}  // namespace sbx::bindings
