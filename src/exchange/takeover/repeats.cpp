#include "exchange/takeover/repeats.hpp"

#include <span>
#include <utility>
#include <vector>

#include "base/checksum.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {

void for_each_sent(const AllToAll& call,
                   const std::function<void(std::span<const std::byte>)>& take) {
  if (call.layout == nullptr) return;
  std::vector<std::byte> plane;
  for (const Block& block : call.layout->send) {
    if (is_dense(block)) {
      const std::span values(call.from + block.offset * call.value_bytes,
                             volume(block.extent) * call.value_bytes);
      take(values);
      continue;
    }
    Block part = block;
    part.extent[0] = 1;
    plane.resize(volume(part.extent) * call.value_bytes);
    for (std::int64_t i = 0; i < block.extent[0]; ++i, part.offset += block.stride[0]) {
      copy_block(call.from, part, plane.data(), dense(part), call.value_bytes);
      take(plane);
    }
  }
}

std::uint64_t values_of(const AllToAll& call) {
  std::uint64_t digest = 0;
  for_each_sent(call, [&](auto bytes) { digest = base::checksum(bytes, digest); });
  return digest;
}

std::uint64_t values_of(const Swap& call) {
  return base::checksum(std::span(call.from, call.sent * call.value_bytes));
}

const std::uint64_t* Repeats::find(std::uint64_t values) const {
  for (const Steps* steps : {&recent_, &older_}) {
    if (const auto found = steps->find(values); found != steps->end()) return &found->second;
  }
  return nullptr;
}

bool Repeats::must_be_exact(std::uint64_t values, std::uint64_t step) const {
  const std::uint64_t* first_step = find(values);
  return first_step != nullptr && step >= *first_step;
}

void Repeats::note(std::uint64_t values, std::uint64_t step, bool had_noise) {
  const std::uint64_t* known = find(values);
  recent_.emplace(values, known != nullptr ? *known : step + (had_noise ? 2 : 1));
  if (recent_.size() == kRememberedCalls) older_ = std::exchange(recent_, {});
}

}  // namespace sbx::exchange
