#pragma once

#include <map>
#include <memory>
#include <mutex>

namespace sbx::codec {

/// One read-only `Value` for each key, for as long as someone holds it. The blocks of a plan have
/// few distinct shapes, and their tables would otherwise outweigh their data.
template <class Value, class Key, class Make>
std::shared_ptr<const Value> shared(const Key& key, const Make& make) {
  static std::mutex mutex;
  static std::map<Key, std::weak_ptr<const Value>> values;
  const std::scoped_lock lock(mutex);
  if (const auto found = values.find(key); found != values.end()) {
    if (auto value = found->second.lock()) return value;
  }
  std::erase_if(values, [](const auto& entry) { return entry.second.expired(); });
  auto value = std::make_shared<const Value>(make());
  values[key] = value;
  return value;
}

}  // namespace sbx::codec
