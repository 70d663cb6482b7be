sbx_mpi_test(comm_test RANKS 4 MACHINES 2 SOURCES comm_test.cpp damage_test.cpp deferral_test.cpp memo_test.cpp LINK sbx_comm)
sbx_mpi_test(comm_sum_test RANKS 1 7 MACHINES 3 SOURCES sum_test.cpp LINK sbx_comm)
sbx_test(comm_tree_test SOURCES tree_test.cpp LINK sbx_comm)

add_library(mpi_census MODULE census.cpp)
set_target_properties(mpi_census PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin
  CXX_VISIBILITY_PRESET default)
target_link_libraries(mpi_census PRIVATE MPI::MPI_CXX)
sbx_pytest(test_growth.py)
