#include "verify/on_test_state.hpp"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <string_view>
#include <tuple>

namespace sbx::run {
namespace {

constexpr std::string_view kWords =
    "sbx: the solver failed in a test step, on a state that sbx made up, and not on the run's own. "
    "Move a guard against odd states to after_step, or call no_test_steps\n";

std::atomic<int> calls = 0;
std::atomic<bool> has_explained = false;
pid_t owner = 0;  ///< A step may fork a child, which then exits.

struct Caught {
  int number;
  struct sigaction clients;
};
std::array<Caught, 2> caught{{{SIGABRT, {}}, {SIGSEGV, {}}}};

// A fault comes again once this returns, and then to the client's handler.
void on_signal(int number, siginfo_t* info, void* /*context*/) {
  OnTestState::explain_failure();
  for (const Caught& signal : caught) {
    if (signal.number == number) sigaction(number, &signal.clients, nullptr);
  }
  if (info->si_code <= 0) std::ignore = std::raise(number);
}

}  // namespace

OnTestState::OnTestState() { ++calls; }

OnTestState::~OnTestState() { --calls; }

void OnTestState::explain_failure() {
  if (calls > 0 && getpid() == owner && !has_explained.exchange(true))
    std::ignore = write(STDERR_FILENO, kWords.data(), kWords.size());
}

void OnTestState::explain_ends() {
  owner = getpid();
  std::atexit(explain_failure);
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (Caught& signal : caught) sigaction(signal.number, &action, &signal.clients);
}

}  // namespace sbx::run
