sbx_mpi_test(series_test RANKS 4 MACHINES 4 SOURCES c_series_test.cpp series_test.cpp LINK sbx_whole)
sbx_fuzzer(series_fuzz SOURCES ../fuzz/series_fuzz.cpp LINK sbx_field SEEDS golden)

if(SBX_FORTRAN AND SBX_PYTHON AND NOT SBX_LIBRARY_ONLY)
  foreach(program fortran_geometry fortran_series_checks)
    add_executable(${program} ${program}.f90)
    set_target_properties(${program} PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
    target_link_libraries(${program} PRIVATE sbx::fortran)
  endforeach()
  sbx_pytest(test_export_formats.py)
  sbx_pytest(test_erased_frames.py test_first_frames.py test_migration.py test_series.py)
endif()
