# All that plain CMake needs to build, test and run sbx, without root. See docs/install.md.
name: sbx
channels: [conda-forge]
dependencies:
  - c-compiler
  - cxx-compiler
  - fortran-compiler
  - cmake >=3.25
  - ninja
  - pkg-config
  # Builds up to 5.0.5 carry PMIx with its headers, which `sbx node` needs.
  - openmpi >=5,<5.0.6

  # The libraries.
  - fmt
  - libhwy
  - nlohmann_json
  - xxhash
  - zstd

  # The Python package.
  - python >=3.11
  - pybind11
  - mpi4py
  - numpy

  # The programs.
  - asio
  - cli11
  - hdf5
  - libboost-headers
  - libnetcdf
  - libsodium
  - tomlplusplus

  # The tests and benchmarks.
  - fftw =*=mpi_openmpi*
  - gmock
  - gtest
  - zfp
  - pytest
  - scipy
  - h5py
  - netcdf4
  - matplotlib-base
  - python-xxhash
