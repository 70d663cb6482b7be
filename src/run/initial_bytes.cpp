#include "run/initial_bytes.hpp"

#include <utility>

#include "base/checksum.hpp"

namespace sbx::run {
namespace {

std::uint64_t digest_of(const Bytes& item) { return base::checksum(item.save()); }

}  // namespace

InitialBytes::InitialBytes(std::span<const Bytes> items, checkpoint::Checkpointer& checkpointer) {
  for (const Bytes& item : items) {
    const auto bytes = item.save();
    entries_.push_back({&item, checkpointer.park(bytes), base::checksum(bytes)});
  }
}

void InitialBytes::put_back() {
  for (Entry& entry : entries_) {
    // As at a restore, `load` is never given nothing.
    if (digest_of(*entry.item) != entry.digest && entry.initial.size() > 0 && entry.item->load) {
      std::vector<std::byte> bytes(entry.initial.size());
      entry.initial.read(bytes);
      entry.item->load(bytes);
    }
    entry.is_back = digest_of(*entry.item) == entry.digest;
  }
}

void InitialBytes::note_first_step() {
  for (Entry& entry : entries_) entry.digest_at_first_step = digest_of(*entry.item);
}

std::string InitialBytes::left_over() {
  std::string name;
  for (Entry& entry : entries_) {
    if (std::exchange(entry.is_back, true)) continue;
    const auto digest = digest_of(*entry.item);
    if (digest != entry.digest && digest != entry.digest_at_first_step) name = entry.item->name;
  }
  return name;
}

}  // namespace sbx::run
