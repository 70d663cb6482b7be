sbx_mpi_test(comm_test RANKS 4 MACHINES 2 SOURCES comm_test.cpp damage_test.cpp LINK sbx_comm)
sbx_mpi_test(comm_sum_test RANKS 1 7 MACHINES 3 SOURCES sum_test.cpp LINK sbx_comm)
