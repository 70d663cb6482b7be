// sbx cannot see what a body reads from memory or files. So a pass is taken to be made from every
// run that had ended on its ranks before it, on any thread. See
// journal/what-a-result-is-made-from.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "record/record.hpp"

namespace sbx::run {

/// A run whose steps have counted in this process.
struct EndedRun {
  std::uint64_t store = 0;
  std::string folder{};
  EarlierRun run{};
  Loss allowed{};                  ///< By this start.
  std::uint64_t outer_store = 0;   ///< Of the run in whose loop it ended, if any.
  bool is_newer_than_0_5 = false;  ///< A later release has begun and saved its pass.
  bool saves = true;
  bool has_steps_since_0_5 = false;
  bool grows_by_windows = false;
  bool has_lost_frames = false;  ///< They are erased, and it does not make them again by itself.
  /// It comes after the run that asks, which is only being opened again.
  bool is_later = false;
  std::uint64_t noise = 0;  ///< A digest of this rank's last state, if it is lossy and unsaved.
  bool follows_a_change = false;  ///< See `Leeway`.
  /// Holds only within its process, which numbers the runs as they are made.
  std::int64_t number = 0;
  /// It was made after the restore of the run that asks, and so may be part of that one's loop.
  bool may_be_inner = false;
  static auto fields(auto& s) {
    return std::tie(s.store, s.folder, s.run, s.allowed, s.outer_store, s.is_newer_than_0_5,
                    s.saves, s.has_steps_since_0_5, s.grows_by_windows, s.has_lost_frames,
                    s.is_later, s.may_be_inner);
  }
};

/// Those of one run. Its `leeway` has them as they were when its steps were taken.
class EarlierRuns {
 public:
  struct Change {
    std::string folder;
    /// All but the first two can come at every start.
    enum class Kind : std::uint8_t { other_steps, added_run, other_run, other_folder, skipped_run };
    Kind kind{};
  };
  /// Which ways for a job to grow are no change.
  struct Spared {
    bool further_steps = false;
    bool further_windows = false;  ///< See `Leeway::grows_by_windows`.
    bool added_runs = false;
    bool skipped_runs = false;
  };

  explicit EarlierRuns(Leeway& leeway);

  /// Whether the process takes no more runs that have no store.
  [[nodiscard]] static bool is_full();
  struct Noise {
    double tolerance = 0;  ///< The highest.
    std::uint64_t digest = 0;
  };
  /// Of those that were lossy and save nothing, and so may have other noise in each start.
  [[nodiscard]] static Noise unsaved_noise();
  /// Whether the run of that `Handed::origin` saves nothing.
  [[nodiscard]] static bool is_unsaved(std::uint64_t origin);
  [[nodiscard]] static bool has_ended(std::uint64_t store);
  /// Finds this start's, for the run of this `store` and pass. Collective.
  void find(const comm::Communicator& comm, std::uint64_t store, std::uint64_t pass_id);
  /// Adds those that have ended since, but not in turn with its `leader`. Collective.
  void find_late(const comm::Communicator& comm, std::uint64_t store, std::uint64_t pass_id,
                 std::uint64_t leader);
  [[nodiscard]] std::optional<Change> first_change(const Spared& spared) const;
  /// The folder of a late one that has changed.
  [[nodiscard]] std::optional<std::string> late_change(const Spared& spared) const;
  /// Whether one that the steps were seen to read has lost frames since.
  [[nodiscard]] bool has_lost_input() const;
  /// The steps go with this start's from here on, and with those that it has skipped.
  void adopt();
  /// The program has said that its steps need none of those that this start has left out.
  void release_skipped();
  /// Before a save.
  void sign();
  /// This run is one of them for all that follow.
  void note_end(EndedRun run) const;

 private:
  [[nodiscard]] std::optional<Change> change_since_0_5(const Spared& spared) const;
  [[nodiscard]] bool is_input(const EarlierRun& run) const;
  /// Those of all ranks that are not `present_` yet. Collective.
  [[nodiscard]] std::vector<EndedRun> gather(const comm::Communicator& comm, std::uint64_t store,
                                             std::uint64_t pass_id) const;

  Leeway* leeway_;
  std::int64_t number_;
  std::int64_t runs_at_restore_ = 0;  ///< It is 0 until then.
  bool is_of_0_5_ = false;
  std::vector<EndedRun> present_;
  std::vector<std::uint64_t> skipped_;  ///< The passes that came before those.
};

/// By `SBX_INDEPENDENT_RUNS`. Collective.
bool are_all_independent(const comm::Communicator& comm);

}  // namespace sbx::run
