#include "launch/membership/pmix_exchange.hpp"

#include <algorithm>

namespace sbx::launch {
namespace {

/// A binomial tree, whose links are those of the heartbeats and so are up already. A member whose
/// parent is idle takes another neighbour below it, or else the first of `all` that are active.
MemberId parent_of(MemberId member, const MemberSet& active, const std::vector<MemberId>& all) {
  const MemberId usual = member & (member - 1);
  // No neighbour is more than half of the ring away.
  const MemberId near = 2 * (member - usual) > all.back() + 1 ? member / 2 : usual;
  if (active.contains(near)) return near;
  for (int distance = 1; distance <= member; distance *= 2) {
    if (active.contains(member - distance)) return member - distance;
  }
  return all.front();
}

}  // namespace

PmixExchange::PmixExchange(std::uint64_t view, const Seating& seating, MemberId self)
    : view_(view), self_(self) {
  MemberSet active;
  for (int seat = 0; seat < seating.seats(); ++seat) active.insert(seating.member(seat));
  const std::vector<MemberId> members = active.list();
  // The largest subtree is sent the result first.
  for (const MemberId member : std::vector(members.rbegin(), members.rend())) {
    if (member == members.front()) continue;
    const MemberId parent = parent_of(member, active, members);
    if (member == self) parent_ = parent;
    if (parent == self) children_.push_back(member);
  }
}

PmixExchange::Output PmixExchange::enter(Blob data) {
  parts_[self_] = std::move(data);
  return climb();
}

PmixExchange::Output PmixExchange::receive(MemberId from, PmixPart part) {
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

PmixExchange::Output PmixExchange::resend() const {
  if (!sent_up_) return {};
  return {.sends = {{*parent_, {view_, number_, *sent_up_}}}, .result = {}};
}

std::vector<MemberId> PmixExchange::awaited() const {
  if (sent_up_) return {*parent_};
  if (!parts_.contains(self_)) return {};
  std::vector<MemberId> late = children_;
  std::erase_if(late, [&](MemberId child) { return parts_.contains(child); });
  return late;
}

PmixExchange::Output PmixExchange::climb() {
  if (sent_up_ || parts_.size() <= children_.size()) return {};
  Blob all;
  for (const auto& [member, part] : parts_) all.insert(all.end(), part.begin(), part.end());
  if (!parent_) return complete(std::move(all));
  sent_up_ = std::move(all);
  return resend();
}

PmixExchange::Output PmixExchange::complete(Blob result) {
  Output output{.sends = {}, .result = result};
  for (const MemberId child : children_) {
    output.sends.emplace_back(child, PmixPart{view_, number_, result});
  }
  last_result_ = std::move(result);
  parts_.clear();
  sent_up_.reset();
  ++number_;
  return output;
}

}  // namespace sbx::launch
