#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "launch/membership/knowledge.hpp"
#include "launch/os/stuck_connections.hpp"

namespace sbx::launch {

/// Keeps the last line of a rank's error output, to be quoted on other machines if it fails.
class LastWords {
 public:
  void add(std::string_view output, Time now) {
    for (const char letter : output) {
      if (letter == '\n' || letter == '\r') {
        end_line(now);
      } else if (line_.size() < kMaxText) {
        line_ += static_cast<unsigned char>(letter) < ' ' ? ' ' : letter;
      }
    }
  }

  /// Empty unless the line is recent enough to be about the failure.
  [[nodiscard]] std::string get(Time now) const { return now - said_ < Time{5000} ? last_ : ""; }

  /// Those that Open MPI has told of since the last call.
  std::vector<RemoteEnd> take_failed_connections() { return std::exchange(failed_, {}); }

 private:
  /// Open MPI's own remarks start with "[HOST:PID]", or stand between two rows of dashes.
  void end_line(Time now) {
    std::string line = std::exchange(line_, {});
    if (line.starts_with("----------")) {
      in_remark_ = !in_remark_;
    } else if (in_remark_) {
      if (const auto end = failed_connection(line)) failed_.push_back(*end);
    } else if (!line.empty() && !line.starts_with('[')) {
      last_ = std::move(line);
      said_ = now;
    }
  }

  std::string line_;
  std::string last_;
  Time said_{0};
  bool in_remark_ = false;
  std::vector<RemoteEnd> failed_;
};

}  // namespace sbx::launch
