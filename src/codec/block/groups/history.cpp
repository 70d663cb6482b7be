#include "codec/block/groups/history.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sbx::codec {
namespace {

constexpr std::uint8_t kKept = 255;
constexpr std::uint8_t kShaped = 8;
static_assert(kPackings.size() == kShaped);

AlignedVector<std::int16_t>& revision_of_thread() {
  thread_local AlignedVector<std::int16_t> revision;
  return revision;
}

}  // namespace

TileHistory::Pass::Pass(TileHistory& history, bool revised)
    : history_(history), revision_(revised ? &revision_of_thread() : nullptr) {
  const auto start = std::min<std::size_t>(history.packed_.size(), kHistoryAhead);
  prefetch_bytes(history.packed_.data(), start * sizeof(std::int16_t));
}

const std::int16_t* TileHistory::Pass::read(int words) {
  const auto& packed = history_.packed_;
  read_ += words;
  SBX_ASSERT(read_ <= packed.size());
  return packed.data() + read_ - words;
}

std::int16_t* TileHistory::Pass::write(int words) {
  written_ += words;
  if (revision_ == nullptr) {
    SBX_ASSERT(written_ <= read_);
    return history_.packed_.data() + written_ - words;
  }
  if (revision_->size() < written_) revision_->resize(written_);
  return revision_->data() + written_ - words;
}

void TileHistory::Pass::finish() {
  auto& packed = history_.packed_;
  SBX_ASSERT(read_ == packed.size());
  if (revision_ == nullptr) return;
  // A little room saves most reallocations.
  if (written_ > packed.capacity() || written_ < packed.capacity() / 16 * 15) {
    packed = AlignedVector<std::int16_t>();
    packed.reserve(written_ + written_ / 48);
  }
  packed.assign(revision_->data(), revision_->data() + written_);
}

Workspace& Workspace::of_thread() {
  thread_local const auto work = std::make_unique<Workspace>();
  return *work;
}

Past recall(const GroupHistory& history, Spacing spacing, int count, TileHistory::Pass& pass) {
  Past past{pass.read(history.filter.packing().words * count), history.filter.packing_index,
            history.ranges};
  if (spacing != history.spacing) {
    const auto rescale = static_cast<float>(size_of(history.spacing) / size_of(spacing));
    for (float& range : past.ranges) range = range > 0 ? range * rescale : 0;
  }
  return past;
}

void remember(const Filter& filter, Spacing spacing, Scale scale, const Workspace& work,
              TileHistory::Pass& pass, GroupHistory& history) {
  const int count = work.group.count;
  std::int16_t* words = pass.write(filter.packing().words * count);
  history = {filter, spacing, remember(work.present, scale, filter, count, words)};
}

void write_filter(const Filter& filter, const Filter& old, base::ByteWriter& out) {
  if (filter == old) return out.put(kKept);
  out.put<std::uint8_t>(filter.packing_index + (filter.shaped ? kShaped : 0));
  out.put_bytes(std::as_bytes(std::span(filter.reflection).first(filter.order())));
}

Filter read_filter(base::ByteReader& in, const Filter& old) {
  const auto first = in.get<std::uint8_t>();
  if (first == kKept) return old;
  if (first >= 2 * kShaped) in.fail("a history's packing is unknown");
  Filter filter{static_cast<std::uint8_t>(first % kShaped), first >= kShaped};
  if (filter.order() > old.order() + 1) in.fail("it assumes more history than its receiver holds");
  for (int m = 0; m < filter.order(); ++m) filter.reflection[m] = in.get<std::int16_t>();
  return filter;
}

}  // namespace sbx::codec
