#include "run/initial_bytes.hpp"

#include <algorithm>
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
  for (Entry& entry : entries_) {
    const auto is_before = [&](const Bytes& item) { return item.name < entry.item->name; };
    entry.bit = std::uint64_t{1} << std::ranges::count_if(items, is_before) % 64;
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

std::uint64_t InitialBytes::prepared() const {
  std::uint64_t bits = 0;
  for (const Entry& entry : entries_)
    bits |= digest_of(*entry.item) != entry.digest ? entry.bit : 0;
  return bits;
}

std::string InitialBytes::name_in(std::uint64_t bits) const {
  const auto found =
      std::ranges::find_if(entries_, [=](const Entry& entry) { return (entry.bit & bits) != 0; });
  return found == entries_.end() ? "" : found->item->name;
}

}  // namespace sbx::run
