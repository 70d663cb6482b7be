#pragma once

#include <deque>

#include "checkpoint/protocol/restore.hpp"

namespace sbx::checkpoint {

/// The older checkpoints that another run may still resume with, since it commits each cut last.
class Holds {
 public:
  /// Keeps the newest checkpoint with this link. If the other run has saved that cut, only the one
  /// before stays too, as what it would fall back on.
  void add(const Link& link, bool is_saved) {
    if (std::ranges::none_of(held_, [&](const Held& held) {
          return held.link.run == link.run && held.link.mark == link.mark;
        })) {
      held_.push_back({link, {}});
    }
    while (is_saved && held_.size() > 2) held_.pop_front();
  }
  void clear() { held_.clear(); }
  /// While the run's end does not count, a restart needs the frames that were erased after it.
  void spare_erased_frames(bool spares) { spares_erased_frames_ = spares; }
  bool spares_erased_frames() const { return spares_erased_frames_; }

  /// Call it with each checkpoint that a newer one replaces.
  void note_replaced(const Manifest& manifest) {
    for (Held& held : held_) {
      if (manifest.summary.cut.link_to(held.link.run).mark != held.link.mark) continue;
      held.files = {};
      retain(held.files, manifest);
    }
  }

  void add_to(Retention& retention) const {
    for (const Held& held : held_) retention.add(held.files);
  }

 private:
  struct Held {
    Link link;
    Retention files;
  };

  std::deque<Held> held_;
  bool spares_erased_frames_ = false;
};

}  // namespace sbx::checkpoint
