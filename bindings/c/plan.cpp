#include <algorithm>

#include "c/handles.hpp"
#include "common/layouts.hpp"

namespace sbx::bindings {
namespace {

Segments segments_of(const int* counts, const int* offsets, std::size_t ranks) {
  required(counts, "an array of counts");
  required(offsets, "an array of offsets");
  return {{counts, counts + ranks}, {offsets, offsets + ranks}};
}

Subarrays subarrays_of(const std::int64_t* shape, const sbx_box* parts, std::size_t ranks) {
  Subarrays array{index_of(&required(shape, "a shape")), std::vector<Box>(ranks)};
  std::ranges::transform(std::span(&required(parts, "an array of boxes"), ranks),
                         array.parts.begin(), box_of);
  return array;
}

void add_plan(sbx_run* run, Type type, const Layout& layout, double sensitivity, sbx_plan** plan) {
  required(plan, "the result") =
      reinterpret_cast<sbx_plan*>(&session_of(run).plan(type, layout, sensitivity));
}

}  // namespace
}  // namespace sbx::bindings

namespace bindings = sbx::bindings;
using bindings::add_plan;
using bindings::array_of;
using bindings::guarded;
using bindings::plan_of;
using bindings::session_of;
using bindings::type_of;

sbx_status sbx_plan_transpose(sbx_run* run, sbx_type type, sbx_box from, sbx_box to,
                              double sensitivity, sbx_plan** plan) {
  return guarded([&] {
    const auto layout =
        sbx::transpose(session_of(run).comm.get(), bindings::box_of(from), bindings::box_of(to));
    add_plan(run, type_of(type), layout, sensitivity, plan);
  });
}

sbx_status sbx_plan_alltoallv(sbx_run* run, sbx_type type, MPI_Comm comm, const int* send_counts,
                              const int* send_offsets, const int* receive_counts,
                              const int* receive_offsets, double sensitivity, sbx_plan** plan) {
  return guarded([&] {
    const auto ranks = bindings::size_of(comm);
    const auto layout = layout_of(comm, bindings::segments_of(send_counts, send_offsets, ranks),
                                  bindings::segments_of(receive_counts, receive_offsets, ranks));
    add_plan(run, type_of(type), layout, sensitivity, plan);
  });
}

sbx_status sbx_plan_subarrays(sbx_run* run, sbx_type type, MPI_Comm comm,
                              const int64_t from_shape[3], const sbx_box* send,
                              const int64_t to_shape[3], const sbx_box* receive, double sensitivity,
                              sbx_plan** plan) {
  return guarded([&] {
    const auto ranks = bindings::size_of(comm);
    const auto layout = layout_of(comm, bindings::subarrays_of(from_shape, send, ranks),
                                  bindings::subarrays_of(to_shape, receive, ranks));
    add_plan(run, type_of(type), layout, sensitivity, plan);
  });
}

sbx_status sbx_plan_reverse(sbx_run* run, sbx_plan* out, double sensitivity, sbx_plan** back) {
  return guarded([&] {
    add_plan(run, plan_of(out).type(), sbx::reverse(plan_of(out).layout()), sensitivity, back);
  });
}

sbx_status sbx_pair(sbx_run* run, sbx_plan* out, sbx_plan* back, int axis, const double taps[],
                    int64_t n) {
  return guarded([&] {
    if (taps == nullptr || n < 1) throw sbx::Error(sbx::Exit::bad_input, "a pair needs its taps");
    plan_of(out).pair_with(session_of(run).run, plan_of(back), {axis, {taps, taps + n}});
  });
}

double sbx_sensitivity(const sbx_plan* plan) {
  return plan != nullptr ? reinterpret_cast<const bindings::AnyPlan*>(plan)->sensitivity() : 0;
}

sbx_status sbx_exchange(sbx_plan* plan, const void* from, void* to) {
  return guarded([&] {
    auto& any = plan_of(plan);
    any.exchange(array_of(from, any.type()), array_of(to, any.type()));
  });
}

sbx_status sbx_exchange_start(sbx_plan* plan, const void* from, void* to) {
  return guarded([&] {
    auto& any = plan_of(plan);
    any.start(array_of(from, any.type()), array_of(to, any.type()));
  });
}

sbx_status sbx_exchange_finish(sbx_plan* plan) {
  return guarded([&] { plan_of(plan).finish(); });
}
