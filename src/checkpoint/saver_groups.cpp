// The part of `Saver` that saves a group. Each member commits its share under a new mark, and then
// the leader commits a manifest with those marks, which is what makes the cut count. The steps wait
// for both, which spares a protocol between coordinators. See journal/declared-turns.md.
#include <span>

#include "checkpoint/saver.hpp"
#include "comm/gather.hpp"

namespace sbx::checkpoint {
namespace {

Task<> await_archive(Coordinator& coordinator) { co_await coordinator.archiver().drained(); }

}  // namespace

std::vector<Saver*> Saver::covered_savers() {
  std::vector<Saver*> savers{this};
  for (const OpenRun* run : open_.group()) {
    if (run != &open_ && run->saver() != nullptr && open_.covers(*run))
      savers.push_back(run->saver());
  }
  return savers;
}

// A veto is of the checkpoint that the elder has restored.
std::vector<Neighbour> Saver::elders() {
  std::vector<Neighbour> all = open_.neighbours();
  for (Neighbour& each : all) {
    const Saver* elder = open_.saver_of(each.run);
    if (elder != nullptr && elder->started_ && elder->saved_step_ == elder->resumed_.id.step)
      each.cut_before = elder->resumed_.cut_before;
  }
  return all;
}

// The elder may have ranks that this run cannot call, so each of this run's machines writes to its
// own store. One veto is enough.
void Saver::reject_lost_cut() {
  const auto run =
      session_.from_root<std::optional<std::uint64_t>>([this] { return elder_of_lost_cut_; });
  if (!run) return;
  Saver* elder = open_.saver_of(*run);
  if (elder != nullptr && session_.participant().is_keeper())
    elder->leave_note(Place::machine, veto_name(elder->resumed_.id));
  session_.comm().barrier();
}

// The refusal may reach only some of the ranks, so each writes. One note is enough.
void Saver::note_refusal() {
  if (!started_) return;
  const std::string name = refusal_name({resumed_.incarnation, 0, saved_step_});
  leave_note(Place::machine, name);
  if (session_.settings().has_archive && session_.coordinator() != nullptr)
    leave_note(Place::archive, name);
}

void Saver::leave_note(Place place, const std::string& name) {
  const Task<> put = session_.participant().disks().run(place, &Store::put, name,
                                                        session_.host().random(), Buffer(1));
  comm::wait_until([&] { return put.done(); });
}

void Saver::add_requests(Vote& vote) {
  const double now = now_s();
  turn_s_ = now - std::exchange(turn_began_s_, now).value_or(now);
  if (const std::int64_t every = options_.every_steps; every > 0) {
    vote.save_is_due |= open_.step() / every > saved_step_ / every;
    vote.save_is_near |= (open_.step() + 1) % every == 0;
  }
  vote.has_unsaved_steps |= !open_.is_saved();
  vote.save_is_due |= owes_save_ || (session_.coordinator() != nullptr && is_due_by_clock());
  vote.save_is_awaited |= open_.declared()->owes_cut || inner_.is_asked || inner_.has_new;
  vote.stop |= wants_stop() || leaving_machines_;
  vote.restart |= restart_requested_;
}

// A due save waits for a turn whose steps measure the energy. It also passes over the turn after a
// member's last step, since a resume from there could skip what follows that member's loop.
bool Saver::plan_cut(const Vote& vote) {
  Group& group = *open_.declared();
  const bool stops = (vote.stop || vote.restart) && vote.goes_on;
  const bool is_wanted = (vote.save_is_due || stops) && vote.has_unsaved_steps;
  const bool cuts = vote.save_is_awaited ||
                    (is_wanted && group.expects_cut && vote.goes_on && !vote.has_just_ended);
  group.expects_cut = vote.save_is_near || ((vote.save_is_due || stops) && !cuts);
  group.top_is_saved = !vote.has_unsaved_steps;
  if (stops && (cuts || group.top_is_saved))
    agree_to_stop({.stop = vote.stop, .restart = vote.restart});
  for (Saver* saver : covered_savers()) {
    if (is_wanted && !cuts) saver->inner_.skipped_step = saver->open_.step();
  }
  if (stopping_ && !cuts && group.top_is_saved) stop();
  return cuts;
}

void Saver::dissolve_group() {
  owes_save_ = !everywhere(!owes_save_ && !open_.declared()->owes_cut);
  agree_on_links();
}

void Saver::save_group(const Saver* caller, const Moment& callers) {
  const double began_s = now_s();
  open_.loop().require_whole_group();
  const std::vector<Saver*> savers = covered_savers();
  const auto members = std::span(savers).subspan(1);
  // These may take test steps, so they come before anything has changed.
  std::vector<Moment> moments;
  for (Saver* saver : savers) {
    saver->make_room(Urgency::now);
    moments.push_back(saver == caller ? callers : saver->open_.loop().snapshot().moment);
  }

  const bool has_last_cut = has_saved();
  for (Saver* member : members) {
    member->mark_share(has_last_cut);
    member->open_.name_share();
  }
  agree_on_links();
  share_archived_cuts(members);
  for (std::size_t i = 1; i < savers.size(); ++i) savers[i]->offer({moments[i], {}}, Commit::share);
  bool has_shares = true;
  for (Saver* member : members) has_shares &= member->await_share();

  offer({moments[0], {}}, everywhere(has_shares) ? Commit::counts : Commit::none);
  session_.await();
  Group& group = *open_.declared();
  group.owes_cut = false;
  group.top_is_saved = has_saved();
  open_.set_saved(group.top_is_saved);
  bool is_awaited = false;
  for (Saver* saver : savers) {
    is_awaited |= std::exchange(saver->inner_.awaits_save, false);
    if (saver == this || !group.top_is_saved) continue;
    saver->gauge_.made_save(saver->saved_step_);
    saver->session_.enqueue([](Coordinator& coordinator) { return coordinator.confirm(); });
  }
  // An inner run's stop cannot wait for this run's archive.
  if (!everywhere(!is_awaited)) session_.await(drain);
  for (Saver* saver : savers) saver->note_wait(began_s);
}

void Saver::save_share(const Moment& moment) {
  make_room(Urgency::now);
  mark_share(false);
  offer({moment, {}}, Commit::share);
  await_share();
}

// The checkpoint that the leader's last one names must outlast this one.
void Saver::mark_share(bool leader_has_saved) {
  const OpenRun& leader = open_.leader();
  const Link named{leader.run(), leader.cut().link_to(open_.run()).mark};
  if (Coordinator* coordinator = session_.coordinator())
    coordinator->holds().add(named, leader_has_saved);
  open_.mark_share(resumed_.incarnation.id + ++marks_);
}

bool Saver::await_share() {
  session_.await();
  const bool is_saved = has_saved();
  open_.set_saved(is_saved);
  if (is_saved && session_.settings().has_archive) {
    session_.await(await_archive);
    open_.leader().saver()->archived_shares_[open_.run()] = is_archived();
  }
  return is_saved;
}

bool Saver::has_saved() {
  return session_.from_root<bool>([this] { return !last_save_failed_; });
}

bool Saver::is_archived() {
  return !session_.settings().has_archive || session_.from_root<bool>([this] {
    Coordinator& coordinator = *session_.coordinator();
    return !coordinator.newest() || coordinator.archiver().holds(coordinator.newest()->id());
  });
}

void Saver::share_archived_cuts(std::span<Saver* const> members) {
  const auto archived = session_.from_root<ArchivedCuts>([this] {
    if (!session_.settings().has_archive) return ArchivedCuts{{}, false};
    Coordinator& coordinator = *session_.coordinator();
    ArchivedCuts cuts = coordinator.archiver().archived_cuts();
    // A stop drains it, if this cut fails.
    if (const auto& newest = coordinator.newest()) cuts.cuts.push_back(newest->summary.cut);
    // A member may save its share alone next, and this cut then stays the last.
    cuts.cuts.push_back(open_.cut());
    return cuts;
  });
  for (Saver* member : members) {
    Coordinator* coordinator = member->session_.coordinator();
    if (coordinator != nullptr) coordinator->archiver().partners().note(open_.run(), archived);
  }
}

void Saver::agree_on_links() {
  for (const Link& link : comm::all_gather_lists(session_.comm(), open_.take_news()))
    open_.learn(link);
  if (!open_.cut().is_torn || std::exchange(said_torn_, true) || session_.coordinator() == nullptr)
    return;
  session_.host().say(
      "this run is stepped in turn with one that cannot be saved at the same cut, so after a "
      "failure or a stop they will be refused");
}

void Saver::await_leader() {
  end_ = std::make_shared<End>(End{open_.leader().run()});
  open_.leader().saver()->members_ends_.push_back(end_);
  kept_.on_amend([this] { make_end_count(); });
}

void Saver::make_end_count() {
  Saver* leader = open_.saver_of(end_->leader);
  if (everywhere(!end_->counts && leader != nullptr && !leader->reported_ &&
                 open_.covers(leader->open_))) {
    try {
      if (everywhere(leader->open_.is_sealed())) leader->save_at_seal();
      leader->session_.await();
      end_->counts = end_->is_committed && leader->has_saved();
    } catch (const Error& error) {
      leader->open_.loop().halt(error);
      throw;
    }
  }
  if (Coordinator* coordinator = session_.coordinator())
    coordinator->holds().spare_erased_frames(!end_->counts);
}

void Saver::release_members() {
  for (Saver* saver : covered_savers()) {
    Coordinator* coordinator = saver->session_.coordinator();
    if (saver != this && coordinator != nullptr) coordinator->holds().clear();
  }
}

}  // namespace sbx::checkpoint
