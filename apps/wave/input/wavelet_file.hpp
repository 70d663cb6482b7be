#pragma once

#include <optional>

#include "input/table.hpp"
#include "interpolation.hpp"

namespace wave {

/// A table, or a .npy file of one dimension.
struct WaveletFile {
  TableFile table;
  std::optional<double> interval_s{};  ///< For a file that has no times.
};

SampledWavelet read_wavelet(const WaveletFile& file);

}  // namespace wave
