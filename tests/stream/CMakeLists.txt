if(SBX_FORTRAN AND SBX_PYTHON AND NOT SBX_LIBRARY_ONLY)
  add_library(stream_loops MODULE loop.c loop.cpp loop.f90)
  set_target_properties(stream_loops PROPERTIES
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(stream_loops PRIVATE sbx::sbx sbx::fortran)
  sbx_pytest(test_stream_languages.py)
  sbx_pytest(test_stream_refusals.py)
  sbx_pytest(test_stream_restarts.py)
endif()
