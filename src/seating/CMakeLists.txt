sbx_part(seating
  SOURCES choice.cpp cuts.cpp fit.cpp load_meter.cpp notes.cpp speed_test.cpp start.cpp watcher.cpp
  LINK sbx_comm sbx_lines sbx_pulse)
