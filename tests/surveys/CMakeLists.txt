if(SBX_PYTHON)
  add_executable(scratch_survey scratch.cpp)
  set_target_properties(scratch_survey PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(scratch_survey PRIVATE sbx::sbx)
  add_test(NAME surveys.sample WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
    COMMAND ${Python_EXECUTABLE} -m tests.surveys.drive --build ${PROJECT_BINARY_DIR})
  set_tests_properties(surveys.sample PROPERTIES PROCESSORS ${SBX_TEST_CORES})
endif()
