find_package(Eigen3 REQUIRED NO_MODULE)

sbx_part(block
  SOURCES block_codec.cpp exact.cpp exact_basis.cpp general.cpp group.cpp history.cpp line_model.cpp packed.cpp
    pairing.cpp predictor.cpp rice.cpp run.cpp stream.cpp planes.cpp tiling.cpp
    transform_decoder.cpp transform_encoder.cpp tuner.cpp
  LINK sbx_base)
target_link_libraries(sbx_block PRIVATE sbx_kernels Eigen3::Eigen)
