#include "c/series.hpp"

#include <algorithm>

namespace bindings = sbx::bindings;
using bindings::guarded;
using bindings::required;
using bindings::series_of;

sbx_status sbx_series_create(sbx_run* run, const sbx_series_options* options, sbx_series** series) {
  return guarded([&] {
    const auto& given = required(options, "the options");
    auto& handle = required(series, "the result");
    sbx::SeriesOptions described{
        .name = bindings::text_of(given.name),
        .grid = bindings::index_of(given.grid),
        .box = bindings::box_of(given.box),
        .norm = bindings::enumerator(given.norm, sbx::Norm::energy, "norm"),
        .bound = given.bound,
        .floor = given.floor};
    if (given.copies != 0) described.copies = given.copies;
    if (given.memory_bytes != 0) described.memory_bytes = given.memory_bytes;
    auto made = std::make_unique<bindings::AnySeries>(bindings::session_of(run).run,
                                                      bindings::type_of(given.type), described);
    handle = reinterpret_cast<sbx_series*>(made.release());
  });
}

void sbx_series_destroy(sbx_series* series) {
  const std::unique_ptr<bindings::AnySeries> owned(reinterpret_cast<bindings::AnySeries*>(series));
}

sbx_status sbx_series_append(sbx_series* series, int64_t step, const void* values) {
  return guarded([&] {
    auto& any = series_of(series);
    any.append(step, bindings::array_of(values, any.type()));
  });
}

sbx_status sbx_series_read(sbx_series* series, int64_t step, const sbx_box* box, void* values) {
  return guarded([&] {
    auto& any = series_of(series);
    any.read(step, box != nullptr ? bindings::box_of(*box) : any.box(),
             bindings::array_of(values, any.type()));
  });
}

sbx_status sbx_series_erase(sbx_series* series, int64_t first, int64_t last) {
  return guarded([&] { series_of(series).erase(first, last); });
}

sbx_status sbx_series_steps(sbx_series* series, int64_t capacity, int64_t steps[], int64_t* count) {
  return guarded([&] {
    const auto all = series_of(series).steps();
    required(count, "the count") = std::ssize(all);
    if (capacity > 0)
      std::copy_n(all.begin(), std::min(capacity, *count), &required(steps, "the list of steps"));
  });
}
