// Products with a basis whose even modes are symmetric and whose odd modes are antisymmetric.
// Folding the two halves of a line onto each other halves the work. The last bit of a result may
// differ between CPUs.
#pragma once

#include "codec/kernels/matrix.hpp"

namespace sbx::codec {

/// No line is longer.
inline constexpr int kLongestMirrored = 64;

/// `multiply` for an analysis matrix. `c` may be `b`. If not, any width from `kLanes` on is kept to
/// exactly.
void multiply_folding(Rows<const float> a, Rows<const float> b, Rows<float> c, ProductShape shape);

/// `multiply` for a synthesis matrix. `c` may be `b`.
void multiply_unfolding(Rows<const float> a, Rows<const float> b, Rows<float> c,
                        ProductShape shape);

}  // namespace sbx::codec
