#pragma once

#include <optional>
#include <string>
#include <thread>

#include "launch/os/files.hpp"

namespace sbx::launch {

/// Gives each start of a command the whole of this process's standard input. A file is rewound, and
/// what comes through a pipe is kept. A terminal is left to its user.
class InputReplay {
 public:
  /// The descriptor for the next start. The last one must have ended.
  int renew();

 private:
  void feed(const std::stop_token& stop, int sink);

  off_t first_offset_ = lseek(STDIN_FILENO, 0, SEEK_CUR);
  std::string heard_;
  std::optional<Pipe> pipe_;
  std::jthread feeder_;
};

}  // namespace sbx::launch
