#include "base/arithmetic.hpp"

namespace sbx::base {
namespace {

/// Only the outermost object pays for the switch.
thread_local int depth = 0;

}  // namespace

DefaultArithmetic::DefaultArithmetic() {
  if (depth++ > 0) return;
  std::fegetenv(&clients_);
  std::fesetenv(FE_DFL_ENV);
}

DefaultArithmetic::~DefaultArithmetic() {
  if (--depth == 0) std::fesetenv(&clients_);
}

}  // namespace sbx::base
