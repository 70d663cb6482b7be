set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

function(program name source)
  add_executable(v04_${name} ${source})
  target_link_libraries(v04_${name} PRIVATE ${ARGN})
  set_target_properties(v04_${name} PROPERTIES
    Fortran_MODULE_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}/${name})
endfunction()

# Writes held.EXTENSION: that language's example, with the manual's own loop in place of solve.
function(hold_the_loop extension solve loop)
  file(READ strings.${extension} text)
  string(REGEX REPLACE "${solve}" "${loop}" held "${text}")
  if(held STREQUAL text)
    message(FATAL_ERROR "strings.${extension} has no call of solve")
  endif()
  file(CONFIGURE OUTPUT held.${extension} CONTENT "${held}" @ONLY)
endfunction()

program(manual manual.cpp sbx::sbx)
program(strings_cpp strings.cpp sbx::sbx)
program(strings_c strings.c sbx::sbx m)
hold_the_loop(c "sbx_check.sbx_solve[^\n]*" [[
  int64_t done = 0;
  sbx_check(sbx_begin(run, &solver, &done));
  for (int taken = 0, passed = 0; !passed; sbx_check(sbx_audit(run, HUGE_VAL, &passed)))
    do sbx_check(sbx_step(run, &taken)); while (taken);
  sbx_check(sbx_finish(run));]])
program(held_c ${CMAKE_CURRENT_BINARY_DIR}/held.c sbx::sbx m)
if(SBX_FORTRAN)
  program(strings_fortran strings.f90 sbx::fortran)
  hold_the_loop(f90 "call run%solve([^\n]*)" [[
    call run%begin\1
    block
      logical :: passed
      do
        do while (run%step())
        end do
        call run%audit(passed=passed)
        if (passed) exit
      end do
    end block
    call run%finish()]])
  program(held_fortran ${CMAKE_CURRENT_BINARY_DIR}/held.f90 sbx::fortran)
endif()
