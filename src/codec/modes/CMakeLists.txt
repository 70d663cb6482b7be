sbx_part(modes SOURCES edge_modes.cpp principal_modes.cpp taps.cpp LINK sbx_base)
# Both ends of a block must find the same bits, whatever flags each was built with. Some vectorisers
# fuse the products of a rotation even when contraction is off.
target_compile_options(sbx_modes PRIVATE -fno-fast-math -ffp-contract=off -fno-tree-slp-vectorize)
