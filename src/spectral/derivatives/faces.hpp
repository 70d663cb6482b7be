// Arrays that hold a few values for each line of a box, such as its modes.
#pragma once

#include "sbx/plan.hpp"
#include "spectral/derivatives/line_model.hpp"
#include "spectral/layout/lines.hpp"

namespace sbx::spectral::by_axis {

constexpr Segment segment_of(const Box& box, int axis) {
  return {box.origin[axis], box.extent[axis]};
}

/// The box's lines along `axis`, as a box of one plane with that axis first.
constexpr Box face_of(const Box& box, int axis) {
  const auto [a, b] = across(axis);
  return {{0, box.origin[a], box.origin[b]},
          {box.extent[axis] > 0 ? 1 : 0, box.extent[a], box.extent[b]}};
}

/// Some rows of a face, in a view that has planes over it.
template <class T>
View<T> rows_of(View<T> view, Segment rows) {
  if (volume(view.extent) == 0) return view;
  return view.part({{0, rows.start, 0}, {view.extent[0], rows.size, view.extent[2]}});
}

/// An array with a plane for each of some modes, over `face`.
struct Planes {
  Box face;
  Index3 stride = dense_strides(face.extent);
  std::int64_t offset = 0;

  [[nodiscard]] std::int64_t size(std::int64_t planes) const { return planes * stride[0]; }

  /// The values of `planes` over `part` of the face.
  [[nodiscard]] Block block(int peer, Segment planes, const Box& part) const {
    return {.peer = peer,
            .offset = offset + planes.start * stride[0] +
                      (part.origin[1] - face.origin[1]) * stride[1] +
                      (part.origin[2] - face.origin[2]),
            .extent = {planes.size, part.extent[1], part.extent[2]},
            .stride = stride,
            .origin = part.origin};
  }
  template <class T>
  [[nodiscard]] View<T> view(T* array, Segment planes, const Box& part) const {
    const Block values = block(0, planes, part);
    return {array + values.offset, values.extent, stride};
  }
  template <class T>
  [[nodiscard]] View<T> view(T* array, Segment planes) const {
    return view(array, planes, face);
  }
};

}  // namespace sbx::spectral::by_axis
