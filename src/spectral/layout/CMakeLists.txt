sbx_part(layout
  SOURCES blocks.cpp bricks.cpp decomposition.cpp lines.cpp mesh.cpp pencils.cpp
  LINK sbx_base MPI::MPI_CXX fmt::fmt)
target_sources(sbx PRIVATE decompose.cpp)
target_link_libraries(sbx PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,sbx_layout>)
