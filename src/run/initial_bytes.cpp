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
}

void InitialBytes::note_load(const std::string& name, std::span<const std::byte> bytes) {
  for (Entry& entry : entries_) {
    if (entry.item->name == name) entry.digest_of_load = base::checksum(bytes);
  }
}

// A `load` that adds would have left more than it was given, since these did not begin blank.
void InitialBytes::with_initial(std::span<const std::string> names,
                                const std::function<void(const std::string&)>& work) {
  std::vector<std::pair<const Bytes*, std::vector<std::byte>>> restored;
  for (const Entry& entry : entries_) {
    if (std::ranges::count(names, entry.item->name) == 0) continue;
    auto now = entry.item->save();
    std::vector<std::byte> initial(entry.initial.size());
    entry.initial.read(initial);
    if (base::checksum(now) != entry.digest_of_load || now == initial ||
        std::ranges::count(initial, std::byte{}) == std::ssize(initial)) {
      continue;
    }
    restored.emplace_back(entry.item, std::move(now));
    entry.item->load(initial);
  }
  const auto load_restored = [&] {
    for (const auto& [item, bytes] : restored) item->load(bytes);
  };
  try {
    work(restored.empty() ? "" : restored.front().first->name);
  } catch (...) {
    load_restored();
    throw;
  }
  load_restored();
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
