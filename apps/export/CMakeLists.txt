find_package(HDF5 REQUIRED COMPONENTS CXX HL)
sbx_commands(SOURCES command.cpp hdf5_layout.cpp labels.cpp sorted_traces.cpp xdmf.cpp
  LINK sbx_reader sbx_wave_files HDF5::HDF5 ${HDF5_HL_LIBRARIES})
