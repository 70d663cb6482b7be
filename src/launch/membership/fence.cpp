#include "launch/membership/fence.hpp"

#include <algorithm>

namespace sbx::launch {

Fence::Fence(std::uint64_t view, const Seating& seating, MemberId self) : view_(view), self_(self) {
  const int seat = seating.seat_of(self);
  if (seat > 0) parent_ = seating.member((seat - 1) / kFanOut);
  const int end = std::min(seating.seats(), (seat + 1) * kFanOut + 1);
  for (int child = seat * kFanOut + 1; child < end; ++child) {
    children_.push_back(seating.member(child));
  }
}

Fence::Output Fence::enter(Blob data) {
  parts_[self_] = std::move(data);
  return climb();
}

Fence::Output Fence::receive(MemberId from, FencePart part) {
  if (part.view != view_) return {};
  if (from == parent_) {
    return part.number == number_ && sent_up_ ? complete(std::move(part.data)) : Output{};
  }
  if (std::ranges::find(children_, from) == children_.end()) return {};
  if (part.number == number_ - 1) {
    return {.sends = {{from, {view_, part.number, last_result_}}}, .result = {}};
  }
  if (part.number != number_) return {};
  parts_[from] = std::move(part.data);
  return climb();
}

Fence::Output Fence::resend() const {
  if (!sent_up_) return {};
  return {.sends = {{*parent_, {view_, number_, *sent_up_}}}, .result = {}};
}

std::vector<MemberId> Fence::awaited() const {
  if (sent_up_) return {*parent_};
  if (!parts_.contains(self_)) return {};
  std::vector<MemberId> late = children_;
  std::erase_if(late, [&](MemberId child) { return parts_.contains(child); });
  return late;
}

std::vector<MemberId> Fence::links() const {
  std::vector<MemberId> all = children_;
  if (parent_) all.push_back(*parent_);
  return all;
}

Fence::Output Fence::climb() {
  if (sent_up_ || parts_.size() <= children_.size()) return {};
  Blob all;
  for (const auto& [member, part] : parts_) all.insert(all.end(), part.begin(), part.end());
  if (!parent_) return complete(std::move(all));
  sent_up_ = std::move(all);
  return resend();
}

Fence::Output Fence::complete(Blob result) {
  Output output{.sends = {}, .result = result};
  for (const MemberId child : children_) {
    output.sends.emplace_back(child, FencePart{view_, number_, result});
  }
  last_result_ = std::move(result);
  parts_.clear();
  sent_up_.reset();
  ++number_;
  return output;
}

}  // namespace sbx::launch
