#include "launch/membership/exit_policy.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstring>
#include <map>

#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// As a shell gives it, with the signal's number added.
constexpr int kKilledBySignal = 128;

}  // namespace

std::string describe_exit(int exit_code) {
  if (const char* name = sigabbrev_np(exit_code - kKilledBySignal);
      exit_code > kKilledBySignal && name) {
    return fmt::format("was killed by SIG{}", name);
  }
  static const std::map<Exit, const char*> kMeanings = {
      {Exit::bad_input, " (bad input)"},
      {Exit::promise_lost, " (the run is outside its tolerance)"},
      {Exit::fenced, " (another job has taken the store over)"},
      {Exit::halted, " (halted)"},
      {Exit::run_again, " (saved and stopped; give the command again)"}};
  const auto meaning = kMeanings.find(static_cast<Exit>(exit_code));
  return fmt::format("exited with code {}{}", exit_code,
                     meaning == kMeanings.end() ? "" : meaning->second);
}

bool is_final(int exit_code) {
  const auto exit = static_cast<Exit>(exit_code);
  return exit == Exit::bad_input || exit == Exit::promise_lost || exit == Exit::fenced ||
         exit == Exit::run_again;
}

int weightier(int first, int second) {
  return first == 0 || (is_final(second) && !is_final(first)) ? second : first;
}

bool died_of_a_stop(int exit_code) {
  return exit_code == kKilledBySignal + SIGTERM || exit_code == kKilledBySignal + SIGUSR1;
}

Trouble trouble_of(int exit_code) {
  if (exit_code == static_cast<int>(Exit::run_again)) return Trouble::stopped;
  if (is_final(exit_code)) return Trouble::fatal;
  return exit_code == kKilledBySignal + SIGKILL ? Trouble::interference : Trouble::crash;
}

bool may_be_bug(const Report& report) {
  return (report.trouble == Trouble::crash || report.trouble == Trouble::bystander) &&
         report.exit_code != static_cast<int>(Exit::halted) && report.sender == kNobody;
}

std::optional<Report> unsaved_stop(AtStake at_stake) {
  if (at_stake == AtStake::checkpoint) return std::nullopt;
  if (at_stake != AtStake::nothing) return failed_stop();
  return Report{.trouble = Trouble::stopped,
                .cause = "stopped on request, perhaps before a new checkpoint was saved",
                .exit_code = static_cast<std::uint8_t>(Exit::run_again)};
}

Report failed_stop(std::string quote) {
  return {.trouble = Trouble::fatal,
          .quote = std::move(quote),
          .cause = kStopFailed,
          .exit_code = static_cast<std::uint8_t>(Exit::halted)};
}

std::string no_progress(Time idle, const PulseSample& local) {
  const std::int64_t step = local.position.step - local.steps_given_up;
  const std::string when = local.in_run ? fmt::format("after step {}", step)
                                        : "outside a Run (check the network between the ranks; if "
                                          "the program is only slow, raise --stall-timeout)";
  return fmt::format("the ranks made no progress for {:.0f} s {}", seconds(idle), when);
}

std::string gave_up(std::int64_t best_step, bool own_fault, const std::string& cause) {
  if (own_fault) {
    return fmt::format("the job keeps failing without getting past step {}: {}", best_step, cause);
  }
  return fmt::format(
      "the job is interrupted again and again before it can save or get past step {}; the last "
      "time, {}",
      best_step, cause);
}

}  // namespace sbx::launch
