# Files and folders alone, which is all that `sbx ls`, `verify` and `export` need.
sbx_part(store
  SOURCES format/columns.cpp format/geometry.cpp
    format/header.cpp format/names.cpp format/piece.cpp format/records.cpp
    placement.cpp quota.cpp
    catalog.cpp reassignment.cpp rescue.cpp event.cpp file_system.cpp gate.cpp
    holdings.cpp output_files.cpp store.cpp survey.cpp store_finder.cpp unarchived.cpp
    earlier_results.cpp fetch.cpp owed_stores.cpp run_archive.cpp held_runs.cpp debt_notes.cpp
    mounts.cpp new_archive.cpp tape_marker.cpp read_notes.cpp
  LINK sbx_base Threads::Threads)
target_link_libraries(sbx_store PRIVATE nlohmann_json::nlohmann_json)
