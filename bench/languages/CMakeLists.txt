if(SBX_FORTRAN)
  add_library(language_loops MODULE images.cpp images.c images.f90
    loop.cpp loop.c loop.f90 tasks.cpp tasks.c tasks.f90)
  set_target_properties(language_loops PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(language_loops PRIVATE sbx::sbx sbx::fortran)
endif()
