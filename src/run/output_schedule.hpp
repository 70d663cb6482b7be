// The steps after which a run gives its output. A frame of a series is known by its step, but a
// term of a sum, a stream or a kept array is not. So a store holds a digest of those steps.
#pragma once

#include <cstdint>
#include <string>

#include "record/request.hpp"
#include "run/body.hpp"
#include "sbx/run.hpp"

namespace sbx::run {

class OutputSchedule {
 public:
  /// Throws `Exit::bad_input` for a step under 1.
  void set(OutputSteps steps);

  [[nodiscard]] bool is_empty() const { return steps_.every == 0 && steps_.at.empty(); }
  [[nodiscard]] bool has_every_step() const { return steps_.every == 1; }
  [[nodiscard]] bool has_output_after(std::int64_t steps_done) const;
  [[nodiscard]] std::int64_t first_step() const;
  /// Of the whole schedule, and of the outputs that one step or the first `steps` have.
  [[nodiscard]] std::uint64_t digest() const;
  [[nodiscard]] std::uint64_t digest_of(std::int64_t step) const;
  [[nodiscard]] std::uint64_t digest_up_to(std::int64_t steps) const;

  /// Why the results of so many `steps` are not those that this schedule gives, or nothing.
  [[nodiscard]] std::string why_other(const OutputRecord& stored, bool has_fingerprint,
                                      std::int64_t steps, std::int64_t last_step,
                                      const Body& body) const;
  /// For an extended run whose record does not name its outputs. The list that now has the last
  /// step may have had the old one in its place.
  [[nodiscard]] bool may_have_moved_end(std::int64_t steps, std::int64_t last_step) const;

 private:
  OutputSteps steps_{.every = 1};  ///< `at` is sorted.
};

/// Whether such results go by the steps that had output. A fingerprint says that sums do not,
/// unless the output was seen to change one.
inline bool depends_on_schedule(const OutputRecord& output, bool has_fingerprint) {
  return output.has_streams || output.changes_sums || (output.has_sums && !has_fingerprint);
}

}  // namespace sbx::run
