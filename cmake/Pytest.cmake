# sbx_pytest(FILE...) adds each pytest file as a test, named FOLDER.STEM. It runs under the build's
# Python with the built programs first on PATH and SBX_BUILD naming the build folder.
function(sbx_pytest)
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR FILENAME part)
  foreach(file ${ARGN})
    cmake_path(GET file STEM stem)
    sbx_add_test(${part}.${stem} RUNNER pytest CORES ${SBX_TEST_CORES}
      COMMAND ${Python_EXECUTABLE} -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/${file})
  endforeach()
endfunction()
