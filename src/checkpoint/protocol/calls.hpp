// Requests and their replies. A call to many ranks spreads over a fixed tree, so a rank talks to
// a few others and is sent only what its subtree needs.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>

#include "checkpoint/protocol/requests.hpp"
#include "checkpoint/protocol/scheduler.hpp"
#include "sbx/error.hpp"
#include "store/placement.hpp"

namespace sbx::checkpoint {

/// One rank's answer: a value, or else an error.
template <class T>
struct Reply {
  int rank = 0;
  T value{};
  std::optional<Failure> error;

  T& get() {
    if (error) throw Failure(*error);
    return value;
  }
  static auto fields(auto& s) { return std::tie(s.rank, s.value, s.error); }
};

template <class R>
using Replies = std::vector<Reply<typename R::Reply>>;

/// The parent of each rank, which is a lower one.
struct CallTree {
  std::vector<int> wide;
  /// For a long request that all share, such as a manifest. It leaves each machine few times.
  std::vector<int> binomial;
  static auto fields(auto& s) { return std::tie(s.wide, s.binomial); }
};
/// It joins the machines' first ranks, and those their others, so a call enters each machine once.
CallTree call_tree(const Placement& placement);

class Calls {
 public:
  /// Answers an encoded `Request`, or throws `Error`.
  using Handler = std::function<Task<Buffer>(Request request, double deadline_s)>;

  Calls(World& world, Scheduler& scheduler, int rank, Handler handler);

  void deliver(int sender, std::span<const std::byte> message);
  /// Every rank calls it first. It brings up this rank's links of the tree, since a network that
  /// holds first packets would otherwise do so at each level in turn, down and up.
  void join(std::shared_ptr<const CallTree> tree);

  /// The same request to several ranks. Every one has a reply, in order, by the deadline.
  template <class R>
  Task<Replies<R>> ask_all(const std::vector<int>& ranks, R request, double deadline_s) {
    Call call = make_call(std::move(request));
    for (const int rank : ranks) call.targets.push_back({rank, {}});
    return decode<R>(spread(std::move(call), deadline_s));
  }

  /// A request of its own to each rank.
  template <class R>
  Task<Replies<R>> ask_each(const std::map<int, R>& requests, double deadline_s) {
    Call call;
    for (const auto& [rank, request] : requests) {
      call.targets.push_back({rank, to_bytes(Request(request))});
    }
    return decode<R>(spread(std::move(call), deadline_s));
  }

  /// Throws the rank's error.
  template <class R>
  Task<typename R::Reply> ask(int rank, R request, double deadline_s) {
    return only<R>(ask_all(std::vector{rank}, std::move(request), deadline_s));
  }

 private:
  struct Target {
    int rank = 0;
    Buffer request;  ///< Empty for the shared one.
    static auto fields(auto& s) { return std::tie(s.rank, s.request); }
  };
  struct Call {
    std::int64_t id = 0;
    double timeout_s = 0;
    Traffic traffic = Traffic::control;  ///< Of the answers.
    Buffer shared;
    std::vector<Target> targets;
    static auto fields(auto& s) {
      return std::tie(s.id, s.timeout_s, s.traffic, s.shared, s.targets);
    }
  };
  using Answer = Reply<Buffer>;
  struct Answers {
    std::int64_t id = 0;
    std::vector<Answer> list;
    static auto fields(auto& s) { return std::tie(s.id, s.list); }
  };
  struct Pending {
    Flag arrived = false;
    std::vector<Answer> answers;
  };
  using Message = std::variant<Call, Answers>;

  template <class R>
  static Call make_call(R request) {
    Call call;
    if constexpr (std::is_same_v<R, request::GetSegment>) call.traffic = request.traffic;
    call.shared = to_bytes(Request(std::move(request)));
    return call;
  }

  template <class R>
  static Task<Replies<R>> decode(Task<std::vector<Answer>> call) {
    std::vector<Answer> answers = co_await call;
    Replies<R> replies(answers.size());
    for (std::size_t i = 0; i < answers.size(); ++i) {
      const Answer& answer = answers[i];
      replies[i].rank = answer.rank;
      replies[i].error = answer.error;
      if (!answer.error) replies[i].value = from_bytes<typename R::Reply>(answer.value, "reply");
    }
    co_return replies;
  }

  template <class R>
  static Task<typename R::Reply> only(Task<Replies<R>> call) {
    Replies<R> replies = co_await call;
    co_return std::move(replies.front().get());
  }

  Task<std::vector<Answer>> spread(Call call, double deadline_s);
  Task<std::vector<Answer>> answer(Buffer request, double deadline_s);
  Task<std::vector<Answer>> forward(int hop, Call call, double deadline_s);
  /// The child that leads to `target`, or else the target.
  int next_hop(int target, const Call& call) const;
  Task<> serve(int sender, Call call);

  World* world_;
  Scheduler* scheduler_;
  int rank_;
  Handler handler_;
  std::shared_ptr<const CallTree> tree_;
  std::int64_t last_id_ = 0;
  std::map<std::int64_t, Pending> pending_;
  std::deque<std::pair<int, std::int64_t>> recent_;  ///< Calls that must not be served twice.
  std::list<Task<>> serving_;
};

}  // namespace sbx::checkpoint
