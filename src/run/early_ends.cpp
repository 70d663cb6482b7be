// The part of a run that holds an early end to the pass and the last steps that it was made under.
// See journal/what-an-early-end-holds-for.md.
#include <fmt/format.h>

#include "run/impl.hpp"

namespace sbx {
namespace {

constexpr const char* kEndForNow =
    "If it ended only since the leader had no step left, give its end_here for_now, start the job "
    "once with the earlier last step, and then extend it";

}  // namespace

void Run::Impl::end_body(Ending ending) {
  run::EarlyEnd end{.is_for_good = ending == Ending::for_good,
                    .last_step = last_step_,
                    .leaders_last_step = run::EarlyEnd::kWithoutLeader,
                    .is_from_output = body_.is_in_step()};
  const Impl& first = leader();
  const std::int64_t taken = first.steps_done() + (first.body_.is_in_step() ? 1 : 0);
  if (&first != this && (first.is_at_end() || taken >= first.last_step_))
    end.leaders_last_step = first.last_step_;
  if (&first != this) end.leaders_steps = taken;
  body_.end(end);
}

void Run::Impl::take_up_end(const run::EarlyEnd& stored) {
  if (!body_.has_ended_for_good(last_step_) || steps_done() >= last_step_) return;
  // Once `next` has cut a pass short, later windows end with no step, and so with no link by which
  // a second pass would take them back.
  if (comm_.any(steps_done() == 0 && !open_.live_runs().empty())) return body_.lift_end();
  for (const checkpoint::OpenRun* turn : open_.live_runs()) {
    Impl& first = of(*turn);
    // A record before version 14 does not tell whether the leader was at its end.
    const auto& then = stored.leaders_last_step;
    // The leader's own `end_here` may have come after this run's.
    const bool is_last = stored.leaders_steps == first.steps_done();
    const bool is_extended =
        (then && first.last_step_ > *then) || ((!then || is_last) && first.resumed_.is_extended);
    if (!(is_extended || (is_last && first.resumed_.was_paused)) ||
        !open_.cut().link_to(turn->run()).has_alternated)
      continue;
    first.former_.outlived.add(open_.run());
    // A loop that tests for the leader's end calls `end_here` just as one does that is done.
    if (is_extended && !stored.is_from_output && is_held_) body_.doubt_end();
  }
}

void Run::Impl::require_meant_end() {
  if (!body_.is_end_in_doubt()) return;
  throw Error(Exit::bad_input,
              fmt::format("end_here ended {} at step {}, as the loop of its leader ended, and that "
                          "run now has more steps. {}. If it is done, test for that before you "
                          "call its step. Nothing is lost",
                          name(), steps_done(), kEndForNow));
}

void Run::Impl::require_explained_end() {
  if (!stores_ || is_at_end() || former_.outlived.agree(comm_).empty()) return;
  throw Error(Exit::bad_input,
              fmt::format("{} has taken only {} of its {} steps. It has gone on past a partner "
                          "that end_here had ended for good. If that one should have gone on, give "
                          "its end_here for_now, and start all of them over with new folders. If "
                          "no step is missing, call end_here on this run before finish",
                          name(), steps_done(), last_step_));
}

}  // namespace sbx
