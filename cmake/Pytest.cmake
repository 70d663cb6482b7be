# sbx_pytest(FILE...) adds each pytest file as a test, named FOLDER.STEM. It runs under the build's
# Python with the built programs first on PATH and SBX_BUILD naming the build folder.
function(sbx_pytest)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME part)
  foreach(file ${ARGN})
    cmake_path(GET file STEM stem)
    add_test(NAME ${part}.${stem} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
      COMMAND ${Python_EXECUTABLE} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/${file})
    set_tests_properties(${part}.${stem} PROPERTIES PROCESSORS ${SBX_TEST_CORES})
    sbx_order_test(${part}.${stem})
    set_property(TEST ${part}.${stem} PROPERTY ENVIRONMENT_MODIFICATION
      PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin SBX_BUILD=set:${PROJECT_BINARY_DIR})
  endforeach()
endfunction()
