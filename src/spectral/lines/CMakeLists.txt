sbx_part(lines
  SOURCES cosines.cpp dense.cpp filter.cpp gather.cpp matrix.cpp passes.cpp transform.cpp
    twiddles.cpp
  LINK sbx_kernels sbx_modes)
# Both ends of a coupling must find the same bits.
set_source_files_properties(dense.cpp PROPERTIES
  COMPILE_OPTIONS $<TARGET_PROPERTY:sbx_modes,COMPILE_OPTIONS>)
