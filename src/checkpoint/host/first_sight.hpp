// A program may look at its stores before it opens its run, and be paused there. A start that has
// claimed the output folder since then is the later of the two.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "store/store.hpp"

namespace sbx::checkpoint {

class FirstSight {
 public:
  /// `root` is that of an output folder's store.
  static void note(const Path& root, Incarnation owner) {
    const std::scoped_lock lock(all().mutex_);
    all().owners_[root] = owner;
  }

  /// Gives what was noted to the first run that asks.
  static std::optional<Incarnation> take(const Path& root) {
    const std::scoped_lock lock(all().mutex_);
    const auto noted = all().owners_.extract(root);
    return noted ? std::optional(noted.mapped()) : std::nullopt;
  }

 private:
  static FirstSight& all() {
    static auto* const instance = new FirstSight;  // A disk's thread may outlive `main`.
    return *instance;
  }

  std::mutex mutex_;
  std::map<Path, Incarnation> owners_;
};

}  // namespace sbx::checkpoint
