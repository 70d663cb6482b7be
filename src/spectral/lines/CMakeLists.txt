sbx_part(lines SOURCES filter.cpp gather.cpp passes.cpp projection.cpp transform.cpp LINK sbx_base sbx_kernels)
