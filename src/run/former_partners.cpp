// The part of a run that goes on after a partner has ended. A resume skips the turns that they took
// together.
#include "run/former_partners.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/checksum.hpp"
#include "run/impl.hpp"

namespace sbx {

auto run::FormerPartners::agree_on_passed(const comm::Communicator& comm)
    -> const std::vector<EndedPartner>& {
  const auto news = std::exchange(newly_passed_, {});
  const auto most = comm.all_reduce<std::int64_t>(std::ssize(news), MPI_MAX);
  for (std::int64_t i = 0; i < most; ++i) {
    const EndedPartner own = i < std::ssize(news) ? news[i] : EndedPartner{};
    for (const EndedPartner& partner : comm.all_gather(own)) {
      if (partner.run != 0 && std::ranges::count(passed_, partner) == 0) passed_.push_back(partner);
    }
  }
  return passed_;
}

// The partner's record has it, since this run may be finished before that one steps again.
void Run::Impl::tell_partners_of_end() {
  const checkpoint::Turn& own = checkpointer_.turn();
  if (!stores_) return;
  for (const checkpoint::Turn* turn : own.going_partners()) {
    if (!own.took_turns_with(*turn)) continue;
    static_cast<Impl&>(turn->loop())
        .former_partners_.note_end({own.run(), steps_done()}, turn->is_turn_ahead_of(own));
  }
}

void Run::Impl::require_same_turns() {
  if (!stores_) return;
  std::string why;
  const auto compare = [&](Impl& ended, const Impl& ahead) {
    for (const auto& [run, steps] : ahead.former_partners_.passed()) {
      if (run != ended.checkpointer_.turn().run() || ended.steps_done() != steps ||
          ended.is_at_end())
        continue;
      why = fmt::format(
          "the run in {} cannot take more steps. Its step returned false at step {} while the run "
          "in {} went on, so the later steps would not meet in the turns that a new start gives "
          "them. Leave its last step as it was, or end all of them in one turn and start all of "
          "them over with new folders",
          ended.options_.checkpoint.folder.string(), steps,
          ahead.options_.checkpoint.folder.string());
    }
  };
  for (const checkpoint::Turn* turn : checkpointer_.turn().live_runs()) {
    Impl& other = static_cast<Impl&>(turn->loop());
    compare(*this, other);
    compare(other, *this);
  }
  comm_.refuse_together(why);
}

void Run::Impl::add_checksums(std::set<std::uint64_t>& checksums) {
  for (const Bytes& item : bytes_) checksums.insert(base::checksum(item.save()));
  for (std::size_t array = 0; array < state_.size(); ++array)
    checksums.insert(state_.digest(array));
}

// Arrays are left out, since a program may free a finished run's fields.
void Run::Impl::leave_bytes_to_partners() {
  if (!stores_ || bytes_.empty()) return;
  const checkpoint::Turn& own = checkpointer_.turn();
  std::vector<Impl*> partners;
  for (const checkpoint::Turn* turn : own.going_partners()) {
    auto* partner = static_cast<Impl*>(&turn->loop());
    if (partner->saves()) partners.push_back(partner);
  }
  if (comm_.all_reduce(partners.empty() ? 0 : 1, MPI_MAX) == 0) return;

  // The `save` of a wider partner may be collective, so there the name must do.
  std::set<std::uint64_t> shared;
  std::set<std::string> shared_names;
  for (Impl* partner : partners) {
    if (own.covers(partner->checkpointer_.turn())) {
      partner->add_checksums(shared);
    } else {
      for (const Bytes& item : partner->bytes_) shared_names.insert(item.name);
    }
  }
  const std::string folder = options_.checkpoint.folder.string();
  finished_bytes_ = std::make_shared<run::FinishedBytes>(run::FinishedBytes{&own, folder});
  for (std::size_t i = 0; i < bytes_.size(); ++i) {
    const auto bytes = bytes_[i].save();
    const std::uint64_t checksum = base::checksum(bytes);
    finished_bytes_->items.push_back({&bytes_[i], checksum});
    const bool is_blank = std::ranges::count(bytes, std::byte{}) == std::ssize(bytes);
    if (is_blank || checksum == first_checksums_[i] || shared.contains(checksum) ||
        shared_names.contains(bytes_[i].name))
      continue;
    for (Impl* partner : partners) partner->former_partners_.add_sum({checksum, folder});
  }
  for (Impl* partner : partners) {
    const checkpoint::Turn& turn = partner->checkpointer_.turn();
    if (turn.covers(own)) partner->former_partners_.note_finish(finished_bytes_, own.covers(turn));
  }
}

void Run::Impl::require_finished_bytes_unchanged() {
  if (!has_body_ || !saves()) return;
  const checkpoint::Turn& own = checkpointer_.turn();
  struct Change {
    const run::FinishedBytes* run = nullptr;
    run::FinishedBytes::Item* item = nullptr;
    std::uint64_t checksum = 0;
  };
  std::vector<Change> changes;
  std::set<const run::FinishedBytes*> seen;
  for (const Impl* member : group()) {
    for (const auto& each : member->former_partners_.finished()) {
      const auto finished = each.lock();
      if (!finished || !own.covers(*finished->turn) || !seen.insert(finished.get()).second)
        continue;
      for (auto& item : finished->items) {
        const std::uint64_t now = base::checksum(item.bytes->save());
        if (now != item.checksum && !item.is_taken_over)
          changes.push_back({finished.get(), &item, now});
      }
    }
  }
  // As for the runs that a save leaves out, all ranks go on or none.
  const bool covers_group = std::ranges::all_of(
      group(), [&](Impl* member) { return own.covers(member->checkpointer_.turn()); });
  if (comm_.all_reduce(covers_group ? (changes.empty() ? 0 : 1) : 2, MPI_MAX) != 1) return;

  // The next window's run may have them, and is no partner before its first step.
  std::set<std::uint64_t> protected_now;
  add_checksums(protected_now);
  for (const checkpoint::Turn* turn : own.live_runs()) {
    if (own.covers(*turn)) static_cast<Impl&>(turn->loop()).add_checksums(protected_now);
  }
  std::string why;
  for (const auto& [finished, item, checksum] : changes) {
    item->is_taken_over = protected_now.contains(checksum);
    if (item->is_taken_over) continue;
    why = fmt::format(
        "{0} has changed since the run in {1} was finished, in the loop of a run that took turns "
        "with it. A resume would load what that finish saved, and skip the change. Move that work "
        "after the loop, or protect {0} in the run that goes on",
        item->bytes->name, finished->folder);
  }
  comm_.refuse_together(why);
}

// It comes before the save that a new window brings on, which would skip the window before.
void Run::Impl::require_no_bytes_of_windows() {
  if (!stores_) return;
  first_checksums_.clear();
  for (const Bytes& item : bytes_) first_checksums_.push_back(base::checksum(item.save()));
  std::string why;
  for (const checkpoint::Turn* turn : checkpointer_.turn().live_runs()) {
    const Impl& open = static_cast<Impl&>(turn->loop());
    if (open.is_at_end()) continue;
    for (const auto& [checksum, folder] : open.former_partners_.sums()) {
      const auto found = std::ranges::find(first_checksums_, checksum);
      if (found == first_checksums_.end()) continue;
      why = fmt::format(
          "{0} holds what the finished run in {1} left, which took turns with the run in {2}. A "
          "resume of that one skips those turns, and would lose it. Protect {0} in the run in {2} "
          "instead, and start all of them over with new folders. If each run has its own {0}, "
          "clear it before begin",
          bytes_[found - first_checksums_.begin()].name, folder,
          open.options_.checkpoint.folder.string());
    }
  }
  comm_.refuse_together(why);
}

}  // namespace sbx
