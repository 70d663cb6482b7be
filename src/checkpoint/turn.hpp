// Which of a thread's runs are stepped in turn, and where in the client's loop they can be saved as
// one. It only watches the order of this rank's calls. See journal/one-cut-for-runs-in-turn.md
// and journal/ends-of-runs-in-turn.md.
#pragma once

#include <exception>
#include <filesystem>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "checkpoint/format/cut.hpp"
#include "checkpoint/loop.hpp"

namespace sbx::checkpoint {

class Saver;

/// One run's part in that. Two runs are *partners* once both have been stepped since both began.
/// Partners form a *group*, whose eldest is restored first, and so decides where all resume.
class Turn {
 public:
  /// What a run does when its save is due. Where ranks differ, the last in this order holds.
  enum class Role : std::uint8_t {
    alone,  ///< It has no partner.
    cut,    ///< It saves the whole group.
    aside,  ///< It saves itself, which counts only once the eldest has saved too.
    wait,   ///< This is the middle of a turn.
    apart,  ///< It saves itself, since the group has no cut.
  };

  struct Beginning {
    Loop* loop = nullptr;
    Saver* saver = nullptr;  ///< Null if it saves no checkpoints.
    std::uint64_t run = 0;
    std::int64_t step = 0;
    Cut cut{};
    std::filesystem::path folder{};  ///< Absolute, or empty.
  };

  /// What a start's first step in a loop on `end_step` did to this rank's arrays, before and after
  /// another run's first `step`.
  struct FirstStep {
    std::optional<std::uint64_t> digest{};  ///< At the restore, and then at that call.
    std::int64_t watcher = 0;               ///< When that run began.
    bool had_begun = false;
    bool went_on = false;
  };

  /// The run's `ranks` are those of the world, sorted.
  explicit Turn(std::vector<int> ranks);
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;
  ~Turn();

  /// What a checkpoint must fit.
  [[nodiscard]] std::vector<Neighbour> neighbours() const;
  /// Of one of those, if it saves.
  [[nodiscard]] Saver* saver_of(std::uint64_t run) const;
  /// This and `note_step` throw `Exit::bad_input` if the program does not go on from the cut.
  void begin(Beginning beginning);
  /// The run has given up its steps, and stands at step 0.
  void note_going_back();
  /// The restored run is where it goes on from. Throws `Exit::bad_input` if runs that took turns
  /// are in different passes, unless `left_behind` can mend that, or if a finished one's partner
  /// has been replaced.
  void require_one_pass();
  /// For a run that ends short of its last step. Throws `Exit::bad_input` if it stands in for the
  /// partner of a run that has finished.
  void require_no_finished_partner() const;
  /// For a loop on `end_step` that has resumed at its last step, and was not finished. It takes no
  /// step that could be refused. Throws `Exit::bad_input` if it was saved apart from its partners.
  void require_whole_last_turn() const;
  /// Its checkpoint is from before there were cuts, so it tells of no partner that it had.
  void note_old_checkpoint() { is_old_ = true; }
  /// The loops of these partners ended at the cut that it has resumed at, so it may go on with
  /// others.
  void note_ended_partners(std::vector<std::uint64_t> runs) { ended_partners_ = std::move(runs); }
  /// Those of them that are not open.
  [[nodiscard]] std::vector<std::uint64_t> skipped_partners() const;
  /// The client has called for a step, or has ended one.
  void note_call();
  /// That call takes or has taken a step, the one that leads to `step`.
  void note_step(std::int64_t step);
  /// That call returns to the client.
  void note_stepped() { is_in_call_ = false; }
  /// That call has found the pass at its end.
  void note_end() {
    has_ended_ = true;
    is_in_call_ = false;
  }
  /// The run is back at its first step, with those of `alternating()` or without any.
  void note_second_pass(bool with_partners);
  /// An exception has ended the run.
  void note_failure() { thread_->failure = ++thread_->clock; }
  /// Whether another run has failed since this one took its last step, and none has begun since.
  [[nodiscard]] bool is_cut_short() const {
    return !has_ended_ && last_call_ > 0 && thread_->failure > last_call_;
  }
  /// Whether an exception has left the client's loop since the last step of a run of the group, and
  /// is still under way or being handled.
  [[nodiscard]] bool is_interrupted();
  /// The run takes no more steps. `is_saved` says that a checkpoint has its last.
  void leave(bool is_saved);

