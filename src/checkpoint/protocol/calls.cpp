#include "checkpoint/protocol/calls.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::checkpoint {
namespace {

constexpr int kFanOut = 16;
constexpr std::size_t kRemembered = 256;
/// Each level of the tree gives up earlier than the one above, so one silent rank hides no other
/// subtree's answers.
constexpr double kTimeoutShare = 0.95;

/// From here on, its copies take a link of 25 MB/s longer than the further hops do.
constexpr std::size_t kLongBytes = 32 << 10;

/// In this base, the last digit of a machine's number that is not 0 becomes 0.
std::vector<int> parents_in(const Placement& placement, int base) {
  std::vector<int> parents(placement.rank_count());
  if (placement.rank_count() <= kFanOut) return parents;
  const auto& machines = placement.machines();
  for (int m = 0; m < std::ssize(machines); ++m) {
    const int first = machines[m].ranks.front();
    for (const int rank : machines[m].ranks) parents[rank] = first;
    std::int64_t unit = base;
    while (m > 0 && m % unit == 0) unit *= base;
    parents[first] = machines[m - m % unit].ranks.front();
  }
  return parents;
}

}  // namespace

CallTree call_tree(const Placement& placement) {
  return {parents_in(placement, kFanOut), parents_in(placement, 2)};
}

Calls::Calls(World& world, Scheduler& scheduler, int rank, Handler handler)
    : world_(&world), scheduler_(&scheduler), rank_(rank), handler_(std::move(handler)) {}

void Calls::deliver(int sender, std::span<const std::byte> message) {
  auto parsed = from_bytes<Message>(message, "checkpoint message");
  if (auto* answers = std::get_if<Answers>(&parsed)) {
    const auto waiting = pending_.find(answers->id);
    if (waiting == pending_.end()) return;
    waiting->second.answers = std::move(answers->list);
    waiting->second.arrived = true;
    return;
  }
  Call& call = std::get<Call>(parsed);
  if (std::ranges::count(recent_, std::pair(sender, call.id)) > 0) return;
  recent_.emplace_back(sender, call.id);
  if (recent_.size() > kRemembered) recent_.pop_front();
  serving_.remove_if([](const Task<>& task) { return task.done(); });
  serving_.push_back(serve(sender, std::move(call)));
}

void Calls::join(std::shared_ptr<const CallTree> tree) {
  tree_ = std::move(tree);
  const auto& [wide, binomial] = *tree_;
  if (std::ssize(wide) <= kFanOut) return;
  for (int peer = 0; peer < std::ssize(wide); ++peer) {
    const auto is_linked = [&](const std::vector<int>& parents) {
      return parents[peer] == rank_ || peer == parents[rank_];
    };
    if (peer != rank_ && (is_linked(wide) || is_linked(binomial)))
      world_->send(peer, to_bytes(Message(Answers{})), Traffic::control);
  }
}

int Calls::next_hop(int target, const Call& call) const {
  if (!tree_) return target;
  const std::vector<int>& parents = call.shared.size() < kLongBytes ? tree_->wide : tree_->binomial;
  for (int hop = target; hop > rank_; hop = parents.at(hop)) {
    if (parents.at(hop) == rank_) return hop;
  }
  return target;
}

Task<> Calls::serve(int sender, Call call) {
  Answers answers;
  answers.id = call.id;
  const Traffic traffic = call.traffic;
  const double deadline_s = world_->now_s() + call.timeout_s;
  auto work = spread(std::move(call), deadline_s);
  answers.list = co_await work;
  world_->send(sender, to_bytes(Message(std::move(answers))), traffic);
}

/// Gives each child the targets below it. A request to a single rank goes straight there.
Task<std::vector<Calls::Answer>> Calls::spread(Call call, double deadline_s) {
  std::vector<Target> targets = std::exchange(call.targets, {});
  // The largest subtrees come first, and this rank's own work last.
  std::map<int, std::vector<std::size_t>, std::greater<>> by_hop;
  for (std::size_t i = 0; i < targets.size(); ++i)
    by_hop[targets.size() == 1 ? targets[i].rank : next_hop(targets[i].rank, call)].push_back(i);
  std::vector<Task<std::vector<Answer>>> branches;
  std::vector<std::size_t> order;
  for (const auto& [hop, places] : by_hop) {
    Call branch = call;
    for (const std::size_t i : places) {
      order.push_back(i);
      if (hop != rank_) {
        branch.targets.push_back(std::move(targets[i]));
      } else {
        const Buffer& own = targets[i].request;
        branches.push_back(answer(own.empty() ? call.shared : own, deadline_s));
      }
    }
    if (hop != rank_) branches.push_back(forward(hop, std::move(branch), deadline_s));
  }

  std::vector<Answer> all(targets.size());
  std::size_t next = 0;
  for (auto& branch : branches) {
    std::vector<Answer> some = co_await branch;
    for (Answer& one : some) all[order.at(next++)] = std::move(one);
  }
  co_return all;
}

Task<std::vector<Calls::Answer>> Calls::answer(Buffer request, double deadline_s) {
  std::vector<Answer> own(1);
  own[0].rank = rank_;
  try {
    auto work = handler_(from_bytes<Request>(request, "request"), deadline_s);
    own[0].value = co_await work;
  } catch (const std::exception& error) {
    own[0].error = Failure::of(error);
  }
  co_return own;
}

Task<std::vector<Calls::Answer>> Calls::forward(int hop, Call call, double deadline_s) {
  const std::int64_t id = call.id = ++last_id_;
  call.timeout_s = kTimeoutShare * (deadline_s - world_->now_s());
  std::vector<int> ranks;
  for (const Target& target : call.targets) ranks.push_back(target.rank);

  const Pending& pending = pending_[id];
  world_->send(hop, to_bytes(Message(std::move(call))), Traffic::control);
  const bool arrived = co_await scheduler_->until(pending.arrived, deadline_s);
  std::vector<Answer> answers = std::move(pending_.extract(id).mapped().answers);
  if (!arrived) {
    const Failure silence(fmt::format("rank {} missed the deadline", hop), Fault::silence);
    for (const int rank : ranks) answers.push_back({rank, {}, silence});
  }
  co_return answers;
}

}  // namespace sbx::checkpoint
