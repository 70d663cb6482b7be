// Protected `Bytes` as they were before the test steps. They may hold the time of day.
#pragma once

#include <cstddef>
#include <optional>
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
  /// Loads them again if more than a clock has changed in them.
  Change put_back();

 private:
  using Buffer = std::vector<std::byte>;
  /// What changes by itself.
  struct Clock {
    std::ptrdiff_t at;
    std::size_t reach;  ///< How long a stretch may change, if that is more than one number.
  };

  [[nodiscard]] bool is_as_saved(const Buffer& now) const;
  /// Watches them for a tick, with no step.
  bool is_a_tick(const Buffer& now);
  /// Notes what changes between two calls of `save`, with no step between them.
  bool find_clock(const Buffer& first, const Buffer& second);

  const Bytes* item_;
  std::set<std::string>* stepped_;
  Buffer saved_;
  std::optional<Clock> clock_;
};

}  // namespace sbx::run
