// Nothing holds a periodic box's mean in place, so round-off makes it drift as steps^1.5. The
// energy norm cannot see that, but every trace does. The true mean follows from the sources alone:
// the second difference of `sum(u / c^2)` is their force. So it is put back now and then.
#pragma once

#include <cstdint>
#include <vector>

#include "problem.hpp"
#include "sbx/state.hpp"
#include "team.hpp"

namespace wave {

template <class T>
class Offset {
 public:
  Offset(const Team& team, const Problem& problem, const sbx::WavePair<T>& state);

  /// Call it after each step. Collective.
  void hold(std::int64_t steps_done);

 private:
  /// What one source has added to `sum(u / c2_dt2)` after some steps.
  struct Push {
    std::int64_t steps = 0;
    double rate = 0;
    double total = 0;
  };

  [[nodiscard]] double true_sum(std::int64_t steps_done);

  const Team& team_;
  const Problem& problem_;
  sbx::WavePair<T> state_;
  std::vector<Push> pushes_;
  double weight_ = 0;  ///< `sum(1 / c2_dt2)`, once it is needed.
};

}  // namespace wave
