set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

function(program name source)
  add_executable(v04_${name} ${source})
  target_link_libraries(v04_${name} PRIVATE ${ARGN})
  set_target_properties(v04_${name} PROPERTIES
    Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
endfunction()

program(manual manual.cpp sbx::sbx)
program(strings_cpp strings.cpp sbx::sbx)
program(strings_c strings.c sbx::sbx m)
if(SBX_FORTRAN)
  program(strings_fortran strings.f90 sbx::fortran)
endif()
