#include "checkpoint/protocol/calls.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace sbx::checkpoint {
namespace {

constexpr std::size_t kFanOut = 16;
constexpr std::size_t kRemembered = 256;
/// Each level of the tree gives up earlier than the one above, so one silent rank hides no other
/// subtree's answers.
constexpr double kTimeoutShare = 0.95;

}  // namespace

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

Task<> Calls::serve(int sender, Call call) {
  Answers answers;
  answers.id = call.id;
  const Traffic traffic = call.traffic;
  const double deadline_s = world_->now_s() + call.timeout_s;
  auto work = spread(std::move(call), deadline_s);
  answers.list = co_await work;
  world_->send(sender, to_bytes(Message(std::move(answers))), traffic);
}

/// Cuts the targets into runs. This rank is a run of its own; any other goes to its first rank.
Task<std::vector<Calls::Answer>> Calls::spread(Call call, double deadline_s) {
  const std::vector<Target> targets = std::exchange(call.targets, {});
  const auto run_length = static_cast<std::ptrdiff_t>((targets.size() + kFanOut - 1) / kFanOut);
  std::vector<Task<std::vector<Answer>>> branches;
  const Target* own = nullptr;
  std::size_t own_branch = 0;
  for (auto first = targets.begin(); first != targets.end();) {
    if (first->rank == rank_) {
      own = &*first++;
      own_branch = branches.size();
      branches.emplace_back();
      continue;
    }
    const auto limit = first + std::min(run_length, targets.end() - first);
    const auto last = std::ranges::find(first, limit, rank_, &Target::rank);
    Call branch = call;
    branch.targets.assign(std::exchange(first, last), last);
    branches.push_back(forward(std::move(branch), deadline_s));
  }
  if (own != nullptr) {
    branches[own_branch] = answer(own->request.empty() ? call.shared : own->request, deadline_s);
  }

  std::vector<Answer> all;
  for (auto& branch : branches) {
    std::vector<Answer> some = co_await branch;
    std::ranges::move(some, std::back_inserter(all));
  }
  co_return all;
}

Task<std::vector<Calls::Answer>> Calls::answer(Buffer request, double deadline_s) {
  std::vector<Answer> own(1);
  own[0].rank = rank_;
  try {
    auto work = handler_(from_bytes<Request>(request, "request"), deadline_s);
    own[0].value = co_await work;
  } catch (const Error& error) {
    own[0].exit = static_cast<int>(error.exit());
    own[0].value = to_bytes(std::string(error.what()));
  } catch (const std::exception& error) {
    own[0].exit = static_cast<int>(Exit::halted);
    own[0].value = to_bytes(std::string(error.what()));
  }
  co_return own;
}

Task<std::vector<Calls::Answer>> Calls::forward(Call call, double deadline_s) {
  const std::int64_t id = call.id = ++last_id_;
  call.timeout_s = kTimeoutShare * (deadline_s - world_->now_s());
  std::vector<int> ranks;
  for (const Target& target : call.targets) ranks.push_back(target.rank);

  const Pending& pending = pending_[id];
  world_->send(ranks.front(), to_bytes(Message(std::move(call))), Traffic::control);
  const bool arrived = co_await scheduler_->until(pending.arrived, deadline_s);
  std::vector<Answer> answers = std::move(pending_.extract(id).mapped().answers);
  if (!arrived) {
    const Buffer silence = to_bytes(fmt::format("rank {} missed the deadline", ranks.front()));
    for (const int rank : ranks) {
      answers.push_back({rank, static_cast<int>(Exit::halted), silence, true});
    }
  }
  co_return answers;
}

}  // namespace sbx::checkpoint
