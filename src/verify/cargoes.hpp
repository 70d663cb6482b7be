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
  /// Counts step `n` among those.
  void expect(std::int64_t n, std::int64_t like) { expected_[like].push_back(n); }

 private:
  [[nodiscard]] exchange::Cargo cargo_of(std::int64_t n) const;

  const LocalSteps* steps_;
  std::map<std::int64_t, std::vector<exchange::Cargo>> known_;
  std::map<std::int64_t, std::vector<std::int64_t>> expected_;
};

/// Has step `n` priced by itself, or makes the run exact if there are too many such.
void note_other_cargo(Findings& findings, std::int64_t n);

/// A client's word that its steps are alike does not say what each use of a plan carries. This
/// extends `findings.preview` to `end`, and returns the steps that need new prices. Collective.
std::vector<std::int64_t> preview_cargoes(const LocalSteps& steps, Findings& findings,
                                          std::int64_t end);

}  // namespace sbx::run
