// A run that reads the frames or kept arrays of one that has taken its last step depends on that
// one's pass. If that run is taken again, in its store or in a new one, what the reader has stored
// comes from steps that were given up.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "comm/communicator.hpp"
#include "record/client_data.hpp"
#include "record/request.hpp"

namespace sbx::run {

/// One for each run. They know each other within a process.
class Dependencies {
 public:
  /// Collective. The inputs of the run in `folder` are noted in its `leeway`.
  Dependencies(const comm::Communicator& comm, const std::filesystem::path& folder, Leeway& leeway);
  Dependencies(const Dependencies&) = delete;
  Dependencies& operator=(const Dependencies&) = delete;
  ~Dependencies();

  [[nodiscard]] std::string folder() const { return folder_; }
  /// The program is calling this run. What other threads read meanwhile is not its input.
  void note_call() { thread_ = std::this_thread::get_id(); }
  /// This run has been restored, or has gone back to step 0.
  void note_pass(const Pass& pass);
  /// It is at its end, and has frames or kept arrays that a later run may read. It had given up
  /// `first_result` steps when it first got there.
  void note_results(std::int64_t first_result) const;
  /// See `Input::results`.
  void note_digest(std::uint64_t results) const;
  /// It has ended at that step, which is 0 if it grows window by window.
  void note_end(std::int64_t step) const;
  /// Its store is from before 0.4, and names no inputs. So it may have read any run that is still
  /// open and has results, as that was at its first finish. Collective.
  void assume_open_runs();
  /// It stores nothing more that could depend on what is read.
  void note_finish();
  /// One of its results is being read. Every unfinished run on the same ranks and thread may use
  /// that. `array` is empty unless it is a kept one, and `step` is this run's.
  void note_read(const std::string& array, std::optional<std::int64_t> frame,
                 std::int64_t step) const;
  /// The step that each of its kept arrays counts for, now and later.
  void note_arrays(std::shared_ptr<const std::map<std::string, std::int64_t>> steps) const;

  /// Its problem, if that is known, and its `Bytes`.
  void note_problem(const std::optional<Outline>& outline, std::span<const ClientData> bytes) const;
  /// Once, at the restore of a run with these `bytes`.
  void find_forerunners(std::span<const ClientData> bytes);
  /// The steps from here on go with those.
  void adopt_forerunners() { leeway_->forerunners = forerunners_; }

  /// Before a save. A program that removes its inputs itself works them out again after a restart,
  /// so their new stores are no sign of a change. Collective.
  void note_removals();

  /// Why steps with that `leeway` are out of date for this run, or nothing.
  [[nodiscard]] std::string why_stale(const Leeway& leeway) const;
  /// Whether they are that, or come from inputs that the program works out in each start.
  /// Collective.
  [[nodiscard]] bool may_have_changed() const;
  /// Whether this start has skipped a run that came before this one, and that its steps have read.
  /// Collective.
  [[nodiscard]] bool lacks_input() const;
  /// The folder of a run whose frames the restored steps have read, and that has taken more steps
  /// since. A run that `reads_on` needs no new pass if it reads them in rising order. From here on
  /// the steps go with those runs as they are.
  [[nodiscard]] std::string take_extended_input(bool reads_on);
  /// A refusal if another run seems to have taken the place of one whose results the restored
  /// steps have read, or nothing. That may be only this start's whim, so no steps are given up.
  [[nodiscard]] std::string why_displaced() const;
  /// Why the restored steps may be out of date, if they came after a read of another problem's
  /// results than this start has read. Else nothing.
  [[nodiscard]] std::string why_early_read_is_stale() const;
  /// A refusal if a kept array that they have read has been replaced in later steps of its run.
  /// Collective.
  [[nodiscard]] std::string why_overtaken() const;
  /// That is no fault in this start, whose steps go with the arrays as they are now. Call it on all
  /// ranks.
  void follow_replaced_arrays();
  /// Whether they were read from a folder that this process has not used, nor taken its pass from,
  /// though it has run others. Such steps of another folder's run may have had other inputs.
  [[nodiscard]] bool are_foreign(const Leeway& leeway) const;

 private:
  /// This run has read a kept array, from the pass that it had read before or from another.
  void note_recall(Recall recall, bool is_same_pass) const;
  [[nodiscard]] bool is_foreign(const Input& input) const;
  /// The folder of a run that has another problem than this one had, in its place. It may be empty.
  [[nodiscard]] std::filesystem::path successor_of(const Forerunner& old) const;

  const comm::Communicator* comm_;
  std::filesystem::path folder_;  ///< As rank 0 has it.
  Leeway* leeway_;
  std::optional<Pass> pass_;
  std::vector<Forerunner> forerunners_;  ///< In this start.
  std::int64_t open_ = 0;                ///< Orders the process's restores.
  std::atomic<std::thread::id> thread_ = std::this_thread::get_id();
  bool follows_ = false;  ///< See `follow_replaced_arrays`.
};

}  // namespace sbx::run
