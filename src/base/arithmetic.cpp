#include "base/arithmetic.hpp"

namespace sbx::base {

// Nested objects switch too, since the client's code may have run in between.
DefaultArithmetic::DefaultArithmetic() {
  std::fegetenv(&clients_);
  std::fesetenv(FE_DFL_ENV);
}

DefaultArithmetic::~DefaultArithmetic() { std::fesetenv(&clients_); }

}  // namespace sbx::base
