// The part of `Saver` that saves runs that are stepped in turn. All are coded in one call. The
// eldest commits only once the others have, so its manifest is what makes a cut count. The steps
// wait for both, which spares a protocol between coordinators.
#include <span>

#include "checkpoint/saver.hpp"

namespace sbx::checkpoint {
namespace {

Task<> await_archive(Coordinator& coordinator) { co_await coordinator.archiver().drained(); }

Task<> keep_way_back(Coordinator& coordinator) {
  co_await coordinator.archiver().drained();
  coordinator.archiver().partners().keep_cut_before();
}

}  // namespace

Turn::Role Saver::agree_on_role(Urgency urgency) {
  const auto own = static_cast<int>(
      urgency == Urgency::at_seal ? turn_.role_at_seal() : turn_.role(urgency != Urgency::due));
  const auto role = static_cast<Turn::Role>(session_.comm().all_reduce(own, MPI_MAX));
  const bool takes_it_for_the_top =
      role == Turn::Role::cut && urgency == Urgency::due && turn_.is_driven();
  if (!takes_it_for_the_top) return role;
  const Turn::FirstStep seen = turn_.first_steps_of_partners();
  if (everywhere(!seen.had_begun) || !everywhere(!seen.went_on)) return role;
  turn_.note_call_within_a_step();
  return Turn::Role::wait;
}

std::vector<Saver*> Saver::covered_savers() {
  std::vector<Saver*> savers{this};
  for (const Turn* run : turn_.group()) {
    if (run != &turn_ && run->saver() != nullptr && turn_.covers(*run))
      savers.push_back(run->saver());
  }
  return savers;
}

// A veto is of the checkpoint that the elder has restored.
std::vector<Neighbour> Saver::elders() {
  std::vector<Neighbour> all = turn_.neighbours();
  for (Neighbour& each : all) {
    const Saver* elder = turn_.saver_of(each.run);
    if (elder != nullptr && elder->started_ && elder->saved_step_ == elder->resumed_.step)
      each.cut_before = elder->resumed_.cut_before;
  }
  return all;
}

// The elder may have ranks that this run cannot call, so each of this run's machines writes to its
// own store. One veto is enough.
void Saver::veto_lost_cut() {
  const auto run =
      session_.from_root<std::optional<std::uint64_t>>([this] { return elder_of_lost_cut_; });
  if (!run) return;
  Saver* elder = turn_.saver_of(*run);
  if (elder != nullptr && session_.participant().is_keeper()) {
    const Task<> put = elder->session_.participant().disks().run(
        Place::machine, &Store::put, veto_name(elder->resumed_.id), session_.host().random(),
        Buffer(1));
    comm::wait_until([&] { return put.done(); });
  }
  session_.comm().barrier();
}

bool Saver::is_owed_by_partner() const {
  return std::ranges::any_of(turn_.wider_partners(), &Saver::owes_save_);
}

void Saver::save_cut(const Loop::Snapshot& own, Urgency urgency) {
  std::vector<Saver*> savers;
  for (const Turn* run : turn_.group()) savers.push_back(run == &turn_ ? this : run->saver());
  Saver& eldest = *savers.front();
  const bool has_last_cut = eldest.has_saved();
  if (!make_room(savers, urgency)) return fall_behind(own.moment.step);

  const bool is_ending =
      urgency == Urgency::last || (urgency == Urgency::now && turn_.loop().position().is_last);
  const bool ends_mid_turn = is_ending && this == &eldest && !everywhere(!turn_.is_mid_turn());
  // The cut before must be whole in the archive too.
  if (ends_mid_turn) session_.await(keep_way_back);
  // These may take test steps, and stop in them, so they come before anything has changed.
  std::vector<Loop::Snapshot> snapshots;
  for (Saver* saver : savers) {
    snapshots.push_back(saver == this ? own : saver->turn_.loop().snapshot());
    if (urgency != Urgency::due) snapshots.back().between_steps = {};
  }
  for (Saver* saver : std::span(savers).subspan(1)) saver->hold_for(eldest.turn_, has_last_cut);
  turn_.mark_cut(eldest.new_mark(), urgency != Urgency::due, urgency == Urgency::last);
  eldest.share_archived_cuts(std::span(savers).subspan(1));

  // The others save their shares at their next call. A start before then takes the cut before.
  if (ends_mid_turn) {
    for (Saver* saver : std::span(savers).subspan(1)) saver->owes_save_ = true;
    return offer(own, true);
  }
  Shares shares;
  for (std::size_t i = 1; i < savers.size(); ++i) {
    savers[i]->offer(snapshots[i], false);
    shares.push_back(savers[i]->share_ =
                         std::make_shared<Share>(Share{savers[i]->turn_.run(), savers[i]}));
  }
  eldest.offer(snapshots[0], true, std::move(shares));
  if (urgency == Urgency::due || this == &eldest) return;
  eldest.session_.await(drain);
  if (urgency == Urgency::last && eldest.has_saved()) release_holds();
}

void Saver::mark_aside() {
  if (share_) share_->saver = nullptr;
  const Turn& eldest = *turn_.group().front();
  hold_for(eldest, false);
  turn_.mark_aside(new_mark());
}

void Saver::hold_for(const Turn& eldest, bool is_saved) {
  const Link link{eldest.run(), eldest.cut().link_to(turn_.run()).mark};
  if (Coordinator* coordinator = session_.coordinator()) coordinator->holds().add(link, is_saved);
}

void Saver::release_holds() {
  if (Coordinator* coordinator = session_.coordinator()) coordinator->holds().clear();
}

bool Saver::has_saved() {
  return session_.from_root<bool>([this] { return !last_save_failed_; });
}

void Saver::confirm_share() {
  if (!share_ || share_->is_saved.has_value()) return;
  kept_.release_commit();
  session_.await();
  share_->is_saved = has_saved();
  if (!session_.settings().has_archive || !*share_->is_saved) return;
  session_.await(await_archive);
  share_->is_archived = is_archived();
}

bool Saver::is_archived() {
  return !session_.settings().has_archive || session_.from_root<bool>([this] {
    Coordinator& coordinator = *session_.coordinator();
    return !coordinator.newest() || coordinator.archiver().holds(coordinator.newest()->id());
  });
}

bool Saver::are_archived(const Shares& shares) {
  for (const auto& share : shares) archived_partners_[share->run] = share->is_archived;
  return everywhere(std::ranges::all_of(archived_partners_, [](auto& run) { return run.second; }));
}

void Saver::share_archived_cuts(std::span<Saver* const> others) {
  const auto archived = session_.from_root<ArchivedCuts>([this] {
    if (!session_.settings().has_archive) return ArchivedCuts{{}, false};
    Coordinator& coordinator = *session_.coordinator();
    ArchivedCuts cuts = coordinator.archiver().archived_cuts();
    // A stop drains it, if this cut fails.
    if (const auto& newest = coordinator.newest()) cuts.cuts.push_back(newest->summary.cut);
    // The others' next save may be put aside, and this cut then stays the last.
    cuts.cuts.push_back(turn_.cut());
    return cuts;
  });
  for (Saver* saver : others) {
    Coordinator* coordinator = saver->session_.coordinator();
    if (coordinator != nullptr) coordinator->archiver().partners().note(turn_.run(), archived);
  }
}

bool Saver::are_saved(const Shares& shares) {
  bool all = !turn_.was_cut_mid_turn();
  for (const auto& share : shares) {
    if (share->saver != nullptr) share->saver->confirm_share();
    all &= share->is_saved.value_or(false);
  }
  return everywhere(all);
}

void Saver::complete_cut(const Shares& shares) {
  session_.await();
  if (!has_saved()) return;
  for (const auto& share : shares) {
    if (share->saver == nullptr) continue;
    share->saver->gauge_.made_save(share->saver->saved_step_);
    share->saver->session_.enqueue([](Coordinator& coordinator) { return coordinator.confirm(); });
  }
}

void Saver::spread_news() {
  const std::vector<Link> news = turn_.take_news();
  const auto most = session_.comm().all_reduce<std::int64_t>(std::ssize(news), MPI_MAX);
  for (std::int64_t i = 0; i < most; ++i) {
    const auto own = i < std::ssize(news) ? std::optional(news[i]) : std::nullopt;
    for (const auto& link : session_.comm().all_gather(own)) {
      if (link) turn_.learn(*link);
    }
  }
  if (!turn_.cut().is_torn || std::exchange(said_torn_, true) || session_.coordinator() == nullptr)
    return;
  session_.host().say(
      "this run is stepped in turn with one that cannot be saved at the same cut, so after a "
      "failure or a stop they will be refused");
}

void Saver::await_eldest() {
  const auto runs = turn_.group();
  end_ = std::make_shared<End>(End{runs.front()->run()});
  if (Saver* eldest = runs.front()->saver()) eldest->others_ends_.push_back(end_);
  kept_.on_amend([this] { make_end_count(); });
  const auto has_these_ranks = [this](const Turn* run) {
    return run->covers(turn_) && turn_.covers(*run);
  };
  if (everywhere(std::ranges::all_of(runs, has_these_ranks) && !turn_.is_mid_turn()))
    end_->clock = turn_.clock();
}

void Saver::make_end_count() {
  Saver* eldest = turn_.saver_of(end_->eldest);
  if (everywhere(!end_->counts && eldest != nullptr && !eldest->reported_ &&
                 turn_.covers(eldest->turn_) && eldest->turn_.covers(turn_))) {
    try {
      if (everywhere(end_->clock == turn_.clock() && eldest->turn_.is_sealed()))
        eldest->save_at_seal();
      eldest->session_.await();
      end_->counts = end_->is_committed && eldest->has_saved();
    } catch (const Error& error) {
      eldest->turn_.loop().halt(error);
      throw;
    }
  }
  if (Coordinator* coordinator = session_.coordinator())
    coordinator->holds().spare_erased_frames(!end_->counts);
}

void Saver::leave(bool is_saved) {
  if (share_) share_->saver = nullptr;
  const auto runs = turn_.group();
  for (const Turn* run : runs) {
    if (run == &turn_ || run->saver() == nullptr) continue;
    // If this run resumes, they must go back to their last cut with it.
    if (!is_saved) run->saver()->hold_for(turn_, false);
    // A last save that was put aside counts only from the eldest's next.
    if (is_saved && is_aside_ && run == runs.front() && turn_.covers(*run))
      run->saver()->owes_save_ = true;
    if (is_saved && runs.front() == &turn_ && kept_.phase() == Kept::Phase::finished)
      run->saver()->release_holds();
  }
  turn_.leave(is_saved);
}

}  // namespace sbx::checkpoint
