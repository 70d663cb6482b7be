// Protected `Bytes` as they were before the test steps. They may hold the time of day.
#pragma once

#include <cstddef>
#include <set>
#include <string>
#include <vector>

#include "sbx/state.hpp"

namespace sbx::run {

/// Nothing here is collective.
class SavedBytes {
 public:
  enum class Change { none, undone, lasting };

  /// `stepped` gathers the names of items with a change that no clock explains.
  SavedBytes(const Bytes& item, std::set<std::string>& stepped);

  [[nodiscard]] const std::string& name() const { return item_->name; }
  [[nodiscard]] std::size_t size() const { return saved_.size(); }
  /// Loads them again if more than a clock has changed in them.
  Change put_back();

 private:
  using Buffer = std::vector<std::byte>;
  /// What changes by itself. A clock that is compressed with the rest changes them everywhere.
  enum class Clock { none, coarse, fine, everywhere };

  [[nodiscard]] bool is_as_saved(const Buffer& now) const;
  /// Watches them for a tick, with no step.
  bool is_a_tick(const Buffer& now);

  const Bytes* item_;
  std::set<std::string>* stepped_;
  Buffer saved_;
  Clock clock_ = Clock::none;
  std::ptrdiff_t coarse_clock_at_ = 0;
};

}  // namespace sbx::run
