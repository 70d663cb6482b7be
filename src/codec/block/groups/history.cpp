#include "codec/block/groups/history.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sbx::codec {
namespace {

// A history is touched once a step, so it is never in the cache.
constexpr std::size_t kBytesAhead = 2048;

constexpr std::uint8_t kKept = 255;
constexpr std::uint8_t kShaped = 8;

AlignedVector<std::byte>& revision_of_thread() {
  thread_local AlignedVector<std::byte> revision;
  return revision;
}

}  // namespace

TileHistory::Pass::Pass(TileHistory& history, bool revised)
    : history_(history), revision_(revised ? &revision_of_thread() : nullptr) {
  read(0);
}

const std::byte* TileHistory::Pass::read(std::size_t bytes) {
  const auto& packed = history_.packed_;
  read_ += bytes;
  SBX_ASSERT(read_ <= packed.size());
  const auto ahead = std::min(read_ + kBytesAhead, packed.size());
  prefetch_bytes(packed.data() + prefetched_, ahead - prefetched_);
  prefetched_ = ahead;
  return packed.data() + read_ - bytes;
}

std::byte* TileHistory::Pass::write(std::size_t bytes) {
  written_ += bytes;
  if (revision_ == nullptr) {
    SBX_ASSERT(written_ <= read_);
    return history_.packed_.data() + written_ - bytes;
  }
  if (revision_->size() < written_) revision_->resize(written_);
  return revision_->data() + written_ - bytes;
}

void TileHistory::Pass::finish() {
  auto& packed = history_.packed_;
  SBX_ASSERT(read_ == packed.size());
  if (revision_ == nullptr) return;
  // A little room saves most reallocations.
  if (written_ > packed.capacity() || written_ < packed.capacity() / 16 * 15) {
    packed = AlignedVector<std::byte>();
    packed.reserve(written_ + written_ / 48);
  }
  packed.assign(revision_->data(), revision_->data() + written_);
}

Workspace& Workspace::of_thread() {
  thread_local const auto work = std::make_unique<Workspace>();
  return *work;
}

void recall(const GroupHistory& history, Spacing spacing, TileHistory::Pass& pass,
            Workspace& work) {
  const int count = work.group.count;
  const auto rescale = static_cast<float>(size_of(history.spacing) / size_of(spacing));
  recall(pass.read(history.filter.bytes(count)), history.filter, history.steps, rescale, count,
         work.past);
}

void remember(const Filter& filter, Spacing spacing, const Workspace& work, TileHistory::Pass& pass,
              GroupHistory& history) {
  const int count = work.group.count;
  history.steps = remember(work.present, filter, count, pass.write(filter.bytes(count)));
  history.filter = filter;
  history.spacing = spacing;
}

void write_filter(const Filter& filter, const Filter& old, base::ByteWriter& out) {
  if (filter == old) return out.put(kKept);
  out.put<std::uint8_t>(filter.order + (filter.shaped ? kShaped : 0));
  out.put_bytes(std::as_bytes(std::span(filter.width).first(filter.order)));
  out.put_bytes(std::as_bytes(std::span(filter.reflection).first(filter.order)));
}

Filter read_filter(base::ByteReader& in, const Filter& old) {
  const auto first = in.get<std::uint8_t>();
  if (first == kKept) return old;
  Filter filter{.order = static_cast<std::uint8_t>(first & ~kShaped), .shaped = first >= kShaped};
  if (filter.order > std::min(old.order + 1, kMaxOrder)) {
    in.fail("it assumes more history than its receiver holds");
  }
  for (int m = 0; m < filter.order; ++m) {
    filter.width[m] = in.get<std::uint8_t>();
    if (filter.width[m] < kMinWidth || filter.width[m] > kMaxWidth) {
      in.fail("a history's width is out of range");
    }
  }
  if (filter.words().width[1] > kWordBits) in.fail("a history is too wide");
  for (int m = 0; m < filter.order; ++m) filter.reflection[m] = in.get<std::int16_t>();
  return filter;
}

}  // namespace sbx::codec
