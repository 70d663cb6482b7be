# Reading needs no MPI, so the tools and Python's sbx.open link it alone.
sbx_part(reader SOURCES arrays.cpp reader.cpp steps.cpp stored_traces.cpp
  LINK sbx_store sbx_field sbx_record sbx_traces)
sbx_part(series SOURCES series.cpp open_series.cpp LINK sbx_budget sbx_checkpoint)
target_link_libraries(sbx PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,sbx_reader,sbx_series>)
