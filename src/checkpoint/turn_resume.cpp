// The part of `Turn` that refuses a program which does not go on from the cut that it resumed at.
#include <fmt/format.h>

#include "base/checksum.hpp"
#include "checkpoint/turn.hpp"

namespace sbx::checkpoint {
namespace {

constexpr const char* kLostStore =
    "one was saved with a run that has another store now. Bring that store back, or start";

[[noreturn]] void refuse(std::string_view cause) {
  throw Error(Exit::bad_input,
              fmt::format("runs that are stepped in turn cannot resume where they were, since {} "
                          "all of them over with new folders",
                          cause));
}

/// It stays the same if both folders are moved or copied together. 0 if either is not given.
std::uint64_t digest_of_way(const std::filesystem::path& from, const std::filesystem::path& to) {
  const std::string way = to.lexically_relative(from).string();
  return way.empty() || way == "." ? 0 : base::checksum(std::as_bytes(std::span(way)));
}

}  // namespace

void Turn::begin(Beginning beginning) {
  loop_ = beginning.loop;
  saver_ = beginning.saver;
  has_begun_ = true;
  run_ = beginning.run;
  folder_ = std::move(beginning.folder);
  cut_ = resumed_cut_ = std::move(beginning.cut);
  goal_ = resumed_step_ = beginning.step;
  longest_wait_ = cut_.longest_wait;
  if (loop_ == nullptr) return;
  is_live_ = true;
  if (saver_ != nullptr && !is_driven()) first_step_.digest = loop_->digest_of_arrays();
  began_ = ++thread_->clock;
  thread_->failure = 0;
  has_met_a_save_ = loop_->position().is_last;
  if (!cut_.links.empty()) note_cut();
  for (const Turn* other : thread_->runs) {
    const std::int64_t ahead = other->goal_ - other->resumed_step_;
    if (!is_partner(*other) || cut_.longest_wait == 0 || ahead <= cut_.longest_wait) continue;
    refuse(fmt::format(
        "one has taken {} more steps before this one began. Go by steps_done, or start", ahead));
  }
  for (const Link& link : cut_.links) {
    if (link.has_alternated) absent_partners_.push_back(link.run);
  }
  for (Turn* other : thread_->runs) {
    note_meeting(*other);
    other->note_meeting(*this);
  }
  thread_->runs.push_back(this);
}

void Turn::require_one_pass() {
  if (!is_live_) return;
  for (const Turn* other : thread_->runs) {
    if (other->is_live_ &&
        (had_partner_in_place_of(*other) || other->had_partner_in_place_of(*this)))
      refuse(kLostStore);
  }
  join_passes();
  const auto runs = connected(&Turn::took_turns_with);
  for (const Turn* run : runs) {
    const auto stays_behind = [&](const Turn* other) {
      return run->is_behind(*other) && !(run->can_follow(*other) && other->can_follow(*run));
    };
    if (std::ranges::none_of(runs, stays_behind)) continue;
    refuse(
        "one is taken again from step 0, and the other cannot go back with it. Give each a "
        "fingerprint in its options, and call begin for both before either steps. Then start");
  }
}

bool Turn::resumed_finished() const {
  const auto at = loop_->position();
  return goal_ == resumed_step_ && (at.is_last || at.has_ended_here);
}

bool Turn::was_saved_with(const Turn& other) const {
  return std::ranges::any_of(resumed_cut_.links, [&](const Link& link) {
    return link.run == other.run_ ||
           std::ranges::count(other.resumed_cut_.links, link.run, &Link::run) > 0;
  });
}

void Turn::note_meeting(const Turn& other) {
  if (!resumed_cut_.link_to(other.run_).has_alternated) return;
  // Beside a partner on some of the ranks there may be others, which this rank never sees.
  if (!other.covers(*this)) return absent_partners_.clear();
  std::erase(absent_partners_, other.run_);
}

// A loop that goes by `steps_done` never calls the finished run, so only this step shows the loop.
void Turn::require_no_lone_finished_run() const {
  for (const Turn* other : thread_->runs) {
    if (other == this || !other->is_live_ || other->absent_partners_.empty() ||
        !other->resumed_finished() || other->was_saved_with(*this))
      continue;
    throw Error(
        Exit::bad_input,
        fmt::format(
            "the run{} is at its end, and is open without a run that it took turns with. So "
            "no other run may step, since the loop could add to its results again. If this "
            "run stands in for that partner with another store, give all of them new "
            "folders. If not, call finish on the ended run first",
            other->folder_.empty() ? "" : " in " + other->folder_.parent_path().string()));
  }
}

bool Turn::had_partner_in_place_of(const Turn& other) const {
  return resumed_finished() && std::ranges::count(cut_.links, other.run_, &Link::run) == 0 &&
         std::ranges::count(cut_.partner_folders, digest_of_way(folder_, other.folder_)) > 0;
}

void Turn::note_folder_of(const Turn& partner) {
  const std::uint64_t way = digest_of_way(folder_, partner.folder_);
  if (way != 0 && std::ranges::count(cut_.partner_folders, way) == 0)
    cut_.partner_folders.push_back(way);
}

// A long run may take turns with one new run after another. But then it began first, and has steps
// left.
void Turn::require_own_partner(const Turn& other) const {
  const auto is_missing = [this](const Link& link) {
    return link.has_alternated && find(link.run) == nullptr;
  };
  if (other.resumed_step_ == 0 && (resumed_finished() || other.began_ < began_) &&
      std::ranges::any_of(resumed_cut_.links, is_missing)) {
    refuse(kLostStore);
  }
}

std::vector<std::uint64_t> Turn::skipped_partners() const {
  auto runs = ended_partners_;
  std::erase_if(runs, [this](std::uint64_t run) {
    return find(run) != nullptr || !cut_.link_to(run).is_open;
  });
  return runs;
}

void Turn::require_whole_last_turn() const {
  if (!cut_.is_torn) return;
  refuse("they could not be saved at one cut, and one was stopped in its last turn. Start");
}

void Turn::require_no_finished_partner() const {
  if (!is_live_ || loop_->position().is_last) return;
  for (const Turn* other : thread_->runs) {
    // A loop that goes by `steps_done` calls neither.
    const bool has_ended_loop = (other->last_call_ > began_ && other->has_ended_) ||
                                (last_call_ == 0 && other->resumed_finished());
    if (has_ended_loop && other != this) other->require_own_partner(*this);
  }
}

void Turn::require_leader_first() {
  const std::uint64_t leader = group().front()->resumed_cut_.next;
  const Turn* next = leader == 0 ? nullptr : find(leader);
  if (next != nullptr && next->last_call_ == 0 && !next->loop_->position().is_last) {
    refuse(
        "another was to be stepped first. They may have been saved in the middle of a turn, which "
        "no edit of the loop makes up for. In each turn, step them in the order of their first "
        "steps, and then start");
  }
}

void Turn::require_one_cut(const std::vector<Turn*>& group) const {
  const bool is_new_pass = std::ranges::all_of(group, [](const Turn* run) {
    return run->first_call_ > 0 ? run->began_at_first_step_ : run->loop_->position().is_first;
  });
  const auto is_stranger = [](const Turn* run) { return run->resumed_cut_.links.empty(); };
  for (const Turn* run : group) {
    if (run->resumed_cut_.is_torn && !is_new_pass) {
      refuse(
          "they could not be saved at one cut. Give each a checkpoint folder, and both begin and "
          "step first a run that has the ranks of all. If that is a loop on end_step, so must the "
          "last in a turn be. Then start");
    }
    const auto is_missing = [&](const Link& link) {
      return link.is_open && find(link.run) == nullptr && run->cut_.link_to(link.run).is_open &&
             std::ranges::count(run->ended_partners_, link.run) == 0;
    };
    if (std::ranges::any_of(run->resumed_cut_.links, is_missing) &&
        std::ranges::any_of(group, is_stranger)) {
      refuse(
          "one was saved with a run that was not finished, and is left out or has another store "
          "now. Open and finish that run first, or bring its store back, or start");
    }
    // As in the stores of sbx 0.3, which saved each alone.
    const bool began_together = first_call_ > run->began_ && run->first_call_ > began_;
    const bool are_under_way = !run->has_ended_ && std::min(resumed_step_, run->resumed_step_) > 0;
    if (is_stranger(this) && is_stranger(run) && began_together && !is_new_pass &&
        (are_under_way || is_old_ || run->is_old_) && resumed_step_ != run->resumed_step_) {
      refuse(fmt::format(
          "they were saved apart, at steps {} and {}. Step each alone to its end, or start",
          run->resumed_step_, resumed_step_));
    }
  }
}

}  // namespace sbx::checkpoint
