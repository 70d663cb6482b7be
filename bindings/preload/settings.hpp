// What the user states in the environment. docs/preload.md lists the variables.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sbx/options.hpp"

namespace sbx::preload {

struct Settings {
  Compress compress = Compress::automatic;
  double relative_error =
      0;  ///< The error's rms over the rms of the call's values. 0: none stated.
  double absolute_error = 0;  ///< Of each real. 0: none stated.
  /// The size of the reals that `MPI_BYTE` stands for. 0: none stated, so bytes are left alone.
  int bytes_hold = 0;
  std::optional<std::int64_t> memory_bytes;
  /// Rows and reals a row, of the planes that flat blocks are made of.
  std::vector<std::array<std::int64_t, 2>> planes;
  /// The variables as they were given, for ranks to compare.
  std::string text;

  [[nodiscard]] bool lossy() const { return relative_error > 0 || absolute_error > 0; }
};

/// Throws `Exit::bad_input` on a value that makes no sense.
Settings settings_from_environment();

}  // namespace sbx::preload
