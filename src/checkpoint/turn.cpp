#include "checkpoint/turn.hpp"

#include <limits>

namespace sbx::checkpoint {
namespace {

/// A run that is left out for this many calls, and for twice as long as ever before, is not waited
/// for.
constexpr std::int64_t kLeastPatience = 64;
/// No run's id has low bits, so in news this one can stand for `Cut::is_torn`.
constexpr std::uint64_t kTorn = 1;

}  // namespace

Turn::Turn(std::vector<int> ranks) : ranks_(std::move(ranks)) {
  thread_local const auto thread = std::make_shared<Thread>();
  thread_ = thread;
}

Turn::~Turn() {
  std::erase(thread_->runs, this);
  for (Turn* other : thread_->runs) std::erase(other->alternates_, this);
}

std::vector<Neighbour> Turn::neighbours() const {
  std::vector<Neighbour> all;
  for (const Turn* other : thread_->runs) all.push_back({other->run_, other->cut_});
  return all;
}

Saver* Turn::saver_of(std::uint64_t run) const {
  const Turn* other = find(run);
  return other != nullptr ? other->saver_ : nullptr;
}

void Turn::note_cut() {
  if (loop_->position().is_last) digest_at_last_cut_ = loop_->digest_of_bytes();
}

bool Turn::stands_as_cut() const {
  return loop_->position().is_last && digest_at_last_cut_ &&
         *digest_at_last_cut_ == loop_->digest_of_bytes();
}

// Only runs on the same ranks count, so that all those ranks decide alike.
bool Turn::needs_last_cut() {
  if (!is_live_) return false;
  auto runs = group();
  std::erase_if(runs, [this](const Turn* run) { return run->ranks_ != ranks_; });
  const auto is_last = [](const Turn* run) { return run->loop_->position().is_last; };
  const auto is_unsaved = [&](const Turn* run) { return is_last(run) && !run->has_met_a_save_; };
  if (std::ranges::any_of(runs, is_unsaved) && !std::ranges::all_of(runs, is_last)) return true;
  // An eldest that is finished in the middle of its last turn may have to go back to the cut
  // before.
  const Turn& eldest = *runs.front();
  const auto has_no_cut = [&](const Turn* run) {
    return run != &eldest && eldest.cut_.link_to(run->run_).mark == 0;
  };
  return eldest.loop_->position().has_one_step_left && std::ranges::any_of(runs, has_no_cut) &&
         runs == group() && has_cuts(runs);
}

void Turn::note_save() {
  if (!is_live_) return;
  for (Turn* run : group()) {
    if (run->ranks_ == ranks_) run->has_met_a_save_ = run->loop_->position().is_last;
  }
}

void Turn::note_cut_passed() {
  const Role own = role(false);
  if (!is_live_ || own == Role::wait) return;
  // No save could have been asked for in a body before the first `end_step`.
  if (!is_driven() && !std::exchange(has_ended_a_turn_, true)) return;
  for (Turn* run : own == Role::apart ? std::vector{this} : group())
    run->step_at_last_cut_ = run->loop_->position().step;
}

bool Turn::is_sealed() {
  return is_live_ && loop_->is_sealed() &&
         std::ranges::none_of(group(), [](auto* run) { return run->loop_->has_open_body(); });
}

std::string Turn::why_seal_is_broken() {
  for (const Turn* run : group()) {
    if (auto why = run->loop_->why_seal_is_broken(); !why.empty()) return why;
  }
  return "";
}

std::int64_t Turn::step_at_last_cut() {
  const auto at = loop_->position();
  return is_sealed() && !at.is_first ? at.step : step_at_last_cut_;
}

void Turn::note_going_back() {
  digest_at_last_cut_.reset();
  step_at_last_cut_ = 0;
  has_met_a_save_ = false;
  for (Link& link : cut_.links) {
    const Turn* other = find(link.run);
    if (link.has_alternated || (other != nullptr && took_turns_with(*other))) ++link.pass;
  }
  join_passes();
}

// A run with no steps has nothing to give up.
void Turn::join_passes() {
  for (Turn* run : thread_->runs) {
    for (const Turn* other : thread_->runs) {
      if (!run->is_behind(*other) || !run->loop_->position().is_first) continue;
      Link link = run->cut_.link_to(other->run_);
      link.pass = other->cut_.link_to(run->run_).pass;
      run->tell(link);
    }
  }
}

bool Turn::is_behind(const Turn& other) const {
  return cut_.link_to(other.run_).pass < other.cut_.link_to(run_).pass;
}

bool Turn::can_follow(const Turn& other) const {
  return is_live_ && last_call_ == 0 && ranks_ == other.ranks_ && loop_->position().is_driven;
}

bool Turn::covers(const Turn& other) const { return std::ranges::includes(ranks_, other.ranks_); }

bool Turn::is_partner(const Turn& other) const {
  if (this == &other || !is_live_ || !other.is_live_) return false;
  return std::min(last_call_, other.last_call_) > std::max(began_, other.began_) ||
         (cut_.link_to(other.run_).is_open && other.cut_.link_to(run_).is_open);
}

bool Turn::alternates_with(const Turn& other) const {
  return std::ranges::count(alternates_, &other) + std::ranges::count(other.alternates_, this) >
             0 ||
         cut_.link_to(other.run_).has_alternated;
}

bool Turn::took_turns_with(const Turn& other) const {
  return alternates_with(other) || other.alternates_with(*this);
}

bool Turn::is_resting() const {
  return has_ended_ || wait_ > std::max(kLeastPatience, 2 * longest_wait_);
}

const Turn* Turn::find(std::uint64_t run) const {
  const auto found = std::ranges::find(thread_->runs, run, &Turn::run_);
  return found == thread_->runs.end() ? nullptr : *found;
}

std::vector<Turn*> Turn::group() { return connected(&Turn::is_partner); }

std::vector<Turn*> Turn::connected(const std::function<bool(const Turn&, const Turn&)>& are_tied) {
  std::vector<Turn*> found{this};
  for (std::size_t i = 0; i < found.size(); ++i) {
    for (Turn* other : thread_->runs) {
      if (are_tied(*found[i], *other) && std::ranges::count(found, other) == 0)
        found.push_back(other);
    }
  }
  std::ranges::sort(found, {}, &Turn::began_);
  return found;
}

std::vector<Turn*> Turn::order_of(std::vector<Turn*> group) const {
  std::erase_if(group, [this](const Turn* run) { return run != this && run->is_resting(); });
  std::ranges::stable_sort(group, {}, [](const Turn* run) {
    return run->place_ > 0 ? run->place_ : std::numeric_limits<std::int64_t>::max();
  });
  // A run that is left out of some turns may have had its first call late.
  std::stable_partition(group.begin() + 1, group.end(),
                        [](auto* run) { return run->is_followed_; });
  return group;
}

bool Turn::begins_turns() const { return loop_->position().is_driven && !comes_within_a_step_; }

// Later on, work on the arrays before a `step` could also be the end of the turn before.
void Turn::watch_first_steps() {
  if (!is_driven()) {
    if (first_step_.watcher != 0)
      first_step_.went_on = first_step_.digest != loop_->digest_of_arrays();
    return;
  }
  for (Turn* other : thread_->runs) {
    FirstStep& step = other->first_step_;
    if (!other->is_live_ || other->last_call_ > 0 || !step.digest || step.watcher != 0) continue;
    const std::uint64_t now = other->loop_->digest_of_arrays();
    step = {now, began_, step.digest != now};
  }
}

auto Turn::first_steps_of_partners() -> FirstStep {
  FirstStep all;
  for (const Turn* run : group()) {
    if (run->first_step_.watcher != began_) continue;
    all.had_begun |= run->first_step_.had_begun;
    all.went_on |= run->first_step_.went_on;
  }
  return all;
}

// Without a cut to go back to, a partner that has yet to step is taken at the word of `end_here`.
bool Turn::is_mid_turn() {
  const auto runs = group();
  const Turn& first = *order_of(runs).front();
  return std::ranges::any_of(runs, [&](Turn* run) {
    const auto at = run->loop_->position();
    if (run == this || at.is_last || run->is_resting()) return false;
    const bool has_way_back = this != runs.front() || cut_.link_to(run->run_).mark != 0;
    return (has_way_back && run->last_call_ < first.last_step_call_) ||
           (!at.is_driven && run->last_call_ > 0 && !run->loop_->is_untouched());
  });
}

// A turn begins in the first run's `step`, or ends in the last run's `end_step`. All ranks must be
// in that call, and in the eldest's commit.
bool Turn::has_cuts(const std::vector<Turn*>& group) const {
  const Turn& eldest = *group.front();
  const auto can_be_saved = [&](const Turn* run) {
    return run->saver_ != nullptr && !run->cut_.is_torn && eldest.covers(*run);
  };
  if (!std::ranges::all_of(group, can_be_saved)) return false;
  const auto order = order_of(group);
  if (order.size() == 1) return true;
  if (order.front()->begins_turns()) return order.front()->covers(eldest);
  return !order.back()->loop_->position().is_driven && order.back()->covers(eldest);
}

// A run that catches up with another may take more steps in some turns than in others.
void Turn::note_streak() {
  if (streak_ >= longest_streak_ || ++turns_since_longest_ > kLeastPatience) {
    longest_streak_ = streak_;
    turns_since_longest_ = 0;
  }
  streak_ = 0;
}

// The end of a turn of `end_step` calls is a guess, which the next call may prove wrong.
void Turn::note_place(const std::vector<Turn*>& group, std::int64_t previous_call) {
  const auto order = order_of(group);
  Turn* before = this;
  for (Turn* run : group) {
    if (run != this && run->last_call_ > previous_call &&
        (before == this || run->last_call_ > before->last_call_))
      before = run;
  }
  const bool was_cut = std::exchange(before->has_cut_, false);
  if (order.size() == 1 || order.front() == this) return;
  if (before != this && previous_call > order.front()->last_call_) return;
  before->is_followed_ |= before != this;
  group.front()->was_cut_mid_turn_ |= was_cut;
}

// A seal is the end of a turn, so the first call after it is the top of the next.
void Turn::take_place() {
  std::vector<Turn*> sealed;
  for (Turn* run : thread_->runs) {
    if (run->place_ > 0 && !run->has_ended_ && run->is_sealed() && !is_partner(*run))
      sealed.push_back(run);
  }
  place_ = first_call_;
  std::ranges::sort(sealed, {}, &Turn::place_);
  for (Turn* run : sealed) run->place_ = ++thread_->clock;
}

bool Turn::has_stepped_since_caller() {
  return !has_ended_ && std::ranges::any_of(group(), [this](const Turn* run) {
    return run->is_in_call_ && run->last_step_call_ < last_step_call_;
  });
}

void Turn::note_call() {
  if (!is_live_) return;
  is_in_call_ = true;
  const std::int64_t previous = std::exchange(last_call_, ++thread_->clock);
  if (first_call_ == 0) {
    first_call_ = last_call_;
    take_place();
    watch_first_steps();
    began_at_first_step_ = loop_->position().is_first;
  }
  handled_ = std::current_exception();
  uncaught_ = std::uncaught_exceptions();
  longest_wait_ = std::max(longest_wait_, std::exchange(wait_, 0));
  bool follows_another = false;
  for (Turn* other : group()) {
    if (other == this) continue;
    ++other->wait_;
    if (other->last_call_ <= previous) continue;
    follows_another = true;
    if (previous > 0) {
      require_own_partner(*other);
      other->require_own_partner(*this);
    }
    if (previous > 0 && !has_ended_ && !alternates_with(*other)) alternates_.push_back(other);
  }
  if (follows_another) note_streak();
  ++streak_;

  // Before the call can save. Only steps of one after the end of another need no cut.
  const auto runs = group();
  note_place(runs, previous);
  if (has_ended_ || order_of(runs).size() == 1 || has_cuts(runs)) return;
  for (Turn* run : runs) run->tear();
}

bool Turn::is_interrupted() {
  const std::exception_ptr handled = std::current_exception();
  return std::ranges::any_of(group(), [&](const Turn* run) {
    return run->last_call_ > 0 && !run->has_ended_ &&
           (std::uncaught_exceptions() > run->uncaught_ || (handled && handled != run->handled_));
  });
}

void Turn::note_step(std::int64_t step) {
  if (!is_live_) return;
  if (const auto runs = group(); runs.size() > 1) {
    require_leader_first();
    require_one_cut(runs);
  }
  require_no_lone_finished_run();
  last_step_call_ = last_call_;
  goal_ = step;
  has_ended_ = false;
}

Turn::Role Turn::role(bool is_forced) {
  const auto runs = group();
  if (runs.size() == 1) return Role::alone;
  if (!has_cuts(runs)) return Role::apart;
  const auto others = [&](const auto& test) {
    return std::ranges::all_of(
        runs, [&](const Turn* run) { return run == this || test(*run, run->loop_->position()); });
  };
  const bool are_between_steps =
      others([](const Turn& run, const auto& at) { return at.step >= run.goal_; });
  const Turn& eldest = *runs.front();
  // Its last save joins the cut that has its last step. The others may have begun a turn since.
  const bool have_all_ended = others([](const Turn&, const auto& at) { return at.is_last; });
  if (is_forced && !have_all_ended && stands_as_cut()) return Role::alone;
  if (is_forced && this == &eldest) {
    if (!are_between_steps) tear();
    return are_between_steps ? Role::cut : Role::apart;
  }
  if (is_forced) {
    // A run that ends in the middle of another's turn must not have that one saved there.
    const bool is_turn_over = loop_->position().is_first || have_all_ended;
    return is_turn_over && are_between_steps && covers(eldest) ? Role::cut : Role::aside;
  }
  const auto order = order_of(runs);
  const bool is_boundary = order.front()->begins_turns()
                               ? order.front() == this && streak_ == 1
                               : order.back() == this && streak_ == longest_streak_;
  // `audit` and `finish` may come anywhere in a turn.
  if ((order.size() > 1 && !(is_boundary && is_in_call_)) || !are_between_steps) return Role::wait;
  return covers(eldest) ? Role::cut : Role::aside;
}

Turn::Role Turn::role_at_seal() {
  const auto runs = group();
  if (runs.size() == 1) return Role::alone;
  if (!has_cuts(runs)) return Role::apart;
  return covers(*runs.front()) ? Role::cut : Role::aside;
}

std::vector<Saver*> Turn::wider_partners() const {
  std::vector<Saver*> savers;
  for (const Turn* other : thread_->runs) {
    if (is_partner(*other) && other->saver_ != nullptr && !other->has_ended_ &&
        other->covers(*this)) {
      savers.push_back(other->saver_);
    }
  }
  return savers;
}

bool Turn::leaves_stop_to_another(bool partners_only) const {
  return std::ranges::any_of(thread_->runs, [&](const Turn* other) {
    return (partners_only ? is_partner(*other) : other->is_live_) && other->saver_ != nullptr &&
           !other->is_resting() && other->covers(*this) && !(has_begun_ && covers(*other));
  });
}

std::vector<Loop*> Turn::alternating() {
  std::vector<Loop*> loops;
  for (const Turn* other : connected(&Turn::took_turns_with)) {
    if (other != this && other->is_live_ && covers(*other)) loops.push_back(other->loop_);
  }
  return loops;
}

bool Turn::has_wider_partner() {
  return std::ranges::any_of(connected(&Turn::took_turns_with), [this](const Turn* other) {
    return other->is_live_ && other->loop_->position().is_driven && other->covers(*this) &&
           !covers(*other);
  });
}

std::vector<std::uint64_t> Turn::unopened_partners() {
  const auto runs = connected(&Turn::took_turns_with);
  if (runs.size() == 1) return {};
  std::vector<std::uint64_t> unopened;
  for (const Turn* run : runs) {
    for (const Link& link : run->cut_.links) {
      const Turn* other = find(link.run);
      if (link.has_alternated && (other == nullptr || !other->is_live_) &&
          (!link.is_open || std::ranges::count(run->ended_partners_, link.run) > 0))
        unopened.push_back(link.run);
    }
  }
  return unopened;
}

std::vector<Turn*> Turn::live_runs() const {
  auto runs = thread_->runs;
  std::erase_if(runs, [this](const Turn* run) { return run == this || !run->is_live_; });
  return runs;
}

std::vector<Turn*> Turn::going_partners() const {
  auto runs = live_runs();
  std::erase_if(runs, [this](const Turn* run) { return run->has_ended_ || !is_partner(*run); });
  return runs;
}

std::vector<Loop*> Turn::other_open_runs() const {
  std::vector<Loop*> loops;
  for (const Turn* other : thread_->runs) {
    if (other != this && other->is_live_ && covers(*other) && !is_partner(*other))
      loops.push_back(other->loop_);
  }
  return loops;
}

std::vector<Turn*> Turn::enclosing_runs() const {
  std::vector<Turn*> outer;
  for (Turn* other : thread_->runs) {
    if (other->is_live_ && other->saver_ != nullptr && !is_partner(*other) &&
        (began_ == 0 || std::max(other->began_, other->last_call_) < began_))
      outer.push_back(other);
  }
  return outer;
}

std::vector<Turn*> Turn::outer_runs() const {
  auto outer = enclosing_runs();
  std::erase_if(outer, [](const Turn* run) { return run->has_ended_; });
  return outer;
}

void Turn::note_second_pass(bool with_partners) {
  has_ended_ = false;
  if (!with_partners) return;
  // A partner that has finished is taken back by the next start.
  const auto stays_behind = [&](const Turn* other) {
    if (other == this || !alternates_with(*other)) return false;
    const auto at = other->loop_->position();
    return other->is_live_ ? !at.is_first : !at.is_driven || other->ranks_ != ranks_;
  };
  if (std::ranges::any_of(thread_->runs, stays_behind) || !covers(*group().front())) tear();
}

std::vector<Loop*> Turn::left_behind() {
  if (!is_live_) return {};
  const auto runs = connected([](const Turn& run, const Turn& other) {
    return other.can_follow(run) && run.took_turns_with(other);
  });
  // A run that takes turns with one after another cannot go back to meet each of them.
  const auto is_under_way = [](const Turn* run) {
    return run->last_call_ > 0 || std::ranges::any_of(run->cut_.links, [&](const Link& link) {
             const Turn* other = run->find(link.run);
             return link.has_alternated && !link.is_open && (other == nullptr || !other->is_live_);
           });
  };
  const bool goes_alone = std::ranges::any_of(
      thread_->runs, [&](const Turn* other) { return is_behind(*other) && is_under_way(other); });
  if (goes_alone) return loop_->position().is_first ? std::vector<Loop*>() : std::vector{loop_};

  std::vector<Loop*> loops;
  bool has_gone_back = false;
  for (const Turn* run : runs) {
    const auto at = run->loop_->position();
    const auto leads = [&](const Turn* other) { return run->is_behind(*other); };
    has_gone_back |= !at.is_first && std::ranges::any_of(runs, leads);
    if (!at.is_first) loops.push_back(run->loop_);
  }
  return has_gone_back ? loops : std::vector<Loop*>();
}

void Turn::mark_cut(std::uint64_t mark, bool is_forced, bool is_last) {
  const auto runs = group();
  const auto order = order_of(runs);
  Turn& eldest = *runs.front();
  has_cut_ = !is_forced && order.size() > 1 && !loop_->position().is_driven;
  std::int64_t longest_wait = 0;
  for (const Turn* run : runs) longest_wait = std::max(longest_wait, run->longest_wait_);
  // One that has only just found its end still leads, if the next start gives it more steps.
  const Turn* next = order.front();
  for (const Turn* run : runs) {
    const bool has_just_ended =
        run->has_ended_ && run->loop_->position().is_last && !run->has_met_a_save_;
    if (has_just_ended && run->place_ < next->place_) next = run;
  }
  for (Turn* run : runs) {
    if (!is_forced) run->note_cut();
    run->was_cut_mid_turn_ = false;
    run->cut_.next = is_forced || !is_in_call_ ? 0 : next->run_;
    run->cut_.longest_wait = !is_forced && order.size() == runs.size() ? longest_wait : 0;
    if (run == &eldest) continue;
    const bool is_open = !is_last || (run != this && &eldest != this);
    const bool has_alternated = run->alternates_with(eldest);
    run->cut_.set({eldest.run_, mark, is_open, has_alternated});
    eldest.tell({run->run_, mark, is_open, has_alternated});
    if (!has_alternated) continue;
    run->note_folder_of(eldest);
    eldest.note_folder_of(*run);
  }
}

// The others' earlier checkpoints then fit this one no more.
void Turn::mark_end_apart(std::uint64_t mark) {
  for (Turn* other : group()) {
    if (other == this || other->saver_ == nullptr || !took_turns_with(*other)) continue;
    tell({other->run_, mark});
    other->tell({run_, mark});
  }
}

void Turn::mark_aside(std::uint64_t mark) {
  Link link = cut_.link_to(group().front()->run_);
  link.mark = mark;
  cut_.set(link);
  cut_.next = 0;
}

void Turn::leave(bool is_saved) {
  for (Turn* other : connected(&Turn::took_turns_with))
    other->has_lost_partner_ |= is_live_ && other != this;
  for (Turn* other : group()) {
    if (other == this) continue;
    Link link{run_, other->cut_.link_to(run_).mark, false, alternates_with(*other)};
    if (is_saved && other->began_ < began_) link.mark = cut_.link_to(other->run_).mark;
    // The other's later checkpoints fit none of this run's.
    if (!is_saved && link.has_alternated) link.mark = ~link.mark;
    if (saver_ != nullptr && link.mark != 0) other->tell(link);
  }
  is_live_ = false;
}

void Turn::tell(const Link& link) {
  learn(link);
  news_.push_back(link);
}

std::vector<Link> Turn::take_news() {
  for (Link& link : news_) link.pass = cut_.link_to(link.run).pass;
  return std::exchange(news_, {});
}

void Turn::learn(const Link& link) {
  if (link.run == kTorn) {
    cut_.is_torn = true;
  } else {
    cut_.set(link);
  }
}

void Turn::tear() {
  if (!cut_.is_torn) tell({kTorn});
}

}  // namespace sbx::checkpoint
