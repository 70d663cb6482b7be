#include "exchange/takeover/collectives.hpp"

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "exchange/takeover/shapes.hpp"

namespace sbx::exchange {
namespace {

// Beside the `Evidence` of a call.
constexpr int kCoded = 8;
constexpr int kPartOfRun = 16;

std::uint64_t arguments_of(const AllToAll& call) {
  return call.layout != nullptr ? digest(*call.layout, call.value_bytes) : 0;
}

/// Returns whether every block divides into the new values.
bool recount(Layout& layout, int from_bytes, int to_bytes) {
  for (auto* blocks : {&layout.send, &layout.receive}) {
    for (Block& block : *blocks) {
      const auto counted = recounted(block, from_bytes, to_bytes);
      if (!counted) return false;
      block = *counted;
    }
  }
  return true;
}

}  // namespace

void Collectives::note(const AllToAll& call, std::span<const int> members) {
  const Context& context = planner_->context();
  const Place place{call.comm_serial, calls_[call.comm_serial]};
  Noted& noted = noted_.emplace_back(Noted{place, arguments_of(call), {}, call.value_bytes, 0, 0});
  const std::uint64_t name = base::checksum(std::as_bytes(members), place.second);
  noted.balance = members[0] == context.comm.rank() ? name * (members.size() - 1) : -name;
  if (std::ssize(members) < context.comm.size()) noted.evidence |= kPartOfRun;
  if (call.layout == nullptr) {
    noted.evidence |= Evidence::not_float | Evidence::not_double;
    return;
  }
  noted.layout = *call.layout;
  for (Block& block : noted.layout.receive) block.peer = members[block.peer];
  for (Block& block : noted.layout.send) {
    block.peer = members[block.peer];
    noted.evidence |= evidence_of(call.from, block, call.value_bytes);
    if (context.codes(context.placement.route_to(block.peer))) noted.evidence |= kCoded;
  }
}

void Collectives::adopt() {
  const auto& comm = planner_->context().comm;
  script_.clear();
  plans_.clear();
  scripted_calls_.clear();
  whole_run_ = true;
  // Each rank's n-th call is part of the n-th plan. A rank with fewer has no blocks in the rest.
  const auto count = comm.all_reduce<std::uint64_t>(noted_.size(), MPI_MAX);
  const std::size_t own = noted_.size();
  noted_.resize(count, {.place = {}, .layout = {}, .evidence = kPartOfRun});
  std::vector<int> evidence(count);
  std::vector<std::uint64_t> balance(count);
  std::ranges::transform(noted_, evidence.begin(), &Noted::evidence);
  std::ranges::transform(noted_, balance.begin(), &Noted::balance);
  comm.start_all_reduce(std::span(evidence), MPI_BOR).wait();
  comm.start_all_reduce(std::span(balance), MPI_SUM).wait();
  for (std::size_t n = 0; n < count; ++n) {
    auto plan = balance[n] == 0 ? plan_for(noted_[n], evidence[n]) : nullptr;
    if (!plan) continue;
    if (const Place& place = noted_[n].place; n < own) {
      script_[place] = {noted_[n].arguments, plan.get()};
      scripted_calls_[place.first] = calls_[place.first];
    }
    whole_run_ &= (evidence[n] & kPartOfRun) == 0;
    plans_.push_back(std::move(plan));
  }
  matched_ = script_.size();
}

std::unique_ptr<Pipeline> Collectives::plan_for(const Noted& call, int evidence) {
  const auto& comm = planner_->context().comm;
  const int value_bytes = value_bytes_from(evidence);
  if (value_bytes == 0 || (evidence & kCoded) == 0) return nullptr;
  Layout counted = call.layout;
  const bool sound = recount(counted, call.value_bytes, value_bytes) && !overlap(counted.receive);
  if (comm.all_reduce(sound ? 1 : 0, MPI_MIN) == 0) return nullptr;
  const auto layout = with_common_shapes(comm, std::move(counted));
  if (!layout) return nullptr;
  return scripted_plan(*planner_, {.agreed = agree_on(comm, *layout, value_bytes),
                                   .value_bytes = value_bytes,
                                   .all_take_part = (evidence & kPartOfRun) == 0});
}

bool Collectives::take(const AllToAll& call, bool wanted) {
  const auto found = script_.find({call.comm_serial, calls_[call.comm_serial]++});
  if (found == script_.end()) return false;
  const auto [arguments, plan] = found->second;
  const bool as_scripted = arguments == arguments_of(call);
  if (as_scripted) ++matched_;
  if (wanted) return exchange(call, as_scripted, *plan);
  if (as_scripted) plan->framer().count_bypass();
  return false;
}

// A rank knows only its own arguments, so the ranks vote. A vote takes several trips between
// machines, so those whose arguments are the script's go ahead meanwhile. If any rank's are not,
// MPI makes the call after all; such ranks first see the exchange through, on zeros.
bool Collectives::exchange(const AllToAll& call, bool as_scripted, Pipeline& plan) {
  std::array<int, 2> votes{as_scripted ? 1 : 0, as_scripted ? 0 : 1};
  comm::Request vote = comm::start_sum(call.comm, votes);
  const Layout& layout = plan.framer().layout();
  const auto from_bytes =
      static_cast<std::size_t>(reach(layout.send) * plan.framer().value_bytes());
  const auto to_bytes =
      static_cast<std::size_t>(reach(layout.receive) * plan.framer().value_bytes());
  if (as_scripted) {
    plan.start({call.from, from_bytes}, {call.to, to_bytes});
    plan.finish();
  }
  vote.wait();
  const auto [ayes, noes] = votes;
  if (!as_scripted && ayes > 0) {
    const Buffer zeros(from_bytes);
    Buffer unwanted(to_bytes);
    plan.start(zeros, unwanted);
    plan.finish();
  }
  return noes == 0;
}

Departures Collectives::end_step() {
  Departures departures{.missing = script_.size() - std::exchange(matched_, 0)};
  for (const auto& [comm, scripted] : scripted_calls_) {
    departures.shifts += calls_[comm] ^ scripted;
  }
  noted_.clear();
  calls_.clear();
  return departures;
}

void Collectives::list_plans(std::vector<Pipeline*>& plans) const {
  for (const auto& plan : plans_) plans.push_back(plan.get());
}

}  // namespace sbx::exchange
