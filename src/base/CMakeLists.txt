sbx_part(base SOURCES arithmetic.cpp assert.cpp bytes.cpp checksum.cpp folder.cpp process.cpp
  LINK PkgConfig::xxhash fmt::fmt)
