sbx_test(modes_test SOURCES modes_test.cpp LINK sbx_modes)
