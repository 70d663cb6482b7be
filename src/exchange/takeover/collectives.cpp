#include "exchange/takeover/collectives.hpp"

#include <algorithm>
#include <array>

#include "base/checksum.hpp"
#include "exchange/takeover/shapes.hpp"

namespace sbx::exchange {

void Collectives::survey(const AllToAll& call, std::size_t step) {
  survey_.note(call, {call.comm_serial, calls_[call.comm_serial]++}, step);
}

void Collectives::watch(const AllToAll& call) {
  survey_.watch(call, {call.comm_serial, calls_[call.comm_serial]});
}

Collectives::Key Collectives::key_of(const AllToAll& call, int rank) {
  constexpr int kBits = 10;  // The sum of 2^20 ranks' must fit.
  const std::uint64_t arguments = arguments_of(call);
  const std::uint64_t own = base::checksum(std::as_bytes(std::span(&arguments, 1)), rank);
  Key key{call.comm_serial, {}};
  for (int shift = 0; int& part : key.second)
    part = static_cast<int>(own >> std::exchange(shift, shift + kBits)) & ((1 << kBits) - 1);
  comm::start_sum(call.comm, key.second).wait();
  return key;
}

void Collectives::note(const AllToAll& call, std::span<const int> members) {
  const Context& context = planner_->context();
  const Place place{call.comm_serial, calls_[call.comm_serial]};
  int line = comm::to_count(noted_.size());
  comm::start_max(call.comm, std::span(&line, 1)).wait();
  noted_.resize(line, {.ballot = {Ballot::part_of_run}});
  Noted& noted = noted_.emplace_back(Noted{place, arguments_of(call)});
  if (context.relative_noise) noted.key = key_of(call, context.comm.rank());
  auto& [flags, balance] = noted.ballot;
  const std::uint64_t name = base::checksum(std::as_bytes(members), place.second);
  balance = members[0] == context.comm.rank() ? name * (members.size() - 1) : -name;
  flags = call.value_bytes;
  if (std::ssize(members) < context.comm.size()) flags |= Ballot::part_of_run;
  if (call.layout == nullptr || overlap(call.layout->receive) ||
      survey_.rules_out(place, noted.arguments)) {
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
  alike_.clear();
  plans_.clear();
  scripted_calls_.clear();
  whole_run_ = true;
  held_.clear();
  scripted_counts_ = counts_;
  are_unsteady_.clear();
  for (const Noted& noted : noted_) {
    if (noted.place && survey_.holds(*noted.place)) held_.push_back(*noted.place);
  }
  const std::size_t room = room_for_script(*planner_);
  std::vector<Ballot> ballots(noted_.size());
  std::ranges::transform(noted_, ballots.begin(), &Noted::ballot);
  ballots = combine(planner_->context().comm, std::move(ballots));
  noted_.resize(ballots.size());
  for (std::size_t n = 0; n < ballots.size() && plans_.size() < room; ++n) {
    auto plan = plan_for(noted_[n].layout, ballots[n]);
    if (!plan) continue;
    if (const auto& place = noted_[n].place) {
      script_[*place] = {noted_[n].arguments, plan.get(), survey_.fixed_values(*place)};
      scripted_calls_[place->first] = calls_[place->first];
    }
    whole_run_ &= (ballots[n].flags & Ballot::part_of_run) == 0;
    plans_.push_back(std::move(plan));
  }
  matched_ = script_.size();
  if (planner_->context().relative_noise) group_alike();
}

void Collectives::group_alike() {
  std::set<Key> special;  // A stray call with such arguments may be the one that has indices.
  for (const Noted& noted : noted_) {
    if (!noted.place) continue;
    const auto found = script_.find(*noted.place);
    if (found == script_.end() || found->second.fixed != nullptr) {
      special.insert(noted.key);
    } else {
      alike_[noted.key].push_back(&found->second);
    }
  }
  for (const Key& key : special) alike_.erase(key);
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

bool Collectives::take(const AllToAll& call, bool wanted, bool is_repeat) {
  const Place place{call.comm_serial, calls_[call.comm_serial]++};
  const std::uint64_t arguments = arguments_of(call);
  ++counts_[arguments];
  if (strayed_.contains(call.comm_serial)) return take_stray(call, place, is_repeat);
  const auto found = script_.find(place);
  const bool as_scripted = found != script_.end() && found->second.arguments == arguments;
  const bool is_followed =
      planner_->context().has_real_block_bounds() && !is_repeat && (as_scripted || script_.empty());
  const auto changes =
      is_followed ? continuity_.note(arguments + place.first, place.second, sketch_of(call))
                  : Changes{};
  if (found == script_.end()) return false;
  Scripted& scripted = found->second;
  if (as_scripted) ++matched_;
  if (wanted) {
    return exchange(call, as_scripted, is_repeat, scripted, changes) ||
           (strayed_.contains(call.comm_serial) && take_stray(call, place, is_repeat));
  }
  if (as_scripted) scripted.plan->framer().count_bypass();
  return false;
}

bool Collectives::take_stray(const AllToAll& call, Place place, bool is_repeat) {
  const auto alike = alike_.find(key_of(call, planner_->context().comm.rank()));
  if (alike == alike_.end() || known_strays_.emplace(place, alike->first).second) return false;
  const auto unused = std::ranges::find(alike->second, false, &Scripted::is_used);
  return unused != alike->second.end() &&
         exchange(call, (*unused)->arguments == arguments_of(call), is_repeat, **unused);
}

// A rank knows only its own arguments, so the ranks vote. A vote takes several trips between
// machines, so those whose arguments are the script's go ahead meanwhile. If any rank's are not,
// MPI makes the call after all; such ranks first see the exchange through, on zeros.
bool Collectives::exchange(const AllToAll& call, bool as_scripted, bool is_repeat,
                           Scripted& scripted, const Changes& changes) {
  Pipeline& plan = *scripted.plan;
  FixedValues* fixed = scripted.fixed;
  const Layout& layout = plan.framer().layout();
  const auto from_bytes =
      static_cast<std::size_t>(reach(layout.send) * plan.framer().value_bytes());
  const auto to_bytes =
      static_cast<std::size_t>(reach(layout.receive) * plan.framer().value_bytes());
  std::span from(call.from, from_bytes);
  // A call of indices that few steps make may have come to another's place.
  const bool is_real = !planner_->context().local && !has_test_noise(&plan);
  const auto [has_indices, has_others] =
      as_scripted && is_real ? indices_and_others(call) : std::pair(false, true);
  enum Vote : std::uint8_t { kAyes, kNoes, kNewFixed, kIndices, kOthers, kNewValues, kChanges };
  std::array<double, kChanges + Changes{}.size()> votes{};
  votes[as_scripted ? kAyes : kNoes] = 1;
  votes[kIndices] = has_indices ? 1 : 0;
  votes[kOthers] = has_others ? 1 : 0;
  votes[kNewValues] = is_repeat ? 0 : 1;
  std::ranges::copy(changes, &votes[kChanges]);
  Buffer others;
  if (as_scripted && fixed != nullptr) {
    others.assign(from.begin(), from.end());
    votes[kNewFixed] = fixed->take_from(others) ? 1 : 0;
    from = others;
  }
  comm::Request vote = comm::start_sum(call.comm, votes);
  if (as_scripted) {
    plan.start(from, {call.to, to_bytes});
    plan.finish();
  }
  vote.wait();
  const auto any = [&](Vote kind) { return votes.at(kind) > 0; };
  scripted.is_used = any(kAyes);
  if (any(kNoes) && planner_->context().has_real_block_bounds()) strayed_.insert(call.comm_serial);
  if (!as_scripted && any(kAyes)) {
    const Buffer zeros(from_bytes);
    Buffer unwanted(to_bytes);
    plan.start(zeros, unwanted);
    plan.finish();
  }
  // A call of zeros has arrived exactly.
  const bool is_table = any(kOthers) ? !any(kNewValues) : any(kIndices);
  const Course course = course_of(std::span(votes).subspan(kChanges));
  if (any(kNoes) || is_table || (course == Course::broken && any(kOthers))) return false;
  if (any(kOthers))
    are_unsteady_.try_emplace(scripted.arguments, true).first->second &= course == Course::unsteady;
  if (fixed != nullptr) {
    if (any(kNewFixed)) planner_->context().traffic.bytes_sent += fixed->send(call.comm);
    fixed->put_into(call.to);
  }
  return true;
}

bool Collectives::may_have_misplaced_noise() const {
  return std::ranges::any_of(are_unsteady_, [this](const auto& kind) {
    const auto count = counts_.find(kind.first);
    return kind.second && count != counts_.end() && count->second > scripted_counts_.at(kind.first);
  });
}

Departures Collectives::end_step() {
  Departures departures{.missing = script_.size() - std::exchange(matched_, 0)};
  for (const Place& place : held_) departures.missing += survey_.holds(place) ? 0 : 1;
  for (const auto& [comm, scripted] : scripted_calls_) {
    departures.shifts += calls_[comm] ^ scripted;
  }
  for (auto& [place, scripted] : script_) scripted.is_used = false;
  strayed_.clear();
  counts_.clear();
  are_unsteady_.clear();
  noted_.clear();
  calls_.clear();
  return departures;
}

void Collectives::list_plans(std::vector<Pipeline*>& plans) const {
  for (const auto& plan : plans_) plans.push_back(plan.get());
}

}  // namespace sbx::exchange
