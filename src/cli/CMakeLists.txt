find_package(CLI11 REQUIRED)

add_executable(sbx_cli main.cpp)
set_target_properties(sbx_cli PROPERTIES OUTPUT_NAME sbx)
target_compile_definitions(sbx_cli PRIVATE SBX_VERSION="${PROJECT_VERSION}")
target_include_directories(sbx_cli PRIVATE ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(sbx_cli PRIVATE CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)

# sbx_commands(SOURCES ... LINK ...) adds subcommands, each of which registers itself. Those
# that know sbx-wave are added from apps/, so that nothing here imports an application.
function(sbx_commands)
  cmake_parse_arguments(ARG "" "" "SOURCES;LINK" ${ARGN})
  target_sources(sbx_cli PRIVATE ${ARG_SOURCES})
  target_link_libraries(sbx_cli PRIVATE ${ARG_LINK})
endfunction()

sbx_commands(SOURCES checkpoint_report.cpp copy_judge.cpp events.cpp logged_saves.cpp ls.cpp verify.cpp
  LINK sbx_reader)
sbx_commands(SOURCES launch_commands.cpp status.cpp LINK sbx_launch sbx_store)
