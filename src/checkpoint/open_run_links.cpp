// The part of `OpenRun` that keeps the links, and by them the runs of a group in one pass. `begin`
// returns the steps done, so a run must go back there, before any group is declared.
#include "checkpoint/open_run.hpp"

namespace sbx::checkpoint {
namespace {

/// No run's id has low bits, so in news this one can stand for `Cut::is_torn`.
constexpr std::uint64_t kTorn = 1;

}  // namespace

std::vector<Neighbour> OpenRun::neighbours() const {
  std::vector<Neighbour> all;
  for (const OpenRun* other : thread_->runs) all.push_back({other->run_, other->cut_});
  return all;
}

void OpenRun::mark_share(std::uint64_t mark) {
  cut_.set({leader().run_, mark, loop_->position().is_under_way, true});
}

Link OpenRun::link_from_leader() {
  const Link own = cut_.link_to(leader().run_);
  return {run_, own.mark, own.is_open, true};
}

bool OpenRun::is_share_named() {
  return leader().cut_.link_to(run_).mark == link_from_leader().mark;
}

void OpenRun::close_link(std::uint64_t run) {
  for (Link& link : cut_.links) link.is_open &= link.run != run;
}

void OpenRun::tell(const Link& link) {
  learn(link);
  news_.push_back(link);
}

// A link may have changed again since it was told.
std::vector<Link> OpenRun::take_news() {
  for (Link& link : news_) link = cut_.link_to(link.run);
  return std::exchange(news_, {});
}

void OpenRun::learn(const Link& link) {
  if (link.run == kTorn) {
    cut_.is_torn = true;
  } else {
    cut_.set(link);
  }
}

bool OpenRun::took_turns_with(const OpenRun& other) const {
  return shares_group(other) || cut_.link_to(other.run_).has_alternated ||
         other.cut_.link_to(run_).has_alternated;
}

std::vector<OpenRun*> OpenRun::connected(
    const std::function<bool(const OpenRun&, const OpenRun&)>& are_tied) {
  std::vector<OpenRun*> found{this};
  for (std::size_t i = 0; i < found.size(); ++i) {
    for (OpenRun* other : thread_->runs) {
      if (are_tied(*found[i], *other) && std::ranges::count(found, other) == 0)
        found.push_back(other);
    }
  }
  std::ranges::sort(found, {}, &OpenRun::began_);
  return found;
}

void OpenRun::note_going_back() {
  erasures_.undo();
  step_at_last_cut_ = 0;
  is_saved_ = is_finished_before_ = false;
  cut_.next = 0;
  for (Link& link : cut_.links) {
    const OpenRun* other = find(link.run);
    if (link.has_alternated || (other != nullptr && took_turns_with(*other))) ++link.pass;
    link.is_open = false;
  }
  join_passes();
}

// A run with no steps has nothing to give up.
void OpenRun::join_passes() {
  for (OpenRun* run : thread_->runs) {
    for (const OpenRun* other : thread_->runs) {
      if (!run->is_behind(*other) || !run->loop_->position().is_first) continue;
      Link link = run->cut_.link_to(other->run_);
      link.pass = other->cut_.link_to(run->run_).pass;
      run->tell(link);
    }
  }
}

bool OpenRun::is_behind(const OpenRun& other) const {
  return cut_.link_to(other.run_).pass < other.cut_.link_to(run_).pass;
}

bool OpenRun::can_follow(const OpenRun& other) const {
  return is_live_ && last_call_ == 0 && ranks_ == other.ranks_ && loop_->position().is_driven;
}

void OpenRun::note_second_pass(bool with_partners) {
  has_ended_ = false;
  if (!with_partners) return;
  // A partner that has finished is taken back by the next start.
  const auto stays_behind = [&](const OpenRun* other) {
    if (other == this || !took_turns_with(*other)) return false;
    const auto at = other->loop_->position();
    return other->is_live_ ? !at.is_first : !at.is_driven || other->ranks_ != ranks_;
  };
  if (std::ranges::any_of(thread_->runs, stays_behind) || !covers(leader())) tell({kTorn});
}

void OpenRun::require_one_pass() {
  if (!is_live_) return;
  join_passes();
  const auto runs = connected(&OpenRun::took_turns_with);
  for (const OpenRun* run : runs) {
    const auto stays_behind = [&](const OpenRun* other) {
      return run->is_behind(*other) && !(run->can_follow(*other) && other->can_follow(*run));
    };
    if (std::ranges::none_of(runs, stays_behind)) continue;
    throw Error(Exit::bad_input,
                "runs that are stepped in turn cannot resume where they were, since one is taken "
                "again from step 0, and the other cannot go back with it. Give each a fingerprint "
                "in its options, and call begin for both before either steps. Then start all of "
                "them over with new folders");
  }
}

std::vector<Loop*> OpenRun::left_behind() {
  if (!is_live_) return {};
  const auto runs = connected([](const OpenRun& run, const OpenRun& other) {
    return other.can_follow(run) && run.took_turns_with(other);
  });
  // A run that takes turns with one after another cannot go back to meet each of them.
  const auto is_under_way = [](const OpenRun* run) {
    return run->last_call_ > 0 || std::ranges::any_of(run->cut_.links, [&](const Link& link) {
             return link.has_alternated && !link.is_open && !run->is_live(link.run);
           });
  };
  const bool goes_alone = std::ranges::any_of(thread_->runs, [&](const OpenRun* other) {
    return is_behind(*other) && is_under_way(other);
  });
  if (goes_alone) return loop_->position().is_first ? std::vector<Loop*>() : std::vector{loop_};

  std::vector<Loop*> loops;
  bool has_gone_back = false;
  for (const OpenRun* run : runs) {
    const auto at = run->loop_->position();
    const auto leads = [&](const OpenRun* other) { return run->is_behind(*other); };
    has_gone_back |= !at.is_first && std::ranges::any_of(runs, leads);
    if (!at.is_first) loops.push_back(run->loop_);
  }
  return has_gone_back ? loops : std::vector<Loop*>();
}

std::vector<Loop*> OpenRun::alternating() {
  std::vector<Loop*> loops;
  for (const OpenRun* other : connected(&OpenRun::took_turns_with)) {
    if (other != this && other->is_live_ && covers(*other)) loops.push_back(other->loop_);
  }
  return loops;
}

bool OpenRun::has_wider_partner() {
  return std::ranges::any_of(connected(&OpenRun::took_turns_with), [this](const OpenRun* other) {
    return other->is_live_ && other->loop_->position().is_driven && other->covers(*this) &&
           !covers(*other);
  });
}

std::vector<std::uint64_t> OpenRun::unopened_partners() {
  const auto runs = connected(&OpenRun::took_turns_with);
  if (runs.size() == 1) return {};
  std::vector<std::uint64_t> unopened;
  for (const OpenRun* run : runs) {
    for (const Link& link : run->cut_.links) {
      if (link.has_alternated && !is_live(link.run)) unopened.push_back(link.run);
    }
  }
  return unopened;
}

}  // namespace sbx::checkpoint