  /// The eldest first. It always has this run.
  [[nodiscard]] std::vector<Turn*> group();
  /// Whether it or a partner has this many ranks.
  [[nodiscard]] bool group_spans(int ranks) {
    return std::ranges::any_of(group(),
                               [=](auto* run) { return std::ssize(run->ranks_) == ranks; });
  }
  /// The runs that have taken turns with this one or with each other, in any start, if they have
  /// not ended and this run can call them.
  [[nodiscard]] std::vector<Loop*> alternating();
  /// Its own partners, if they have not found their ends.
  [[nodiscard]] std::vector<Turn*> going_partners() const;
  /// The other runs that have begun and not ended.
  [[nodiscard]] std::vector<Turn*> live_runs() const;
  /// By the word of either.
  [[nodiscard]] bool took_turns_with(const Turn& other) const;
  /// Whether it comes before the other in a turn, and has stepped since that one did.
  [[nodiscard]] bool is_turn_ahead_of(const Turn& other) const {
    return place_ < other.place_ && last_step_call_ > other.last_step_call_;
  }
  /// The runs that have begun and not ended, if they are no partners and this run can call them.
  [[nodiscard]] std::vector<Loop*> other_open_runs() const;
  /// The open runs that save, and have not been called since this one began, if it has.
  [[nodiscard]] std::vector<Turn*> enclosing_runs() const;
  /// Those of them whose loops have not ended.
  [[nodiscard]] std::vector<Turn*> outer_runs() const;
  /// Whether it has been stepped in this start.
  [[nodiscard]] bool has_stepped() const { return last_call_ > 0; }
  /// Whether it is in a call of `step` or `end_step`, and no earlier one has found its end.
  [[nodiscard]] bool is_stepping() const { return is_in_call_ && !has_ended_; }
  /// Whether it has not found its end, and has taken a step since the last of a partner that is now
  /// in a call.
  [[nodiscard]] bool has_stepped_since_caller();
  /// Throws `Exit::bad_input` if the cut that it has resumed at is in a call that is yet to come.
  void require_leader_first();
  /// When it began, by `clock`.
  [[nodiscard]] std::int64_t began() const { return began_; }
  /// Those that must go back to step 0, since runs that took turns have resumed in different
  /// passes.
  [[nodiscard]] std::vector<Loop*> left_behind();
  /// Whether a run that sbx drives takes turns with this one, and has more ranks than it.
  [[nodiscard]] bool has_wider_partner();
  /// Whether a run that took turns with this one has ended, so that only a new start takes it back.
  [[nodiscard]] bool has_lost_partner() const { return has_lost_partner_; }
  /// The runs that have ended in turn with this one or a partner, and are not open on this rank. It
  /// is empty if no other run would go back with this one.
  [[nodiscard]] std::vector<std::uint64_t> unopened_partners();
  /// Whether a run of the group has taken its last step before the others, and no cut has that
  /// step. It may be finished in the middle of a turn, where the others cannot be saved. So a cut
  /// may also be due before a run's last step.
  [[nodiscard]] bool needs_last_cut();
  void note_save();
  /// The present call has had its chance to save.
  void note_cut_passed();
  /// This run's step at the group's last cut, or 0 if that cut needs no save.
  [[nodiscard]] std::int64_t step_at_last_cut();
  /// Whether the group stands at a cut, where its memory may not change.
  [[nodiscard]] bool is_sealed();
  /// A refusal if it has on this rank, or nothing.
  [[nodiscard]] std::string why_seal_is_broken();
  /// Whether any run of the thread has begun and not ended.
  [[nodiscard]] bool is_any_live() const {
    return std::ranges::any_of(thread_->runs, &Turn::is_live_);
  }
  /// Whether sbx takes its steps.
  [[nodiscard]] bool is_driven() const { return loop_ != nullptr && loop_->position().is_driven; }
  /// It moves on with each call of any run.
  [[nodiscard]] std::int64_t clock() const { return thread_->clock; }
  /// Whether the steps since the group's last cut have shown that it was not at the top of the
  /// loop.
  [[nodiscard]] bool was_cut_mid_turn() const { return was_cut_mid_turn_; }
  /// Whether a partner has yet to take or to end its step of this turn. It only chooses when to
  /// save.
  [[nodiscard]] bool is_mid_turn();
  [[nodiscard]] FirstStep first_steps_of_partners();
  /// They were all taken before this run's `step`, which therefore is not the top of the loop.
  void note_call_within_a_step() { comes_within_a_step_ = true; }
  /// `is_forced` if the save cannot wait.
  [[nodiscard]] Role role(bool is_forced);
  /// The same for a sealed group, which can be saved where it stands.
  [[nodiscard]] Role role_at_seal();
  /// The partners that have all this run's ranks and are not at their end.
  [[nodiscard]] std::vector<Saver*> wider_partners() const;
  /// Whether a stop would leave ranks of another run behind. That one hears of it too.
  [[nodiscard]] bool leaves_stop_to_another(bool partners_only) const;

  /// Gives the group's next checkpoints one mark. `is_last` if this run ends with them.
  void mark_cut(std::uint64_t mark, bool is_forced, bool is_last);
  /// Gives this run's next checkpoint a mark that the eldest lacks.
  void mark_aside(std::uint64_t mark);
  /// Gives a mark to the last checkpoint of a run whose group has no cuts, and to the others' next.
  void mark_end_apart(std::uint64_t mark);
  /// The next checkpoint is of this run alone.
  void mark_alone() { cut_.next = 0; }

  /// The links that have changed on this rank. Ranks outside a partner do not see it.
  std::vector<Link> take_news();
  [[nodiscard]] bool has_news() const { return !news_.empty(); }
  void learn(const Link& link);

