#include "codec/kernels/matrix.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/kernels/matrix.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/kernels/panels-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace sbx::codec::HWY_NAMESPACE {

// Checkpoints must decode to the same bits on any CPU.
void product(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape) {
  each_strip(shape.width, [&](auto vectors, std::ptrdiff_t column) HWY_ATTR {
    each_panel<vectors>(shape.height, [&](auto sums, int row) HWY_ATTR {
      sums.template add<1, true>({a.data + row * a.stride, a.stride}, {b.data + column, b.stride},
                                 shape.depth);
      sums.store({c.data + row * c.stride + column, c.stride});
    });
  });
}

}  // namespace sbx::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace sbx::codec {

HWY_EXPORT(product);

void multiply(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape) {
  HWY_DYNAMIC_DISPATCH(product)(a, b, c, shape);
}

}  // namespace sbx::codec
#endif
