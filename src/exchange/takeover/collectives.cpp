#include "exchange/takeover/collectives.hpp"

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "exchange/takeover/shapes.hpp"
#include "exchange/transport/loopback.hpp"

namespace sbx::exchange {
namespace {

std::uint64_t arguments_of(const AllToAll& call) {
  return call.layout != nullptr ? digest(*call.layout, call.value_bytes) : 0;
}

}  // namespace

void Collectives::survey(const AllToAll& call, std::size_t step) {
  const Place place{call.comm_serial, calls_[call.comm_serial]++};
  if (step == 0) surveyed_.push_back({place, arguments_of(call)});
  const auto own = std::ranges::find(surveyed_, place, &Surveyed::place);
  if (own == surveyed_.end() || call.layout == nullptr) return;
  LocalMode sent;
  for (Buffer values; const Block& block : call.layout->send) {
    values.resize(volume(block.extent) * call.value_bytes);
    copy_block(call.from, block, values.data(), dense(block), call.value_bytes);
    note_sent(sent, 0, values, call.value_bytes);
  }
  own->digests.at(step) = sent.echo.digest;
}

void Collectives::end_survey() {
  const auto& comm = planner_->context().comm;
  std::vector<int> varies(comm.all_reduce<std::uint64_t>(surveyed_.size(), MPI_MAX));
  std::ranges::transform(surveyed_, varies.begin(), [](const Surveyed& call) {
    return call.digests[0] == call.digests[1] ? 0 : 1;
  });
  comm.start_all_reduce(std::span(varies), MPI_MAX).wait();
  for (std::size_t n = 0; n < surveyed_.size(); ++n) {
    if (varies[n] == 0) fixed_.emplace(surveyed_[n].place, surveyed_[n].arguments);
  }
  surveyed_.clear();
}

void Collectives::note(const AllToAll& call, std::span<const int> members) {
  const Context& context = planner_->context();
  const Place place{call.comm_serial, calls_[call.comm_serial]};
  Noted& noted = noted_.emplace_back(Noted{place, arguments_of(call)});
  auto& [flags, balance] = noted.ballot;
  const std::uint64_t name = base::checksum(std::as_bytes(members), place.second);
  balance = members[0] == context.comm.rank() ? name * (members.size() - 1) : -name;
  flags = call.value_bytes;
  if (std::ssize(members) < context.comm.size()) flags |= Ballot::part_of_run;
  if (call.layout == nullptr || overlap(call.layout->receive) ||
      fixed_.contains({place, noted.arguments})) {
    flags |= Ballot::refused;
    return;
  }
  noted.layout = *call.layout;
  for (Block& block : noted.layout.receive) block.peer = members[block.peer];
  for (Block& block : noted.layout.send) {
    block.peer = members[block.peer];
    if (context.codes(context.placement.route_to(block.peer))) flags |= Ballot::coded;
  }
}

void Collectives::adopt() {
  script_.clear();
  plans_.clear();
  scripted_calls_.clear();
  whole_run_ = true;
  const std::size_t own = noted_.size();
  std::vector<Ballot> ballots(own);
  std::ranges::transform(noted_, ballots.begin(), &Noted::ballot);
  ballots = combine(planner_->context().comm, std::move(ballots));
  noted_.resize(ballots.size());
  for (std::size_t n = 0; n < ballots.size(); ++n) {
    auto plan = plan_for(noted_[n].layout, ballots[n]);
    if (!plan) continue;
    if (const Place& place = noted_[n].place; n < own) {
      script_[place] = {noted_[n].arguments, plan.get()};
      scripted_calls_[place.first] = calls_[place.first];
    }
    whole_run_ &= (ballots[n].flags & Ballot::part_of_run) == 0;
    plans_.push_back(std::move(plan));
  }
  matched_ = script_.size();
}

std::unique_ptr<Pipeline> Collectives::plan_for(const Layout& layout, const Ballot& ballot) {
  const auto& comm = planner_->context().comm;
  const int value_bytes = ballot.value_bytes();
  const auto shaped = value_bytes > 0 ? with_common_shapes(comm, layout) : std::nullopt;
  if (!shaped) return nullptr;
  return scripted_plan(*planner_, {.agreed = agree_on(comm, *shaped, value_bytes),
                                   .value_bytes = value_bytes,
                                   .all_take_part = (ballot.flags & Ballot::part_of_run) == 0});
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
