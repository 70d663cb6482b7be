#include "verify/saved_bytes.hpp"

namespace sbx::run {

SavedBytes::SavedBytes(std::span<const ClientData> items) {
  for (const ClientData& item : items)
    entries_.push_back(item.image ? Entry{&item, {}, item.checksum()} : Entry{&item, item.save()});
}

std::size_t SavedBytes::size() const {
  std::size_t size = 0;
  for (const Entry& entry : entries_)
    size += (entry.item->image ? entry.item->memory().size() : entry.saved.size()) + 1;
  return size;
}

const ClientData* SavedBytes::find_change() {
  const ClientData* first = nullptr;
  for (Entry& entry : entries_) {
    entry.has_changed = entry.item->image ? entry.item->checksum() != entry.checksum
                                          : entry.item->save() != entry.saved;
    if (entry.has_changed && first == nullptr) first = entry.item;
  }
  return first;
}

// As at a restore, `load` is never given nothing.
void SavedBytes::load_changed() const {
  for (const Entry& entry : entries_) {
    if (entry.has_changed && entry.item->clear) entry.item->clear();
    if (entry.has_changed && !entry.saved.empty() && entry.item->load)
      entry.item->load(entry.saved);
  }
}

}  // namespace sbx::run
