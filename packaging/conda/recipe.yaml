# For rattler-build: rattler-build build --recipe packaging/conda/recipe.yaml
package:
  name: sbx
  version: 0.8.0

source:
  path: ../..

build:
  script:
    - cmake -S . -B build-recipe -G Ninja $CMAKE_ARGS -DCMAKE_INSTALL_PREFIX=$PREFIX
      -DCMAKE_PREFIX_PATH=$PREFIX -DPython_EXECUTABLE=$PYTHON -DSBX_TESTS=OFF
    - cmake --build build-recipe --parallel $CPU_COUNT
    - cmake --install build-recipe

requirements:
  build: [gcc_linux-64, gxx_linux-64, gfortran_linux-64, cmake >=3.25, ninja, pkg-config]
  host:
    - openmpi >=5,<5.0.6
    - fmt
    - libhwy
    - nlohmann_json
    - xxhash
    - zstd
    - python >=3.11
    - pybind11
    - asio
    - cli11
    - hdf5
    - libnetcdf
    - libsodium
    - libboost-headers
    - tomlplusplus
  run: [python, mpi4py, numpy]

tests:
  - script:
      - sbx --version
      - python -c "import sbx"

about:
  license: BSD-3-Clause
  license_file: LICENSE
  summary: Compressed all-to-all exchanges and checkpoints for MPI, under one tolerance
