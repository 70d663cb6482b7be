#pragma once

#include <cfenv>

namespace sbx::base {

/// While it lives, this thread rounds to nearest, keeps subnormal numbers and traps nothing.
/// Solvers set other modes, but sbx computes with infinities, and both ends of a block must round
/// alike. The client then gets its own modes and flags back.
class DefaultArithmetic {
 public:
  DefaultArithmetic();
  DefaultArithmetic(const DefaultArithmetic&) = delete;
  DefaultArithmetic& operator=(const DefaultArithmetic&) = delete;
  ~DefaultArithmetic();

 private:
  std::fenv_t clients_{};
};

}  // namespace sbx::base
