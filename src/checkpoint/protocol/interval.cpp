#include "checkpoint/protocol/interval.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace sbx::checkpoint {
namespace {

constexpr double kNever = std::numeric_limits<double>::infinity();
/// Divided by the failures, and halved for each of the latest that saved nothing.
constexpr double kFirst_s = 2;
constexpr std::int64_t kMostHalvings = 8;

}  // namespace

// One failure is bad luck, unless it came before any save.
Interval::Interval(double every_s, std::int64_t failures, std::int64_t fruitless)
    : longest_s_(every_s > 0 ? every_s : kNever),
      first_s_(failures > 1 || fruitless > 0
                   ? std::ldexp(kFirst_s / static_cast<double>(failures),
                                -static_cast<int>(std::min(fruitless, kMostHalvings)))
                   : kNever) {}

double Interval::after_s(double age_s, double longest_save_s) const {
  return std::min(longest_s_, std::max({first_s_, age_s / 2, 2 * longest_save_s}));
}

}  // namespace sbx::checkpoint
