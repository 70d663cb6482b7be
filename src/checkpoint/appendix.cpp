#include "checkpoint/appendix.hpp"

#include <algorithm>

namespace sbx::checkpoint {

std::int64_t Appendix::collect() {
  if (Buffer record = source_.take(); !record.empty()) records_.push_back(std::move(record));
  std::int64_t bytes = 0;
  for (const Buffer& record : records_) bytes += std::ssize(record);
  return bytes;
}

std::vector<Buffer> Appendix::deliver(std::span<const std::byte> bytes) const {
  auto records = from_bytes<std::vector<Buffer>>(bytes, "list of records");
  for (const Buffer& record : records) source_.load(record);
  return records;
}

Bytes Appendix::in_state() {
  Bytes item = in_kept();
  item.load = [this](std::span<const std::byte> bytes) {
    std::ranges::move(deliver(bytes), std::back_inserter(records_));
  };
  return item;
}

Bytes Appendix::in_kept() {
  return {source_.name, [this] { return records_.empty() ? Buffer() : to_bytes(records_); },
          [this](std::span<const std::byte> bytes) { deliver(bytes); }};
}

}  // namespace sbx::checkpoint
