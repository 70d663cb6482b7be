#include "stream/header_arrays.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cstring>
#include <numeric>

namespace sbx::stream {

void HeaderArrays::add(const Share& share, std::size_t end) {
  if (share.kind == Share::Kind::once) return;
  const std::int64_t size = size_of(share);
  const auto sizes = comm_->all_gather(size);
  const std::int64_t total = std::reduce(sizes.begin(), sizes.end());
  const std::int64_t before = std::reduce(sizes.begin(), sizes.begin() + comm_->rank());
  const Region region =
      share.region.value_or(Region{{1, 1, total}, {{0, 0, before}, {1, 1, size}}});
  const std::int64_t value_bytes = total / volume(region.grid);
  const std::int64_t word_bytes = std::gcd(value_bytes, std::int64_t{sizeof(float)});
  Entry entry{region.grid, size > 0 ? region.box : Box{}, end - size,
              static_cast<std::size_t>(word_bytes)};
  for (Index3* index : {&entry.grid, &entry.box.origin, &entry.box.extent})
    (*index)[2] *= value_bytes / word_bytes;
  entries_.push_back(entry);
}

Field<float> HeaderArrays::field_of(const Entry& entry, const std::string& stream,
                                    std::span<float> values) const {
  return {fmt::format("sbx.header.{}.{}.{}", &entry - entries_.data(), fmt::join(entry.grid, "x"),
                      stream),
          values, entry.grid, entry.box};
}

void HeaderArrays::keep(checkpoint::Kept& kept, const std::string& stream,
                        const Buffer& records) const {
  for (const Entry& entry : entries_) {
    std::vector<float> words(volume(entry.box.extent));
    for (std::size_t i = 0; i < words.size(); ++i)
      std::memcpy(&words[i], &records[entry.first + i * entry.word_bytes], entry.word_bytes);
    kept.keep(field_of(entry, stream, words));
  }
}

void HeaderArrays::recall(checkpoint::Kept& kept, const std::string& stream,
                          Buffer& records) const {
  for (const Entry& entry : entries_) {
    std::vector<float> words(volume(entry.box.extent));
    const Field<float> field = field_of(entry, stream, words);
    if (!kept.has_restored(field.name)) continue;
    kept.recall(field);
    for (std::size_t i = 0; i < words.size(); ++i)
      std::memcpy(&records[entry.first + i * entry.word_bytes], &words[i], entry.word_bytes);
  }
}

}  // namespace sbx::stream
