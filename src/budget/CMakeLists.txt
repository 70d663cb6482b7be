sbx_part(budget SOURCES energy_watch.cpp fading.cpp ledger.cpp shaping.cpp split.cpp LINK sbx_base)
