// Steps with one answer may still send other data by the same use of a plan, as when two fields
// take turns to go first. Noise is priced by the use, so each such kind of step needs its own
// prices.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "verify/local_steps.hpp"

namespace sbx::run {

class Cargoes {
 public:
  explicit Cargoes(const LocalSteps& steps) : steps_(&steps) {}

  /// Collective. Whether step `n`, which has the answer of step `like`, sends another part of the
  /// state than that, and than all that have been compared with it.
  bool is_new(std::int64_t n, std::int64_t like);

 private:
  [[nodiscard]] exchange::Cargo cargo_of(std::int64_t n) const;

  const LocalSteps* steps_;
  std::map<std::int64_t, std::vector<exchange::Cargo>> known_;
};

}  // namespace sbx::run
