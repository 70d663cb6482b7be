sbx_mpi_test(series_test RANKS 4 MACHINES 4 SOURCES series_test.cpp LINK sbx)
sbx_fuzzer(series_fuzz SOURCES ../fuzz/series_fuzz.cpp LINK sbx_field SEEDS golden)
