sbx_part(block
  SOURCES allocation.cpp block_codec.cpp cosines.cpp cuts.cpp group_encoder.cpp history.cpp
    lossless.cpp packed.cpp predictor.cpp quantiser.cpp readings.cpp rice.cpp run.cpp
    spacings.cpp tile_decoder.cpp tile_encoder.cpp tile_transform.cpp tiling.cpp
  LINK sbx_base)
target_link_libraries(sbx_block PRIVATE sbx_kernels sbx_modes)
