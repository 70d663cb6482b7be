sbx_test(bytes_test SOURCES bytes_test.cpp LINK sbx_base)
sbx_test(stages_test SOURCES stages_test.cpp LINK sbx_base)
