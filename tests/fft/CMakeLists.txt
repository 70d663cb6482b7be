sbx_test(lines_test SOURCES lines_test.cpp LINK sbx_lines)
target_include_directories(lines_test PRIVATE ${PROJECT_SOURCE_DIR})
