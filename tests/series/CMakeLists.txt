sbx_mpi_test(series_test RANKS 4 MACHINES 4 SOURCES c_series_test.cpp series_test.cpp LINK sbx_whole)
sbx_fuzzer(series_fuzz SOURCES ../fuzz/series_fuzz.cpp LINK sbx_field SEEDS golden)

if(SBX_FORTRAN AND SBX_PYTHON AND NOT SBX_LIBRARY_ONLY)
  add_executable(fortran_series_checks fortran_series_checks.f90)
  set_target_properties(fortran_series_checks PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(fortran_series_checks PRIVATE sbx::fortran)
  sbx_pytest(test_erased_frames.py test_first_frames.py test_migration.py test_series.py)
endif()
