// A run that reads and erases a finished run's frames may go back to a checkpoint that needs them.
// So it holds those erasures, and saves them, until it cannot. See journal/erased-frames-wait.md.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "store/format/records.hpp"

namespace sbx::checkpoint {

class FinishedFrames;

/// What it takes to open a finished run's store without its program.
struct RunAddress {
  std::string folder{};  ///< These two are whole paths.
  std::string archive{};
  std::string fingerprint{};
  int copies = 0;
  std::vector<Item> items{};  ///< Of its state.
  static auto fields(auto& s) {
    return std::tie(s.folder, s.archive, s.fingerprint, s.copies, s.items);
  }
};

struct Erasure {
  std::uint64_t run = 0;
  std::int64_t end_step = 0;  ///< Of that run, over all its passes.
  std::string series{};
  std::int64_t first_step = 0;
  std::int64_t last_step = 0;
  std::int64_t readers_step = 0;  ///< When it came, over all passes.
  bool is_of_inner_run = false;   ///< That run was solved in another's loop.
  bool is_remade = false;         ///< That is the holder's, whose second pass would take it again.
  std::optional<RunAddress> address{};  ///< If that run had a folder.
  /// These two are not stored. It is from an earlier start, and that run has been looked for.
  bool is_inherited = false;
  bool is_sought = false;
  static auto fields(auto& s) {
    return std::tie(s.run, s.end_step, s.series, s.first_step, s.last_step, s.readers_step,
                    s.is_of_inner_run, s.is_remade, s.address);
  }
};

/// One for each run. Only `release` is collective, over the ranks of each finished run.
class HeldErasures {
 public:
  static constexpr std::int64_t kEnd = INT64_MAX;

  void resume(std::vector<Erasure> stored);
  /// For a save.
  const std::vector<Erasure>& seal();
  [[nodiscard]] bool empty() const { return erasures_.empty(); }

  void hold(Erasure erasure, const std::shared_ptr<FinishedFrames>& frames);
  /// These are open in this start, and may be those of a stored erasure.
  void meet(const std::shared_ptr<FinishedFrames>& frames);
  /// Whether the restored steps have erased that frame.
  [[nodiscard]] bool has_inherited(const FinishedFrames& frames, const std::string& series,
                                   std::int64_t step) const;

  /// Takes a call that lists erased frames again.
  void on_undo(std::function<void()> relist) { relists_.push_back(std::move(relist)); }
  /// The run goes back to step 0, or is left unfinished.
  void undo();

  /// Meets the runs that this start has skipped, whose frames were erased before `step`.
  using Open = std::function<std::shared_ptr<FinishedFrames>(const Erasure&)>;
  void open_skipped_runs(std::int64_t step, const Open& open);
  /// Deletes all if `step` is `kEnd`. Otherwise it deletes what was erased before that, of the runs
  /// that a second pass would take again. If one `may_start_over` in this start, they must be
  /// closed.
  void release(std::int64_t step, bool may_start_over);

 private:
  std::vector<Erasure> erasures_;
  std::size_t sealed_ = 0;  ///< So many of them are in a save, and grow no more.
  std::vector<std::shared_ptr<FinishedFrames>> frames_;
  std::vector<std::function<void()>> relists_;
};

}  // namespace sbx::checkpoint
