#pragma once

#include <cfenv>

#include "base/arithmetic.hpp"

namespace sbx::run {

/// While it lives, this thread has the client's modes, and no thread has a floating-point trap.
/// A solver's threads have modes of their own, so on x86-64 each that traps is let through, and
/// gets its traps back at the end. See journal/bugs/traps-on-other-threads.md.
class NoTraps {
 public:
  explicit NoTraps(const std::fenv_t& clients);
  NoTraps(const NoTraps&) = delete;
  NoTraps& operator=(const NoTraps&) = delete;
  ~NoTraps();

 private:
  base::DefaultArithmetic ours_;
  bool client_traps_ = false;
};

}  // namespace sbx::run
