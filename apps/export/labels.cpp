#include "labels.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "series/steps.hpp"
#include "series/stored_traces.hpp"

namespace sbx::cli {
namespace {

using checkpoint::Manifest;
using Kind = StoredArray::Kind;
using Counts = std::vector<std::int64_t>;

Counts counted(std::int64_t first, std::int64_t count) {
  Counts numbers(count);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

std::vector<double> scaled(const Counts& numbers, double factor, double offset = 0) {
  std::vector<double> values;
  for (const auto number : numbers) values.push_back(offset + factor * static_cast<double>(number));
  return values;
}

Axis time_axis(const Counts& steps, const Geometry& geometry) {
  if (geometry.dt_s == 0) return {{"step", "", steps}};
  return {{"time", "s", scaled(steps, geometry.dt_s)}, {"step", "", steps}};
}

/// That of a kept array is unknown: a body may keep one of any earlier step.
std::optional<std::size_t> place_in_state(const Manifest& manifest, const std::string& name) {
  const auto& items = manifest.state().items;
  const auto found = std::ranges::find_if(items, [&](const checkpoint::Item& item) {
    return item.kind != checkpoint::ItemKind::bytes &&
           (item.name == name || item.name + ".state" == name);
  });
  return found == items.end() ? std::nullopt : std::optional<std::size_t>(found - items.begin());
}

std::vector<Attribute> attributes_of_run(const Manifest& manifest, bool of_traces) {
  std::vector<Attribute> all{{"step", series::step_of(manifest)},
                             {"error_bound", words_of_bound(manifest, of_traces)}};
  if (const auto tolerance = series::accuracy_of(manifest).tolerance)
    all.push_back({"run_tolerance", *tolerance});
  return all;
}

void add_storage(std::vector<Attribute>& attributes, Norm norm, double bound) {
  constexpr std::array kNames{"lossless", "absolute", "relative", "l2"};
  attributes.push_back({"storage_norm", kNames.at(bound > 0 ? static_cast<int>(norm) : 0)});
  attributes.push_back({"storage_bound", bound});
}

}  // namespace

std::vector<std::int64_t> Labels::shape() const {
  Counts sizes;
  for (const Axis& axis : axes)
    sizes.push_back(std::visit([](const auto& all) { return std::ssize(all); }, axis[0].values));
  return sizes;
}

std::string words_of_bound(const Manifest& manifest, bool of_traces) {
  const auto [tolerance, why_unbounded, is_finished] = series::accuracy_of(manifest);
  if (!why_unbounded.empty()) return why_unbounded;
  if (!tolerance) return "The release that saved this run did not record its tolerance";
  const auto bound =
      of_traces ? fmt::format("All traces together are within {:g} (L2)", 2 * *tolerance)
                : fmt::format("The state is within {:g} (energy norm, of the peak)", *tolerance);
  return bound + " of the uncompressed run's" + (is_finished ? "" : ", pending the run's verdict");
}

Labels labels_of(const series::Arrays& arrays, const StoredArray& array, bool has_frame_axis,
                 const std::array<int, 3>& order, const Geometry& geometry,
                 const Manifest& manifest) {
  Labels labels{.array = array, .order = order, .attributes = attributes_of_run(manifest, false)};
  const std::int64_t step = series::step_of(manifest);
  Axis times;
  if (array.kind == Kind::series) {
    const checkpoint::SeriesIndex& index = *manifest.series_named(array.name);
    add_storage(labels.attributes, index.norm, arrays.bound_of(array));
    if (index.floor > 0) labels.attributes.push_back({"storage_floor", index.floor});
    times = time_axis(array.frames, geometry);
    times.push_back({array.name + "_steps", "", array.frames});
  } else if (const auto place = place_in_state(manifest, array.name)) {
    // The store bounds each of a complex value's two parts.
    add_storage(labels.attributes, Norm::absolute,
                manifest.summary.items.at(*place).max_error * std::sqrt(array.is_complex ? 2 : 1));
    times = time_axis(has_frame_axis ? Counts{step, step - 1} : Counts{step}, geometry);
  } else {
    add_storage(labels.attributes, Norm::lossless, 0);
  }
  if (has_frame_axis) labels.axes.push_back(times);
  if (!has_frame_axis) labels.instant = times;

  for (const int axis : order) {
    const Counts nodes = counted(0, array.grid[axis]);
    Coordinate along{std::string(1, geometry.axes[axis]), "", nodes};
    if (array.grid == geometry.grid)
      along = {along.name, "m", scaled(nodes, geometry.spacing_m[axis], geometry.origin_m[axis])};
    labels.axes.push_back({along});
  }
  return labels;
}

Labels labels_of(const TraceTable& traces, const Geometry& geometry, const Manifest& manifest) {
  Labels labels{.array = {.name = series::kTracesName, .value_bytes = sizeof(double)},
                .attributes = attributes_of_run(manifest, true)};
  add_storage(labels.attributes, Norm::lossless, 0);
  Axis receivers{{"receiver", "", counted(0, traces.receivers)}};
  for (int axis = 0; axis < 3; ++axis) {
    std::vector<double> metres;
    for (const auto& position : geometry.receivers_m) metres.push_back(position[axis]);
    if (!metres.empty()) receivers.push_back({std::string(1, "xyz"[axis]), "m", metres});
    if (geometry.source_m)
      labels.attributes.push_back(
          {fmt::format("source_{}_m", "xyz"[axis]), (*geometry.source_m)[axis]});
  }
  labels.axes = {time_axis(counted(1, traces.steps), geometry), receivers};
  return labels;
}

}  // namespace sbx::cli
