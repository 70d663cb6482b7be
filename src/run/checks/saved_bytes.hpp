// Protected `Bytes` as they were before the test steps. They may hold the time of day.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sbx/state.hpp"

namespace sbx::run {

/// A `save` may be collective, so every rank calls it equally often.
class SavedBytes {
 public:
  enum class Change { none, undone, lasting };
  /// Offsets in binary bytes. The words of a text, whose lengths may change, count down from -1.
  using Places = std::set<std::int64_t>;

  /// `stepped` gathers the names of items with a change that no clock explains.
  SavedBytes(const Bytes& item, std::set<std::string>& stepped);

  [[nodiscard]] const std::string& name() const { return item_->name; }
  [[nodiscard]] std::size_t size() const { return saved_.size(); }
  /// What the last `put_back` found on this rank.
  [[nodiscard]] Change change() const { return change_; }
  /// Loads those again in which more than a clock has changed. `anywhere` says whether its argument
  /// is true on any rank. Returns false if no rank has seen a change.
  static bool put_back(std::span<SavedBytes> all, const std::function<bool(bool)>& anywhere);

 private:
  using Buffer = std::vector<std::byte>;
  /// What changes by itself. A clock that is compressed with the rest changes them everywhere.
  enum class Clock { none, coarse, fine, everywhere };

  /// No step came between these two.
  void note_ticks(const Buffer& before, const Buffer& after);
  /// Nothing if more than a few numbers differ.
  [[nodiscard]] std::optional<Places> beside_clocks(const Buffer& before,
                                                    const Buffer& after) const;
  [[nodiscard]] bool is_as_saved(const Buffer& now) const;
  /// Beside a fine clock, a number may be a slow one until it changes twice in a short time.
  bool may_be_a_slow_tick(const Buffer& now);
  /// The stages of `put_back`. The first returns whether they have changed.
  bool look();
  [[nodiscard]] bool may_be_a_tick() const;
  /// For a tick, with no step.
  void watch();
  void load();
  /// Whether the load has changed what neither a step nor a clock had.
  [[nodiscard]] bool has_added(const Buffer& before, const Buffer& loaded) const;
  Change judge_load();

  const Bytes* item_;
  std::set<std::string>* stepped_;
  Buffer saved_;
  std::optional<Buffer> changed_;  ///< As they are, during `put_back`.
  Change change_ = Change::none;
  Clock clock_ = Clock::none;
  std::ptrdiff_t coarse_clock_at_ = 0;
  /// The rest is for a fine clock.
  Places seen_ticking_;
  Places ticking_;  ///< Those, and where they may carry to.
  Buffer last_look_;
  std::map<std::int64_t, std::chrono::steady_clock::time_point> changed_at_;
};

}  // namespace sbx::run
