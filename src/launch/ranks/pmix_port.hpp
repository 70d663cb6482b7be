#pragma once

namespace sbx::launch::pmix {

/// PMIx reads a new connection's greeting on its only thread, with no time limit, so a port scan or
/// another user would stop it. It has no option for this. Call it once PMIx listens, in a process
/// that has no other port. Other users' connections then end at once, and the rest get 5 s.
void guard_port();

}  // namespace sbx::launch::pmix
