# The examples of release 0.1, as they were published. tests/bindings runs them beside today's.
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
set(CMAKE_Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_executable(released_strings_cpp strings.cpp)
target_link_libraries(released_strings_cpp PRIVATE sbx::sbx)
add_executable(released_strings_c strings.c)
target_link_libraries(released_strings_c PRIVATE sbx::sbx m)
if(SBX_FORTRAN)
  add_executable(released_strings_fortran strings.f90)
  target_link_libraries(released_strings_fortran PRIVATE sbx::fortran)
endif()
sbx_pytest(test_released_manual.py test_released_store.py)
