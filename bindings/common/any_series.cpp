#include "common/any_series.hpp"

namespace sbx::bindings {
namespace {

std::variant<Series<float>, Series<double>> typed(Run& run, Type type, SeriesOptions options) {
  require_floating_point(type);
  options.grid = in_reals(options.grid, type);
  options.box = in_reals(options.box, type);
  options.is_complex = is_complex(type);
  if (is_single(type)) return Series<float>(run, options);
  return Series<double>(run, options);
}

}  // namespace

AnySeries::AnySeries(Run& run, Type type, const SeriesOptions& options)
    : type_(type),
      box_(options.box),
      role_("a frame of '" + options.name + "'"),
      series_(typed(run, type, options)) {}

void AnySeries::append(std::int64_t step, const Array& values) {
  values.require_box(role_, type_, box_);
  std::visit([&]<class T>(
                 Series<T>& series) { series.append(step, values.reals<T>(volume(box_.extent))); },
             series_);
}

void AnySeries::read(std::int64_t step, const Box& box, const Array& values) {
  values.require_box(role_, type_, box);
  std::visit(
      [&]<class T>(Series<T>& series) {
        series.read(step, in_reals(box, type_), values.reals<T>(volume(box.extent)));
      },
      series_);
}

void AnySeries::erase(std::int64_t first, std::int64_t last) {
  std::visit([&](auto& series) { series.erase(first, last); }, series_);
}

std::vector<std::int64_t> AnySeries::steps() const {
  return std::visit([](const auto& series) { return series.steps(); }, series_);
}

}  // namespace sbx::bindings
