// A launcher's restart of a long run does not list the amplitudes of all steps. It holds a sample
// of the stored steps to the store, and each later step just before it is taken. So every step of
// the run has the amplitudes that the store knows, on every rank. `Checks` lists all of them as
// soon as one differs, or else once before the run ends. See journal/listing-the-sources.md.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "verify/amplitudes.hpp"

namespace sbx::run {

/// Every call is collective, and all ranks call `sources` for the same steps.
class SourceWatch {
 public:
  /// A shorter run is listed whole, which costs little more than the sample.
  static constexpr std::int64_t kLeastSteps = 2048;

  /// `subject` must outlive it. The store has marked the amplitudes of all its steps.
  SourceWatch(const Subject& subject, const Identity& stored, std::int64_t restored_steps);

  [[nodiscard]] std::int64_t restored_steps() const { return restored_steps_; }
  /// Whether all ranks have the store's amplitudes in the sample, which has the first steps to
  /// come.
  [[nodiscard]] bool has_stored_sample(Trial& trial);
  /// The same for step `n`, which is about to be taken. As a rule it waits for no rank.
  [[nodiscard]] bool has_stored_step(std::int64_t n);

 private:
  /// Adds this rank's mark of step `n` to `extremes_`, and on rank 0 the store's too.
  void note(std::int64_t n, std::span<const double> amplitudes);
  [[nodiscard]] bool do_extremes_meet() const;
  void list_batch();

  const Subject* subject_;
  std::int64_t restored_steps_;
  AmplitudeMarks marks_;
  std::size_t sources_;
  std::vector<double> stored_sums_;  ///< On rank 0.
  std::vector<std::int64_t> sample_;
  /// Steps from `first_` up to `agreed_end_` are the store's. Those up to `listed_end_` are in the
  /// reduction that is under way.
  std::int64_t first_;
  std::int64_t agreed_end_;
  std::int64_t listed_end_;
  /// For each listed step, the highest of the marks' lower limits, and minus the lowest upper one.
  std::vector<double> extremes_;
  comm::Request reduction_;
};

}  // namespace sbx::run
