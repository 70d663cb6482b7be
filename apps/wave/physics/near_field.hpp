// No grid holds a point source's `1 / r`. What is missing would show near the source, and along its
// axes, as a false event at the time of the shot. It follows from the wavelet alone, so under exact
// positions it is added as the traces are written. See journal/false-first-arrival.md.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>

#include "physics/near_field_series.hpp"
#include "problem.hpp"
#include "sbx/traces.hpp"

namespace wave {

class NearField {
 public:
  /// The speeds are at each source's and each receiver's nearest node, in m/s.
  NearField(const Problem& problem, std::span<const double> source_speeds,
            std::span<const double> receiver_speeds);

  /// Weighs pairs of a source and a receiver for about so long, and returns whether all are done.
  bool prepare_for(double seconds);
  /// Whether the rows after so many steps get nothing, and so need no preparing.
  [[nodiscard]] bool has_ended(std::int64_t steps_done) const { return steps_done >= end_step_; }
  /// `table` has the samples of `window`.
  void add_to(sbx::TraceTable& table, const sbx::TraceWindow& window);

 private:
  using Terms = NearFieldSeries::Terms;
  using Receivers = std::map<std::int64_t, Terms>;

  const Problem& problem_;
  std::vector<double> source_speeds_;
  std::vector<double> receiver_speeds_;
  NearFieldSeries series_;
  double end_step_;
  std::size_t sources_done_ = 0;
  /// By a wavelet's `peak_hz` and `delay_s`, by stride and by receiver: the weights of its even
  /// differences. Those span a stride of steps, which bounds their gain.
  std::map<std::pair<double, double>, std::map<std::int64_t, Receivers>> weights_;
};

/// Whether `NearField` leaves such a receiver as it is. At a source the true field is infinite, and
/// positions at their nearest nodes define the traces as those nodes' values.
bool keeps_false_event(const Problem& problem, const Point& source, const Point& receiver);

}  // namespace wave
