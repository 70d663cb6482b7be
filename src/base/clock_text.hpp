#pragma once

#include <fmt/format.h>

#include <cmath>
#include <string>

namespace sbx::base {

/// Such as 1:02:03.
inline std::string clock_text(double seconds) {
  const auto whole = std::llround(seconds);
  return fmt::format("{}:{:02}:{:02}", whole / 3600, whole / 60 % 60, whole % 60);
}

}  // namespace sbx::base
