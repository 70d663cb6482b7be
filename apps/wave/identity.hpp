// What tells one run's stores and results from another's.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "input/settings.hpp"
#include "team.hpp"

namespace wave {

std::string fingerprint(const Problem& problem, std::uint64_t model_digest);

/// A digest of the problem, and of all that is asked of its results.
std::string request(const Settings& settings, std::uint64_t model_digest);
/// What 0.5 had in its place, which does not tell the two kinds of positions apart.
std::string request_of_0_5(const Settings& settings, std::uint64_t model_digest);

/// If a release up to 0.5 has stored the run of `out`, makes the problem the one that it began
/// with. Collective.
void keep_stored_problem(const Team& team, Settings& settings, std::uint64_t model_digest,
                         const std::filesystem::path& out);

/// Refuses to take step 0 of a problem that `keep_stored_problem` has given an earlier release's
/// flaw: that form is kept only for the sake of its stored steps. Otherwise it names the flaw.
void admit_start(const Team& team, const Settings& settings, const std::filesystem::path& out,
                 std::int64_t steps_done);

/// The same words for a finished shot that is skipped. Collective.
void name_flaw_of_result(const Team& team, Settings settings, std::uint64_t model_digest,
                         const std::filesystem::path& out);

}  // namespace wave
