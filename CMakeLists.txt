cmake_minimum_required(VERSION 3.25)
project(sbx VERSION 0.1.0 LANGUAGES C CXX)

option(SBX_TESTS "Build the tests and benchmarks" ON)
option(SBX_FORTRAN "Build the Fortran module" ON)
option(SBX_PYTHON "Build the Python package" ON)
option(SBX_WERROR "Treat compiler warnings as errors" OFF)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
set(CMAKE_COMPILE_WARNING_AS_ERROR ${SBX_WERROR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options("$<$<COMPILE_LANGUAGE:C,CXX>:-Wall;-Wextra;-Wshadow>")

include(cmake/Sanitizers.cmake)

# `sbx node` starts Open MPI programs, so that is the default where Debian has both kinds.
if(NOT DEFINED MPI_EXECUTABLE_SUFFIX AND NOT MPI_CXX_COMPILER AND EXISTS /usr/bin/mpicxx.openmpi)
  set(MPI_EXECUTABLE_SUFFIX .openmpi CACHE STRING "Which of Debian's MPIs: .openmpi or .mpich")
endif()
set(MPI_CXX_SKIP_MPICXX ON)
if(SBX_FORTRAN)
  enable_language(Fortran)
  set(mpi_fortran Fortran)
endif()
find_package(MPI REQUIRED COMPONENTS CXX ${mpi_fortran})
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(hwy REQUIRED IMPORTED_TARGET libhwy)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)

include(cmake/Parts.cmake)

# From the bottom layer up.
foreach(folder
    src/pulse src/base src/codec/kernels src/spectral/lines src/codec/modes src/codec/block src/codec/field src/budget src/comm
    src/exchange src/checkpoint src/run src/spectral/layout src/launch src/cli apps/wave apps/plan apps/report
    apps/acoustic bindings examples packaging)
  add_subdirectory(${folder})
endforeach()

# Everything so far: what a user runs or links, without tests and benchmarks.
sbx_folder_targets(product_targets ${PROJECT_SOURCE_DIR})
add_custom_target(product DEPENDS ${product_targets})

if(SBX_TESTS)
  enable_testing()
  include(cmake/Testing.cmake)
  include(cmake/Pytest.cmake)
  include(cmake/Fuzzing.cmake)
  add_subdirectory(bench)
  foreach(part
      accuracy base bench bindings budget checkpoint codec comm exchange faults fft field launch layers
      layout modes preload run wave)
    add_subdirectory(tests/${part})
  endforeach()
endif()
