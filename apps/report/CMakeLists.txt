# The page's three sources are compiled in, so that `sbx report` needs no installed files.
foreach(part html css js)
  file(READ page.${part} PAGE_${part})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.${part})
endforeach()
file(CONFIGURE OUTPUT page_text.hpp @ONLY CONTENT [=[
#pragma once
namespace report {
constexpr char kHtml[] = R"page(@PAGE_html@)page";
constexpr char kStyle[] = R"page(@PAGE_css@)page";
constexpr char kScript[] = R"page(@PAGE_js@)page";
}
]=])

add_library(sbx_report STATIC collect.cpp events.cpp page.cpp timing.cpp)
target_include_directories(sbx_report INTERFACE ${PROJECT_SOURCE_DIR}/apps PRIVATE
  ${PROJECT_SOURCE_DIR}/apps ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(sbx_report PUBLIC sbx_wave_files nlohmann_json::nlohmann_json
  PRIVATE sbx_store)

sbx_commands(SOURCES command.cpp LINK sbx_report)
