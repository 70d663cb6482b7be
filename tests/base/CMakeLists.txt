sbx_test(bytes_test SOURCES arithmetic_test.cpp bytes_test.cpp nonzeros_test.cpp process_test.cpp LINK sbx_base)
sbx_test(life_test SOURCES disk_work_test.cpp life_test.cpp LINK sbx_base)
sbx_test(stages_test SOURCES stages_test.cpp LINK sbx_base)
sbx_test(stage_log_test SOURCES stage_log_test.cpp LINK sbx_whole)
