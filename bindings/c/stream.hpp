#pragma once

#include "c/handles.hpp"
#include "sbx/stream.h"
#include "sbx/stream.hpp"

namespace sbx::bindings {

inline Stream& stream_of(sbx_stream* stream) {
  return required(reinterpret_cast<Stream*>(stream), "the stream");
}

}  // namespace sbx::bindings
