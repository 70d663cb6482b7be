#include "exchange/takeover/survey.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>

#include "codec/block/dither.hpp"
#include "comm/communicator.hpp"
#include "exchange/layout/chunks.hpp"

namespace sbx::exchange {
namespace {

/// Beyond these limits a type cannot count.
bool may_be_index(double value, int value_bytes) {
  return value != 0 && value == std::trunc(value) &&
         std::abs(value) <= (value_bytes == sizeof(float) ? 0x1p24 : 0x1p53);
}

}  // namespace

std::uint64_t arguments_of(const AllToAll& call) {
  return call.layout != nullptr ? digest(*call.layout, call.value_bytes) : 0;
}

std::pair<bool, bool> indices_and_others(const AllToAll& call) {
  bool has_indices = false;
  const bool has_no_others = all_sent(call, [&](double value) {
    has_indices |= value != 0;
    return value == 0 || may_be_index(value, call.value_bytes);
  });
  return {has_indices, !has_no_others};
}

void Survey::note(const AllToAll& call, Place place, std::size_t step) {
  if (step == 0) calls_[place].arguments = arguments_of(call);
  const auto found = calls_.find(place);
  if (found == calls_.end()) return;
  auto& [arguments, last_digest, whole_numbers, kind, last_values, fixed, has_other_arguments] =
      found->second;
  if (step >= kFewestSteps && kind != Kind::may_be_mixed) return;

  const auto before = std::exchange(whole_numbers, {});
  auto known = before.begin();
  std::uint64_t digest = 0;
  std::vector<double> values;
  std::size_t position = 0;
  all_sent(call, [&, &kept = whole_numbers](double value) {
    digest = codec::derive_key(digest, std::bit_cast<std::uint64_t>(value));
    const bool stays =
        known != before.end() && known->first == position && known++->second == value;
    if (step == 0 ? may_be_index(value, call.value_bytes) : stays)
      kept.emplace_back(position, value);
    if (step >= kFewestSteps) values.push_back(value);
    ++position;
    return true;
  });
  const bool has_changed = std::exchange(last_digest, digest) != digest;
  if (step == 0) return;

  std::array<int, 3> votes{has_changed ? 1 : 0, whole_numbers.empty() ? 0 : 1,
                           call.layout == nullptr || arguments != arguments_of(call) ? 1 : 0};
  comm::start_sum(call.comm, votes).wait();
  const auto [changes, with_indices, other_arguments] = votes;
  has_other_arguments = other_arguments > 0;
  const bool is_mixed = with_indices > 0 && changes > 0;
  // Where the counts follow the state, the indices have no fixed positions.
  kind = changes == 0 || (is_mixed && other_arguments > 0) ? Kind::fixed
         : is_mixed                                        ? Kind::may_be_mixed
                                                           : Kind::varies;
  const bool is_last = step + 1 == kMostSteps;
  if (is_last && kind == Kind::may_be_mixed) {
    std::vector<std::uint8_t> is_fixed(values.size(), 1);
    std::ranges::transform(values, last_values, is_fixed.begin(), std::equal_to());
    fixed.emplace(call, is_fixed);
  }
  const bool goes_on = !is_last && kind == Kind::may_be_mixed;
  last_values = goes_on ? std::move(values) : std::vector<double>();
  if (!goes_on) decltype(whole_numbers)().swap(whole_numbers);
}

void Survey::watch(const AllToAll& call, Place place) {
  std::size_t& steps = watched_steps_[place];
  if (steps == kMostSteps) return;
  note(call, place, steps++);
  if (steps < kFewestSteps) return;
  Surveyed& surveyed = calls_.at(place);
  if (surveyed.kind == Kind::fixed || surveyed.has_other_arguments) {
    surveyed = {};
    note(call, place, 0);
    steps = 1;
  } else if (surveyed.kind == Kind::varies) {
    steps = kMostSteps;
  }
}

bool Survey::holds(Place place) const {
  const auto steps = watched_steps_.find(place);
  return steps != watched_steps_.end() && steps->second < kMostSteps;
}

bool Survey::holds_calls() const {
  return std::ranges::any_of(watched_steps_,
                             [](const auto& call) { return call.second < kMostSteps; });
}

bool Survey::wants_more_steps() const {
  return std::ranges::any_of(
      calls_, [](const auto& call) { return call.second.kind == Kind::may_be_mixed; });
}

bool Survey::rules_out(Place place, std::uint64_t arguments) const {
  if (holds(place)) return true;
  const auto found = calls_.find(place);
  if (found == calls_.end()) return false;
  const Surveyed& call = found->second;
  return call.arguments == arguments ? call.kind == Kind::fixed : call.fixed.has_value();
}

FixedValues* Survey::fixed_values(Place place) {
  const auto found = calls_.find(place);
  if (found == calls_.end()) return nullptr;
  auto& fixed = found->second.fixed;
  return fixed ? &*fixed : nullptr;
}

}  // namespace sbx::exchange
