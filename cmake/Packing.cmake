# How CTest packs the tests onto the cores. See journal/time-of-ci.md.

# The least that is set aside for a test that starts ranks. Such tests keep 1.3 cores busy on average.
set(SBX_TEST_CORES 2)

# The seconds that each long test takes whole. It is split into parts, and the longest start first,
# so that none runs on alone at the end. These are no limits: a stale figure only costs time.
set(sbx_part_s 60)
set(sbx_long_tests
  accuracy.test_acoustic=45
  accuracy.test_history=100
  accuracy.test_promise=320
  accuracy.test_solvers=60
  accuracy.test_traces=55
  anchor_simulation_test=100
  bench.test_elastic=60
  bindings.test_lines=65
  checkpoint.test_finished_runs=90
  checkpoint.test_generated_chains=45
  checkpoint.test_marks=90
  checkpoint.test_other_runs=85
  checkpoint.test_results=75
  checkpoint.test_stores=50
  checkpoint.test_wiped_disks=100
  checkpoint_simulation_test=200
  checks_test_3=200
  faults.test_checker=60
  faults.test_faults=200
  growth.test_growth=90
  fft.test_fft_runs=65
  fft_test_6=110
  history_simulation_test=50
  launch.test_launch_hangs=60
  launch.test_launch_hidden_pages=50
  launch.test_launch_life=80
  launch.test_launch_nodes=70
  launch.test_launch_run=70
  launch.test_launch_runs=80
  launch.test_launch_supervise=80
  long_checks_test_3=45
  planted_old_roll_call=45
  pricing_test_3=55
  release.test_every_release=45
  release.test_manual_of_0_4=40
  run.test_any_size=110
  run.test_handed_bytes=45
  stream.test_stream_restarts=65
  wave.test_model_files=45
  wave.test_model_signs=80
  wave.test_wave_drafts=85
  wave.test_wave_outputs=70
  wave.test_wave_survey=60)

# sbx_add_test(NAME RUNNER gtest|pytest|whole [CORES n] [LABEL l] [TIMEOUT s] [ENVIRONMENT ...]
# COMMAND ...) adds the test NAME, or for a long one its parts NAME/1, NAME/2 and so on.
# Part i of n has every nth case, from the ith.
function(sbx_add_test name)
  cmake_parse_arguments(ARG "" "RUNNER;CORES;LABEL;TIMEOUT" "ENVIRONMENT;COMMAND" ${ARGN})
  set(seconds 0)
  set(parts 1)
  if(";${sbx_long_tests}" MATCHES ";${name}=([0-9]+)")
    set(seconds ${CMAKE_MATCH_1})
    if(NOT ARG_RUNNER STREQUAL whole)
      math(EXPR parts "(${seconds} + ${sbx_part_s} - 1) / ${sbx_part_s}")
    endif()
  endif()
  set(cost ${seconds})
  # A test on many ranks would else wait until the end for that many free cores.
  if(ARG_CORES GREATER 4)
    math(EXPR cost "1000 * ${ARG_CORES}")
  endif()
  set(directory ${CMAKE_CURRENT_BINARY_DIR})
  if(ARG_RUNNER STREQUAL pytest)
    set(directory ${PROJECT_SOURCE_DIR})
  endif()

  foreach(part RANGE 1 ${parts})
    set(test ${name})
    set(command ${ARG_COMMAND})
    set(environment ${ARG_ENVIRONMENT})
    if(parts GREATER 1)
      set(test ${name}/${part})
      math(EXPR index "${part} - 1")
      if(ARG_RUNNER STREQUAL pytest)
        list(APPEND command --part ${part} ${parts})
      else()
        list(APPEND environment GTEST_SHARD_INDEX=${index} GTEST_TOTAL_SHARDS=${parts})
      endif()
    endif()
    add_test(NAME ${test} WORKING_DIRECTORY ${directory} COMMAND ${command})
    set_tests_properties(${test} PROPERTIES
      COST ${cost} ENVIRONMENT "${environment}" LABELS "${ARG_LABEL}")
    if(ARG_CORES)
      set_tests_properties(${test} PROPERTIES PROCESSORS ${ARG_CORES})
    endif()
    if(ARG_TIMEOUT)
      set_tests_properties(${test} PROPERTIES TIMEOUT ${ARG_TIMEOUT})
    endif()
    if(ARG_RUNNER STREQUAL pytest)
      set_property(TEST ${test} PROPERTY ENVIRONMENT_MODIFICATION
        PATH=path_list_prepend:${PROJECT_BINARY_DIR}/bin SBX_BUILD=set:${PROJECT_BINARY_DIR})
    endif()
  endforeach()
endfunction()
