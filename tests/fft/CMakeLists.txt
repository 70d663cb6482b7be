sbx_test(lines_test SOURCES lines_test.cpp LINK sbx_lines)
target_include_directories(lines_test PRIVATE ${PROJECT_SOURCE_DIR})

pkg_check_modules(fftw REQUIRED IMPORTED_TARGET fftw3)
sbx_mpi_test(fft_test RANKS 1 6 MACHINES 3 SOURCES fft_test.cpp LINK sbx_whole PkgConfig::fftw PkgConfig::hwy)
target_include_directories(fft_test PRIVATE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src)
sbx_pytest(test_fft_runs.py)
sbx_test(pencils_test SOURCES pencils_test.cpp LINK sbx_fft sbx_layout)
