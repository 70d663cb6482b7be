#pragma once

#include <variant>

#include "common/array.hpp"
#include "sbx/export.h"
#include "sbx/series.hpp"

namespace sbx::bindings {

/// A series whose type is known only at run time. Its grid and boxes count elements.
class SBX_EXPORT AnySeries {
 public:
  AnySeries(Run& run, Type type, const SeriesOptions& options);

  [[nodiscard]] Type type() const { return type_; }
  [[nodiscard]] const Box& box() const { return box_; }
  void append(std::int64_t step, const Array& values);
  void read(std::int64_t step, const Box& box, const Array& values);
  void erase(std::int64_t first, std::int64_t last);
  [[nodiscard]] std::vector<std::int64_t> steps() const;

 private:
  Type type_;
  Box box_;
  std::string role_;
  std::variant<Series<float>, Series<double>> series_;
};

}  // namespace sbx::bindings
