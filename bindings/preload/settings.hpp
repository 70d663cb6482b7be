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
  /// Bounds on a call's rms error over the rms of its values, and on each real's error. Either one
  /// sends several times fewer bytes. They are 0, for none, since THE WHOLE RUN HAS NO BOUND. Set
  /// one for a program that you cannot edit, and can compare with an exact run. See
  /// journal/preload.md.
  double relative_error = 0;
  double absolute_error = 0;
  /// The size of the reals that `MPI_BYTE` stands for, so that those calls are compressed too. It
  /// is 0, for none, since any other bytes would be damaged. Set it if every all-to-all of bytes
  /// holds such reals. See journal/takeover.md.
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
