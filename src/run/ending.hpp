#pragma once

namespace sbx::run {

/// For a rank whose team has stopped, before it waits for the job's other ranks. Only a wall-time
/// limit or a further signal ends that wait, and with it the process.
void limit_wait_for_teams();

}  // namespace sbx::run
