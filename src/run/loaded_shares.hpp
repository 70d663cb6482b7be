// Tests that the client's `load` gives back what was saved: no share lost, and none counted twice.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "comm/communicator.hpp"
#include "sbx/state.hpp"

namespace sbx::run {

/// Lives for one restore. A `save` may be collective, so it cannot be called as the shares arrive.
class LoadedShares {
 public:
  /// Collective, before the restore. The `items` must outlive this.
  explicit LoadedShares(std::span<const Bytes> items);

  /// Notes a saved rank's bytes. True if `finish` will load them, as it does all but the first.
  bool defers(const std::string& name, std::span<const std::byte> share);
  /// Collective. Throws `Exit::bad_input` if a `load` has added a share to itself. Returns this
  /// rank's refusal if one has dropped a share, since that of another problem should come first.
  [[nodiscard]] std::string finish(const comm::Communicator& comm) const;

 private:
  struct Entry {
    std::vector<std::byte> first{};  ///< Before the restore.
    std::vector<std::vector<std::byte>> shares{};
  };

  std::span<const Bytes> items_;
  std::map<std::string, Entry> entries_;
};

}  // namespace sbx::run
