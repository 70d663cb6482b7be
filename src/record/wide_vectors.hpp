// The checks pass over the whole state hundreds of times, in plain loops that a compiler can
// vectorise. Stores hold their results, so no form may fuse a product with a sum.
#pragma once

namespace sbx::run {

#if defined(__x86_64__) && defined(__GNUC__)

template <class Work>
[[gnu::target("avx2"), gnu::flatten]] void with_avx2(Work work) {
  work();
}

/// Calls `work`, compiled for AVX2 if the processor has it. That has no fused operations.
template <class Work>
void with_wide_vectors(const Work& work) {
  __builtin_cpu_supports("avx2") ? with_avx2(work) : work();
}

#else

template <class Work>
void with_wide_vectors(const Work& work) {
  work();
}

#endif

}  // namespace sbx::run
