find_package(GTest REQUIRED)

# All of libsbx, for tests and benchmarks that reach below its interface.
add_library(sbx_whole STATIC $<TARGET_OBJECTS:sbx>)
foreach(part ${product_targets})
  get_target_property(type ${part} TYPE)
  get_target_property(folder ${part} SOURCE_DIR)
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${folder})
  if(type STREQUAL STATIC_LIBRARY AND folder MATCHES "^src/" AND NOT folder MATCHES "launch|cli")
    target_sources(sbx_whole PRIVATE $<TARGET_OBJECTS:${part}>)
    target_link_libraries(sbx_whole PUBLIC ${part})
  endif()
endforeach()

# The programs that need no MPI, for `scripts/test --quick`.
add_custom_target(unit_tests)

# sbx_test(NAME SOURCES ... LINK ... [ENVIRONMENT ...]) adds a GoogleTest program that needs no MPI.
function(sbx_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINK;ENVIRONMENT" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(${name} PRIVATE ${ARG_LINK} GTest::gmock GTest::gtest_main)
  add_dependencies(unit_tests ${name})
  sbx_add_test(${name} RUNNER gtest LABEL unit ENVIRONMENT ${ARG_ENVIRONMENT} COMMAND ${name})
endfunction()

# Lets Open MPI 4 and 5 run as root and on more ranks than cores. MPICH does both unasked.
set(SBX_MPI_ENVIRONMENT
  OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
  OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1 OMPI_MCA_pml=ob1
  OMPI_MCA_btl=self,vader OMPI_MCA_btl_vader_single_copy_mechanism=none
  PRTE_MCA_rmaps_default_mapping_policy=:oversubscribe PRTE_MCA_hwloc_default_binding_policy=none)
# Open MPI leaks, from modules that it has unloaded by the time that they could be named.
list(APPEND SBX_MPI_ENVIRONMENT ASAN_OPTIONS=detect_leaks=0)

# This only ends a test that hangs. Under the thread sanitizer, the longest take over 20 minutes.
set(SBX_MPI_TIMEOUT_S 600)
if(SBX_SANITIZE)
  set(SBX_MPI_TIMEOUT_S 3600)
endif()

add_library(sbx_mpi_test_main STATIC ${PROJECT_SOURCE_DIR}/tests/support/mpi_main.cpp)
target_link_libraries(sbx_mpi_test_main PUBLIC MPI::MPI_CXX GTest::gmock GTest::gtest)

# sbx_mpi_test(NAME RANKS n... [MACHINES m] SOURCES ... LINK ...) adds a GoogleTest program that
# runs on every rank, as the test NAME_n for each n. MACHINES spreads the ranks over m pretended
# machines, in order.
function(sbx_mpi_test name)
  cmake_parse_arguments(ARG "" "MACHINES" "RANKS;SOURCES;LINK" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test-bin)
  target_link_libraries(${name} PRIVATE ${ARG_LINK} sbx_mpi_test_main)
  set(environment ${SBX_MPI_ENVIRONMENT})
  if(ARG_MACHINES)
    list(APPEND environment SBX_TEST_MACHINES=${ARG_MACHINES})
  endif()
  foreach(ranks ${ARG_RANKS})
    set(cores ${SBX_TEST_CORES})
    if(ranks GREATER cores)
      set(cores ${ranks})
    endif()
    sbx_add_test(${name}_${ranks} RUNNER gtest CORES ${cores} LABEL mpi TIMEOUT ${SBX_MPI_TIMEOUT_S}
      ENVIRONMENT ${environment}
      COMMAND ${MPIEXEC_EXECUTABLE} ${MPIEXEC_NUMPROC_FLAG} ${ranks} $<TARGET_FILE:${name}>)
  endforeach()
endfunction()
