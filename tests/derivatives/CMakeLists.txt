sbx_mpi_test(derivatives_test RANKS 1 4 10 MACHINES 3
  SOURCES derivatives_test.cpp lossy_test.cpp LINK sbx)
