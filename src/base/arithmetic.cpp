#include "base/arithmetic.hpp"

namespace sbx::base {
namespace {

/// Only the outermost object pays for the switch.
thread_local int depth = 0;

}  // namespace

void DefaultArithmetic::enter() {
  if (depth++ > 0) return;
  std::fegetenv(&clients_);
  std::fesetenv(FE_DFL_ENV);
}

void DefaultArithmetic::leave() {
  if (--depth == 0) std::fesetenv(&clients_);
}

}  // namespace sbx::base
