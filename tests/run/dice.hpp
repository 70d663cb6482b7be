// The seeds of a search, and draws from one that are the same with any standard library.
#pragma once

#include <cmath>
#include <cstdint>
#include <cstdlib>
#include <numeric>
#include <random>
#include <sstream>
#include <vector>

namespace sbx::test {

class Dice {
 public:
  explicit Dice(unsigned seed) : random_(seed) {}

  double uniform() { return static_cast<double>(random_() >> 11) * 0x1p-53; }
  double between(double low, double high) { return low + (high - low) * uniform(); }
  bool chance(double share) { return uniform() < share; }
  double scale(double low, double high) { return low * std::pow(high / low, uniform()); }
  std::int64_t count(double low, double high) { return std::llround(scale(low, high)); }
  /// From 0 to `end - 1`.
  std::int64_t below(std::int64_t end) {
    return static_cast<std::int64_t>(uniform() * static_cast<double>(end));
  }

 private:
  std::mt19937_64 random_;
};

/// The first `count`, unless SBX_SEARCH="FIRST COUNT" names others.
inline std::vector<unsigned> seeds(unsigned count) {
  unsigned first = 0;
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* given = std::getenv("SBX_SEARCH")) std::istringstream(given) >> first >> count;
  std::vector<unsigned> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

}  // namespace sbx::test
