#pragma once

#include <stdexcept>
#include <string>

#include "sbx/export.h"

namespace sbx {

/// Why a program ends. The values are exit codes, which `sbx node` and `sbx supervise` act on.
enum class Exit : int {
  bad_input = 64,     ///< Wrong options, files or store. Never retried.
  promise_lost = 65,  ///< The run may be outside its tolerance. Never retried.
  fenced = 66,        ///< Another job took the store over. Never retried.
  halted = 70,        ///< A damaged block, a lost peer, failing disks. A restart may cure it.
  run_again = 75,     ///< Stopped on request, or a second pass is due. Give the command again.
};

/// Everything that sbx throws. The message names the cause and, where there is one, the fix.
class SBX_EXPORT Error : public std::runtime_error {
 public:
  Error(Exit exit, const std::string& message) : std::runtime_error(message), exit_(exit) {}
  [[nodiscard]] Exit exit() const noexcept { return exit_; }

 private:
  Exit exit_;
};

}  // namespace sbx
