// The codecs for blocks of which little or nothing is known.
#pragma once

#include <memory>
#include <span>

#include "codec/coder.hpp"

namespace sbx::codec {

template <class T>
std::shared_ptr<Codec<T>> general_codec();

template <class T>
struct PairedCodecs {
  std::shared_ptr<Codec<T>> out;
  std::shared_ptr<Codec<T>> back;
};

/// For two plans that are cut alike, where each use of `back` returns that use of `out` after the
/// periodic convolution `taps` along `axis`.
template <class T>
PairedCodecs<T> paired_codecs(int axis, std::span<const double> taps);

}  // namespace sbx::codec
