// The state of sbx/state.hpp, for arrays of any of the four types.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "common/array.hpp"
#include "sbx/export.h"
#include "sbx/run.hpp"

namespace sbx::bindings {

/// For an array that moves. Empty for one that stays.
struct Locate {
  std::function<void*()> now{};
  sbx::Array<float>::Hold hold{};
};

template <class T>
sbx::Array<T> followed(std::span<T> values, const Locate& locate, const std::string& name) {
  if (!locate.now) return values;
  const std::function find = [=] {
    auto* data = static_cast<T*>(locate.now());
    if (data != nullptr || values.empty()) return std::span(data, values.size());
    throw Error(Exit::bad_input, "an array of '" + name + "' has moved to a null pointer");
  };
  return sbx::Array<T>(find, locate.hold);
}

struct AnyField {
  std::string name;
  Array values;
  Index3 grid{};
  Box box{};
  Norm norm = Norm::lossless;
  double bound = 0;
  bool preserve_sum = false;
  Array weights{};
  Locate locate{};
  bool in_space = false;
  Halo halo{};
};

struct AnyWavePair {
  std::string name;
  Array u;
  Array u_previous;
  Array c2_dt2;
  Index3 grid{};
  Box box{};
  std::array<double, 3> spacing_m{};
  double dt_s = 0;
  Locate locate_u{};
  Locate locate_u_previous{};
  Halo halo{};
};

/// What `array` must fill. On a rank with an empty box it may be empty, or have only ghost cells.
SBX_EXPORT Box with_ghosts(const Box& box, const Halo& halo, const Array& array);

SBX_EXPORT void protect(Run& run, const AnyField& field);
SBX_EXPORT void protect(Run& run, const AnyWavePair& pair);
SBX_EXPORT void protect_image(Run& run, const AnyField& image);
SBX_EXPORT void keep(Run& run, const AnyField& field);
SBX_EXPORT void recall(Run& run, const AnyField& field);

}  // namespace sbx::bindings
