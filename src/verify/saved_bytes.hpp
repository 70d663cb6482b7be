// Protected `Bytes` as they were before the test steps.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "record/client_data.hpp"

namespace sbx::run {

/// A `save` may be collective, so every rank must make the calls that read the items equally often.
class SavedBytes {
 public:
  /// The `items` must outlive this.
  explicit SavedBytes(std::span<const ClientData> items);

  /// Of all items, with one more for each.
  [[nodiscard]] std::size_t size() const;
  /// Reads them, and returns the first that is not as it was on this rank, or null.
  const ClientData* find_change();
  /// Loads those that the last `find_change` saw changed. A `load` may add, so no other is called.
  void load_changed() const;

 private:
  struct Entry {
    const ClientData* item = nullptr;
    std::vector<std::byte> saved{};
    std::uint64_t checksum = 0;  ///< An image has only this, since it is as large as the state.
    bool has_changed = false;
  };

  std::vector<Entry> entries_;
};

}  // namespace sbx::run
