add_executable(derivative_bench derivative_bench.cpp)
set_target_properties(derivative_bench PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench-bin)
target_link_libraries(derivative_bench PRIVATE sbx_whole fmt::fmt)
