#include "budget/split.hpp"

#include <cmath>

namespace sbx::budget {
namespace {

double stake(const Claim& claim) { return claim.sensitivity > 0 ? claim.coded : 0; }

}  // namespace

std::vector<double> unit_noise(std::span<const Claim> claims) {
  double stakes = 0;
  for (const Claim& claim : claims) stakes += stake(claim);
  std::vector<double> rms;
  rms.reserve(claims.size());
  // A group with no values gets noise too, since a block with an exact group is exact.
  for (const Claim& claim : claims) {
    const bool lossy = claim.sensitivity > 0 && stakes > 0;
    rms.push_back(lossy ? std::sqrt(claim.values / stakes / claim.sensitivity) : 0);
  }
  return rms;
}

}  // namespace sbx::budget
