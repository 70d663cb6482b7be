sbx_commands(SOURCES command.cpp forecast.cpp LINK sbx_wave sbx_layout)
