#pragma once

namespace sbx::base {

constexpr double square(double x) { return x * x; }

}  // namespace sbx::base
