sbx_part(kernels
  SOURCES basis.cpp brick.cpp matrix.cpp mirrored.cpp rans.cpp rans_tables.cpp
  LINK sbx_base PkgConfig::hwy)
# Both ends of a stream must round alike, so only an explicit MulAdd may fuse.
target_compile_options(sbx_kernels PUBLIC $<$<COMPILE_LANGUAGE:CXX>:-fno-fast-math -ffp-contract=off>)
