sbx_commands(SOURCES command.cpp forecast.cpp scaling.cpp trial.cpp
  LINK sbx_wave sbx_layout sbx_report sbx_store)