  [[nodiscard]] const Cut& cut() const { return cut_; }
  [[nodiscard]] std::uint64_t run() const { return run_; }
  /// The step that the run has taken or is taking.
  [[nodiscard]] std::int64_t step() const { return goal_; }
  [[nodiscard]] Saver* saver() const { return saver_; }
  [[nodiscard]] Loop& loop() const { return *loop_; }
  [[nodiscard]] bool covers(const Turn& other) const;

 private:
  struct Thread {
    std::vector<Turn*> runs;   ///< In the order in which they began.
    std::int64_t clock = 0;    ///< Counts their beginnings and calls.
    std::int64_t failure = 0;  ///< When a run last failed, unless one has begun since.
  };

  std::vector<Turn*> connected(const std::function<bool(const Turn&, const Turn&)>& are_tied);
  [[nodiscard]] bool is_partner(const Turn& other) const;
  [[nodiscard]] bool alternates_with(const Turn& other) const;
  /// Whether the other has gone back to step 0 without this run.
  [[nodiscard]] bool is_behind(const Turn& other) const;
  /// Whether a call of the other can take this run back, unseen by the client's loop.
  [[nodiscard]] bool can_follow(const Turn& other) const;
  [[nodiscard]] bool is_resting() const;
  /// For the first run of a turn: whether its call is the top of the loop.
  [[nodiscard]] bool begins_turns() const;
  /// Those of the group that are still being stepped, in the order of a turn.
  [[nodiscard]] std::vector<Turn*> order_of(std::vector<Turn*> group) const;
  [[nodiscard]] bool has_cuts(const std::vector<Turn*>& group) const;
  [[nodiscard]] const Turn* find(std::uint64_t run) const;
  void require_one_cut(const std::vector<Turn*>& group) const;
  void require_own_partner(const Turn& other) const;
  void note_meeting(const Turn& other);
  void require_no_lone_finished_run() const;
  /// Whether they were saved together, or each with the same third run.
  [[nodiscard]] bool was_saved_with(const Turn& other) const;
  /// Whether it was at its last step, or had ended for good, when it resumed.
  [[nodiscard]] bool resumed_finished() const;
  /// Whether this run has finished in turn with another that had the folder which `other` has now.
  [[nodiscard]] bool had_partner_in_place_of(const Turn& other) const;
  void note_folder_of(const Turn& partner);
  void watch_first_steps();
  void note_cut();
  [[nodiscard]] bool stands_as_cut() const;
  void take_place();
  void note_streak();
  void note_place(const std::vector<Turn*>& group, std::int64_t previous_call);
  void join_passes();
  void tell(const Link& link);
  void tear();

  std::shared_ptr<Thread> thread_;
  Loop* loop_ = nullptr;
  Saver* saver_ = nullptr;
  std::vector<int> ranks_;
  std::uint64_t run_ = 0;
  std::filesystem::path folder_;
  Cut cut_;
  Cut resumed_cut_;
  std::vector<Link> news_;
  std::vector<const Turn*> alternates_;
  /// Of its `Bytes`, if a cut has its last step.
  std::optional<std::uint64_t> digest_at_last_cut_;
  /// Those that it was saved with, and that this start has not opened beside it.
  std::vector<std::uint64_t> absent_partners_;
  std::vector<std::uint64_t> ended_partners_;
  FirstStep first_step_;
  std::int64_t resumed_step_ = 0;
  std::int64_t step_at_last_cut_ = 0;
  std::int64_t goal_ = 0;  ///< The step that the last call leads to.

  // At the last call, since a whole loop may run in a handler.
  std::exception_ptr handled_;
  int uncaught_ = 0;

  // By the thread's clock, and 0 for never.
  std::int64_t began_ = 0;
  std::int64_t first_call_ = 0;
  std::int64_t place_ = 0;  ///< Orders a turn: the first call, or when a new run took the lead.
  std::int64_t last_call_ = 0;
  std::int64_t last_step_call_ = 0;  ///< The last that took or ended a step.

  // In calls. A streak is of this run's with no partner's between, and a wait is the reverse.
  std::int64_t streak_ = 0;
  std::int64_t longest_streak_ = 0;  ///< Of recent turns.
  std::int64_t turns_since_longest_ = 0;
  std::int64_t wait_ = 0;
  std::int64_t longest_wait_ = 0;

  bool began_at_first_step_ = false;  ///< As of its first call.
  bool is_old_ = false;
  bool has_begun_ = false;
  bool is_live_ = false;
  bool is_in_call_ = false;  ///< Of `step` or `end_step`.
  bool comes_within_a_step_ = false;
  bool has_ended_ = false;
  bool has_ended_a_turn_ = false;  ///< By `end_step`, in this start.
  bool has_met_a_save_ = false;    ///< The group has saved since this run's last step.
  bool has_lost_partner_ = false;
  bool has_cut_ = false;      ///< Its last `end_step` was taken for the end of a turn.
  bool is_followed_ = false;  ///< Another has been stepped after it in the same turn.
  bool was_cut_mid_turn_ = false;
};

}  // namespace sbx::checkpoint
