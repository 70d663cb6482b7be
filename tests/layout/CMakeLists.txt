sbx_test(layout_test SOURCES decomposition_test.cpp LINK sbx_layout)
