sbx_part(kernels
  SOURCES basis.cpp brick.cpp matrix.cpp mirrored.cpp rans.cpp rans_tables.cpp
  LINK sbx_base PkgConfig::hwy)
# The kernels keep vectors in arrays, which needs a fixed width: a CPU with SVE runs them on NEON.
# Targets past AVX3_DL would only add copies of the same code.
target_compile_definitions(sbx_kernels PUBLIC HWY_WANT_AVX3_DL
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|(HWY_AVX3_DL-1)|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
# Both ends of a stream must round alike, so only an explicit MulAdd may fuse.
target_compile_options(sbx_kernels PUBLIC $<$<COMPILE_LANGUAGE:CXX>:-fno-fast-math -ffp-contract=off>)
