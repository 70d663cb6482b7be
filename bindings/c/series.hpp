#pragma once

#include "c/handles.hpp"
#include "common/any_series.hpp"
#include "sbx/series.h"

namespace sbx::bindings {

inline AnySeries& series_of(sbx_series* series) {
  return required(reinterpret_cast<AnySeries*>(series), "the series");
}

}  // namespace sbx::bindings
