sbx_test(kernels_test SOURCES kernels_test.cpp LINK sbx_kernels)
sbx_test(block_test SOURCES block_test.cpp golden_test.cpp history_test.cpp noise_test.cpp
    rice_test.cpp transform_test.cpp
  LINK sbx_block sbx_kernels)
target_compile_definitions(block_test PRIVATE SBX_GOLDEN_FOLDER="${CMAKE_CURRENT_SOURCE_DIR}/golden")
sbx_fuzzer(block_fuzz SOURCES ../fuzz/block_fuzz.cpp LINK sbx_block SEEDS golden)
sbx_test(strip_test SOURCES strip/strip_test.cpp strip/prediction_test.cpp LINK sbx_strip sbx_kernels)
sbx_fuzzer(strip_fuzz SOURCES ../fuzz/strip_fuzz.cpp LINK sbx_strip)
