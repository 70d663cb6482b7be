// Writes arrays that are spread over the ranks. The root holds a few megabytes of them at a time.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "output/folder.hpp"
#include "problem.hpp"
#include "sbx/decomposition.hpp"
#include "sbx/run.hpp"
#include "team.hpp"

namespace wave {

class FieldWriter {
 public:
  /// Only the root has a `folder`. Every rank keeps `run` moving while it writes or waits.
  FieldWriter(const Team& team, const OutputFolder* folder, const Problem& problem,
              const sbx::Decomposition& decomposition, sbx::Run& run);

  /// Writes state_STEP.npy from each rank's home box. Collective.
  template <class T>
  void write_state(std::int64_t step, std::span<const T> u, std::span<const T> u_previous) const;

  /// Leaves no state_*.npy in the folder but those of `steps`. Not collective.
  void set_aside_other_states(std::span<const std::int64_t> steps) const;

  /// Writes slice.npy: `u` and `c` on the x-z plane of the first source, thinned. Collective.
  template <class T>
  void write_slice(std::span<const T> u, std::span<const T> c2_dt2) const;

  /// The slice holds every so many nodes along x or z.
  [[nodiscard]] std::int64_t slice_stride(int axis) const;
  [[nodiscard]] std::int64_t slice_y() const;

 private:
  const Team& team_;
  const OutputFolder* folder_;
  const Problem& problem_;
  const sbx::Decomposition& decomposition_;
  sbx::Run& run_;
};

}  // namespace wave
