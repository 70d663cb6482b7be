// The part of `Coordinator` that keeps more than the promises need, and gives it up on full disks.
#include "checkpoint/protocol/anchor.hpp"
#include "checkpoint/protocol/coordinator.hpp"

namespace sbx::checkpoint {

void Coordinator::note_result(const Manifest& saved) {
  const Settings& settings = cluster_.settings();
  if (newest_ && settings.outlives(*newest_, saved)) result_ = newest_;
  if (result_ && !settings.outlives(*result_, saved)) result_.reset();
}

Task<> Coordinator::retire() {
  // `end` records it.
  roster_.start.fingerprint = cluster_.settings().fingerprint;
  co_await make_own();
  // A folder that has only fetched its result has had no save to leave a mark.
  if (newest_ && !marked_run_) co_await leave_marks(newest_->id());
  const bool is_archived =
      newest_ && archiver_->holds(newest_->id()) && !cluster_.settings().has_archive_aside;
  if (parent_) {
    if (is_archived) parent_.reset();
    co_await prune();
  }
  if (!newest_ || !cluster_.settings().stage_of(*newest_).is_finished) co_return;
  auto copies = is_archived ? take_back_spread() : spread_state();
  co_await copies;
  if (std::exchange(anchor_, {})) co_await prune();
  if (saved_count_ > 0 && cluster_.settings().stage_of(newest_.value()).has_no_results)
    co_await other_runs_.drop_fallbacks();
}

Task<> Coordinator::spread_state() {
  if (cluster_.spreads_results()) co_await spread(newest_.value().state().id);
}

Task<> Coordinator::take_back_spread() {
  const SetId id = newest_.value().state().id;
  const auto spread = spread_.extract(id);
  if (!spread) co_return;
  const PieceSet counted = replicas_.find(id);
  std::map<int, std::vector<PieceId>> surplus;
  for (int p = 0; p < std::ssize(counted.pieces); ++p) {
    for (const int machine : spread.mapped().pieces[p].holders) {
      if (std::ranges::count(counted.pieces[p].holders, machine) == 0)
        surplus[machine].push_back({id, p});
    }
  }
  if (!surplus.empty()) co_await cluster_.delete_copies(std::move(surplus), Place::machine);
}

Task<bool> Coordinator::spread(SetId id) {
  const Quota quota = cluster_.affordable_for_frames(cluster_.settings().of_kept());
  PieceSet state = spread_.contains(id) ? spread_[id] : replicas_.find(id);
  const Fallback none;
  bool is_spread = true;
  try {
    co_await cluster_.replicate(state, quota, none, Cluster::Origin::holders, 0,
                                cluster_.long_deadline_s());
  } catch (const Error& error) {
    if (error.exit() != Exit::halted) throw;
    is_spread = false;
  }
  spread_[id] = std::move(state);
  co_return is_spread;
}

Task<bool> Coordinator::mend_anchor() {
  std::vector<SetId> sets;
  std::vector<SetId> restored;
  for (const PieceSet& set : anchor_.value().sets)
    (spread_.contains(set.id) ? sets : restored).push_back(set.id);
  auto work = replicas_.mend(std::move(restored), bytes_worth_a_wait(cluster_, *anchor_));
  co_await work;
  for (const SetId& id : sets) {
    if (const bool is_spread = co_await spread(id); !is_spread) co_return false;
  }
  co_return anchor_.has_value();
}

bool Coordinator::is_recent(const std::optional<Manifest>& checkpoint) const {
  return checkpoint && !is_anchor_due(cluster_.settings(), *checkpoint, newest_.value());
}

Task<> Coordinator::tend_anchor() {
  if (expects_restart_) co_return;
  if (const auto& archived = archiver_.value().last_whole(); is_recent(archived)) {
    if (!anchor_ || (is_recent(anchor_) && anchor_->id() > archived->id())) co_return;
    anchor_.reset();
    co_await prune();
    co_return;
  }
  const double began_s = cluster_.world().now_s();
  bool holds = is_recent(anchor_);
  if (holds && !is_anchor_mended_) holds = is_anchor_mended_ = co_await mend_anchor();
  if (holds || cluster_.is_lean()) co_return;
  const bool is_spread = co_await spread(newest_.value().state().id);
  // A stop may have to wait for this, and then for its own save.
  longest_anchoring_s_ = std::max(longest_anchoring_s_, cluster_.world().now_s() - began_s);
  if (!is_spread || cluster_.is_lean()) co_return;
  anchor_ = newest_;
  is_anchor_mended_ = true;
  co_await cluster_.log(Event("checkpoint_anchored", newest_.value().id().step));
  co_await prune();
}

Task<> Coordinator::gather_states() {
  const int copies = cluster_.settings().copies;
  std::map<SetId, PieceSet> states = std::exchange(spread_, {});
  for (auto& state : states) {
    std::vector<Need> needs = needs_of(state.second, {copies, copies});
    auto work = cluster_.shed_copies(std::move(needs), Place::machine);
    co_await work;
  }
}

// A run goes on only if a whole state fits. Disks that take no piece of it have next to no room of
// their own, so then the extra copies must make all of it, or the job would halt without them.
bool Coordinator::could_use_extra_room(const PieceSet* stopped) const {
  if (stopped == nullptr || anchor_ || !newest_) return true;
  if (cluster_.settings().stage_of(*newest_).is_finished) return true;
  const bool is_state = stopped->id == committing_;
  const auto is_placed = [](const PieceEntry& piece) { return !piece.holders.empty(); };
  if (is_state && std::ranges::any_of(stopped->pieces, is_placed)) return true;
  const int copies = cluster_.settings().copies;
  std::int64_t extra_bytes = 0;
  for (const auto& [id, state] : spread_) {
    for (const PieceEntry& piece : state.pieces)
      extra_bytes += piece.size * std::max<std::int64_t>(std::ssize(piece.holders) - copies, 0);
  }
  return extra_bytes >= copies * stored_bytes(is_state ? *stopped : newest_->state());
}

Task<bool> Coordinator::shed_own_extras(const PieceSet* stopped) {
  const bool gathers = (!spread_.empty() || anchor_) && could_use_extra_room(stopped);
  bool turns_lean = cluster_.turn_lean();
  turns_lean |= cluster_.withholds_extras() && !std::exchange(has_shed_kept_, true);
  if (turns_lean) co_await replicas_.shed();
  if (gathers) {
    co_await gather_states();
    if (std::exchange(anchor_, {})) co_await prune();
  }
  co_return turns_lean || gathers;
}

Task<> Coordinator::make_room_for_other_runs() {
  has_shed_kept_ = false;  // A set may have been on its way then.
  co_await shed_own_extras(nullptr);
  other_runs_.retry_for_room();
  other_runs_.maintain_behind();
}

Task<bool> Coordinator::shed(const PieceSet* stopped) {
  if (const bool has_shed = co_await shed_own_extras(stopped); has_shed) co_return true;
  if (const bool has_shed = co_await other_runs_.shed_next(); has_shed) co_return true;
  if (other_runs_.has_repaired()) {
    cluster_.withhold_extras();
    if (const bool has_shed = co_await shed_own_extras(stopped); has_shed) co_return true;
    if (const bool has_undone = co_await other_runs_.undo_repairs(); has_undone) co_return true;
  }
  if (!result_) co_return false;
  const std::int64_t step = result_->id().step;
  if (parent_ && parent_->id() == result_->id()) parent_.reset();
  result_.reset();
  auto note = cluster_.warn(Event("result_given_up", step),
                            "the disks are full, so the result of the earlier pass gives way");
  co_await note;
  co_await prune();
  co_return true;
}

}  // namespace sbx::checkpoint
