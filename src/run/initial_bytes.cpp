#include "run/initial_bytes.hpp"

#include <algorithm>
#include <utility>

#include "base/checksum.hpp"

namespace sbx::run {

InitialBytes::InitialBytes(std::span<const ClientData> items,
                           checkpoint::Checkpointer& checkpointer) {
  for (const ClientData& item : items) {
    const auto saved = item.image ? std::vector<std::byte>() : item.save();
    const auto bytes = item.image ? std::as_bytes(item.memory()) : std::span(saved);
    const bool needs_copy = !item.image || !is_zero(bytes);
    entries_.push_back({&item, checkpointer.scratch_copy(needs_copy ? bytes : bytes.first(0)),
                        base::checksum(bytes)});
  }
}

void InitialBytes::put_back(const Entry& entry) {
  const ClientData& item = *entry.item;
  if (item.clear) item.clear();
  if (item.image && entry.initial.size() > 0) {
    entry.initial.read(item.memory());
  } else if (item.image) {
    std::ranges::fill(item.memory(), std::byte{});
  } else if (entry.initial.size() > 0 &&
             item.load) {  // As at a restore, it is never given nothing.
    std::vector<std::byte> bytes(entry.initial.size());
    entry.initial.read(bytes);
    item.load(bytes);
  }
}

void InitialBytes::put_images_back() const {
  for (const Entry& entry : entries_) {
    if (entry.item->image) put_back(entry);
  }
}

void InitialBytes::put_bytes_back() const {
  for (const Entry& entry : entries_) {
    if (!entry.item->image) put_back(entry);
  }
}

void InitialBytes::put_back() {
  for (Entry& entry : entries_) {
    if (entry.item->checksum() != entry.digest) put_back(entry);
    entry.is_back = entry.item->checksum() == entry.digest;
  }
}

void InitialBytes::note_first_step() {
  for (Entry& entry : entries_) entry.digest_at_first_step = entry.item->checksum();
}

std::string InitialBytes::left_over() {
  std::string name;
  for (Entry& entry : entries_) {
    if (std::exchange(entry.is_back, true)) continue;
    const auto digest = entry.item->checksum();
    if (digest != entry.digest && digest != entry.digest_at_first_step) name = entry.item->name;
  }
  return name;
}

}  // namespace sbx::run
