// A solver's own guard may end the process on a test state. Its message then speaks of a state that
// the user has never seen, so sbx adds where that came from.
#pragma once

namespace sbx::run {

/// Lives while sbx calls the solver on a test state.
class OnTestState {
 public:
  OnTestState();
  OnTestState(const OnTestState&) = delete;
  OnTestState& operator=(const OnTestState&) = delete;
  ~OnTestState();

  /// Writes the words, once in a process, if any thread is in such a call. Safe in a signal
  /// handler.
  static void explain_failure();
  /// From now on `exit`, SIGABRT and SIGSEGV do that first.
  static void explain_ends();
};

}  // namespace sbx::run
