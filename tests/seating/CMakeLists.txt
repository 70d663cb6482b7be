sbx_test(seating_test SOURCES choice_test.cpp fit_test.cpp measures_test.cpp LINK sbx_seating)
sbx_mpi_test(fitted_boxes_test RANKS 3 MACHINES 3 SOURCES fitted_boxes_test.cpp LINK sbx_whole)
sbx_mpi_test(spare_test RANKS 3 MACHINES 3 SOURCES spare_test.cpp LINK sbx_whole)
