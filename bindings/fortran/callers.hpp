// Whether sbx would see the `free` that ends a compiler's copy. See journal/fortran-heap-copies.md.
#pragma once

#include <string>

namespace sbx::bindings {

/// Whoever makes a copy frees it, and is among the callers while it lives. This names the program
/// or library of a Fortran caller whose calls of `free` pass sbx by, if there is one.
std::string caller_with_unseen_frees();

}  // namespace sbx::bindings
