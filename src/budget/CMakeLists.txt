sbx_part(budget SOURCES budget.cpp energy_watch.cpp guard.cpp ledger.cpp split.cpp LINK sbx_base)
