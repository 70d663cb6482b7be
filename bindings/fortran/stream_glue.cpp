// A stream takes a Fortran scalar or array, or any section of one.
// declarations.cmake reads the prototypes here.
#include <ISO_Fortran_binding.h>

#include <algorithm>
#include <vector>

#include "c/stream.hpp"
#include "fortran/descriptor.hpp"

namespace bindings = sbx::bindings;
using bindings::guarded;
using bindings::stream_of;

namespace {

/// The elements in Fortran's order. Only a section with gaps is copied.
class Packed {
 public:
  /// gfortran describes an empty `7:5` as it does an assumed size, so the caller may know better.
  explicit Packed(const CFI_cdesc_t* array, bool should_be_empty = false) {
    if (array == nullptr) return;
    const auto* first = static_cast<const std::byte*>(array->base_addr);
    std::span axes(&array->dim[0], array->rank);
    std::int64_t dense_bytes = data_.value_bytes = static_cast<std::int64_t>(array->elem_len);
    if (array->type == CFI_type_float || array->type == CFI_type_float_Complex)
      data_.real_bytes = 4;
    if (array->type == CFI_type_double || array->type == CFI_type_double_Complex)
      data_.real_bytes = 8;
    if (!axes.empty() && axes.back().extent == -1 && !should_be_empty) {
      throw sbx::Error(
          sbx::Exit::bad_input,
          "a stream cannot tell the size of this array; give a section such as a(1:n), "
          "with n at 0 or more");
    }
    if (std::ranges::any_of(axes, [](const auto& axis) { return axis.extent <= 0; })) return;
    for (; !axes.empty() && (axes[0].extent == 1 || axes[0].sm == dense_bytes);
         axes = axes.subspan(1))
      dense_bytes *= axes[0].extent;
    data_.bytes = {first, static_cast<std::size_t>(dense_bytes)};
    if (axes.empty()) return;
    copy(first, axes, dense_bytes);
    data_.bytes = copy_;
  }

  [[nodiscard]] const sbx::Stream::Data& data() const { return data_; }

 private:
  void copy(const std::byte* first, std::span<const CFI_dim_t> axes, std::int64_t dense_bytes) {
    if (axes.empty()) copy_.insert(copy_.end(), first, first + dense_bytes);
    for (std::int64_t i = 0; !axes.empty() && i < axes.back().extent; ++i)
      copy(first + i * axes.back().sm, axes.first(axes.size() - 1), dense_bytes);
  }

  sbx::Stream::Data data_;
  std::vector<std::byte> copy_;
};

}  // namespace

extern "C" {

sbx_status sbx_fortran_stream_append(sbx_stream* stream, int64_t step, const CFI_cdesc_t* values) {
  return guarded([&] { stream_of(stream).append(step, Packed(values).data()); });
}

sbx_status sbx_fortran_stream_append_parts(sbx_stream* stream, int64_t step,
                                           const CFI_cdesc_t* values) {
  return guarded([&] { stream_of(stream).append_parts(step, Packed(values).data()); });
}

sbx_status sbx_fortran_stream_append_field(sbx_stream* stream, int64_t step,
                                           const CFI_cdesc_t* values, const int64_t grid[3],
                                           sbx_box box) {
  return guarded([&] {
    const sbx::Box own = bindings::box_of(box);
    bindings::described(values).require_shape("the stream's field", own);
    const Packed packed(values, std::ranges::min(own.extent) <= 0);
    stream_of(stream).append_field(step, packed.data(), bindings::index_of(grid), own);
  });
}
}
