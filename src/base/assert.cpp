#include "base/assert.hpp"

#include <fmt/format.h>

#include <cstdlib>

namespace sbx::base {

void broken_invariant(const char* condition, const char* file, int line) {
  fmt::print(stderr, "sbx: {}:{}: `{}` does not hold. This is a bug in sbx; please report it\n",
             file, line, condition);
  std::abort();
}

}  // namespace sbx::base
