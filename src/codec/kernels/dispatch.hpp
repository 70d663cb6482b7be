// Run-time dispatch of kernels that are templates on `float` or `double`.
#pragma once

#include <type_traits>

namespace sbx::codec {

template <class T, class ForFloat, class ForDouble>
auto for_type(ForFloat for_float, ForDouble for_double) {
  if constexpr (std::is_same_v<T, float>) {
    return for_float;
  } else {
    return for_double;
  }
}

}  // namespace sbx::codec

/// In each target's namespace, after the template.
#define SBX_INSTANTIATE_BOTH(kernel)            \
  constexpr auto& kernel##_f32 = kernel<float>; \
  constexpr auto& kernel##_f64 = kernel<double>

#define SBX_EXPORT_BOTH(kernel) \
  HWY_EXPORT(kernel##_f32);     \
  HWY_EXPORT(kernel##_f64)

/// It looks up only the one that it gives, since each look-up calls into Highway's library.
#define SBX_DISPATCH_FOR(T, kernel)                              \
  for_type<T>([] { return HWY_DYNAMIC_DISPATCH(kernel##_f32); }, \
              [] { return HWY_DYNAMIC_DISPATCH(kernel##_f64); })()
