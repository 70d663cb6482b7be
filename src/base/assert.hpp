// Invariants of sbx's own code. They are checked in every build, so keep them out of inner loops.
#pragma once

namespace sbx::base {

/// Ends the process: going on could store or send wrong data, and a restart cannot.
[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace sbx::base

// NOLINTNEXTLINE(cppcoreguidelines-macro-usage): only a macro has the condition's text.
#define SBX_ASSERT(condition) \
  ((condition) ? void() : ::sbx::base::broken_invariant(#condition, __FILE__, __LINE__))
