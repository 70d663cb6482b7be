// sbx cannot see what a body reads from memory or files. So a pass is taken to be made from every
// run that had ended on its ranks before it. See journal/what-a-result-is-made-from.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "record/record.hpp"
#include "record/state.hpp"

namespace sbx::run {

/// A run whose steps have counted in this process.
struct EndedRun {
  std::uint64_t store = 0;
  std::string folder{};
  EarlierRun run{};
  Loss allowed{};                  ///< By this start.
  std::uint64_t outer_store = 0;   ///< Of the run in whose loop it ended, if any.
  bool is_newer_than_0_5 = false;  ///< A later release has begun and saved its pass.
  bool has_erased_frames = false;
  /// It comes after the run that asks, which is only being opened again.
  bool is_later = false;
  static auto fields(auto& s) {
    return std::tie(s.store, s.folder, s.run, s.allowed, s.outer_store, s.is_newer_than_0_5,
                    s.has_erased_frames, s.is_later);
  }
};

/// The last `state` stands in for a missing outline. Collective.
ProblemSummary summary_of(const CheckRecord& record, const std::string& fingerprint, State& state);

/// Those of one run. Its `leeway` has them as they were when its steps were taken.
class EarlierRuns {
 public:
  struct Change {
    std::string folder;
    /// Unlike other steps, another run can come at every start.
    enum class Kind : std::uint8_t { other_steps, other_run, other_folder } kind{};
  };

  explicit EarlierRuns(Leeway& leeway) : leeway_(&leeway) {}

  /// Finds this start's, for the run of this `store` and pass. Collective.
  void find(const comm::Communicator& comm, std::uint64_t store, std::uint64_t pass_id);
  /// A run that `is_extended` may go on with others that are.
  [[nodiscard]] std::optional<Change> first_change(bool is_extended) const;
  /// Whether one that the steps were seen to read has lost frames since.
  [[nodiscard]] bool has_erased_input() const;
  /// The steps go with this start's from here on, and with those that it has skipped.
  void adopt();
  /// Before a save.
  void sign();
  /// This run is one of them for all that follow.
  void note_end(EndedRun run) const;

 private:
  [[nodiscard]] std::optional<Change> change_since_0_5() const;

  Leeway* leeway_;
  std::vector<EndedRun> present_;
  std::vector<std::uint64_t> skipped_;  ///< The passes that came before those.
};

}  // namespace sbx::run
