sbx_test(bytes_test SOURCES bytes_test.cpp LINK sbx_base)
