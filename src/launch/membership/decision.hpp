#pragma once

#include <optional>
#include <span>
#include <string>

#include "launch/membership/exit_policy.hpp"

namespace sbx::launch {

/// What a leader proposes once the roll call is closed: to end the job, or who runs it next.
/// Nothing while too few machines can run it. A new job's id is made from the leader's `life`.
std::optional<Proposal> decide(const Settings& settings, const Knowledge& known, std::uint64_t life,
                               std::span<const pulse::SlowMachine> slowest = {});
/// The fewest that the next incarnation can run on.
int machines_needed(const Settings& settings, const Knowledge& known);
/// Whether an idle holder would get ranks from a restart for missing pieces, by this roll call. On
/// its `first` turn it goes before all others. Later it must be among the best.
bool would_be_seated(const Settings& settings, Knowledge known, MemberId holder, bool first);

/// "a, b, c and 7 more"
std::string name_some(const Settings& settings, const std::vector<MemberId>& members);

}  // namespace sbx::launch
