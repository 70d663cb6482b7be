sbx_part(health SOURCES benchmark.cpp earlier_runs.cpp monitor.cpp policy.cpp
  LINK sbx_checkpoint sbx_pulse sbx_seating)
