// A step's sum may have the round-off of all its sources, which would hide a change of one among
// many. So a store also has sums for each source's amplitudes, or else `StepParts`, and for
// each tile of what the sources make of a state at rest. A resume reads them only where a step's
// sum has moved by as much as one source could. See journal/changes-at-any-size.md. Every call but
// the first two is collective.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "verify/identity.hpp"

namespace sbx::run {

/// Bit 0 is for the amplitudes, or the parts of a `step(n)`, and bit `i + 1` for
/// `SourceMarks::steps[i]`. Each is set if a sum before step `end` has moved that far from the
/// store's `sums`.
std::int64_t find_suspects(const Identity& stored, const StepProjections& now,
                           std::span<const double> sums, std::int64_t end);
/// The difference in the sources of the steps from `first` to `last`.
std::string describe_moved_source(const Identity& stored, std::int64_t first, std::int64_t last);

/// Adds them to the signature. That takes one test step, and up to 64 more if the sources are wide.
void mark_sources(Trial& trial, const Identity& identity, Signature& signature);
void keep_source_marks(const Subject& subject, const Signature& signature, Identity& identity);

class StoredSourceMarks {
 public:
  /// Recalls what those `suspects` need, which a trial cannot.
  StoredSourceMarks(const Subject& subject, const Identity& stored, std::uint64_t suspects);

  /// Sets the difference in `found`, if there is one.
  void compare(Trial& trial, const Signature& signature, std::int64_t steps_done,
               Comparison& found) const;

 private:
  void compare_amplitudes(Trial& trial, std::int64_t steps_done, Comparison& found) const;
  void compare_parts(const Subject& subject, const Signature& signature, std::int64_t steps_done,
                     Comparison& found) const;

  const Identity* stored_;
  const SourceMarks* marks_;
  std::uint64_t suspects_;
  std::vector<double> sums_;  ///< Of the amplitudes, or of the steps' parts.
  std::vector<double> tiles_;
};

}  // namespace sbx::run
