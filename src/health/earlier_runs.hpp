// What a job's runs hand on to the next, so that short shots find a slow machine as one long run
// would. See journal/bugs/survey-keeps-a-slow-machine.md.
#pragma once

#include "comm/communicator.hpp"
#include "health/policy.hpp"

namespace sbx::run::health {

/// Of the runs in this start that had all the job's ranks, and have saved and finished.
struct EarlierRuns {
  double start_up_s = 0;  ///< Until the first began.
  Policy::Memory memory{};
};

/// Collective. Ranks may drop their runs in different orders, so all get rank 0's.
EarlierRuns earlier_runs(const comm::Communicator& comm);
void hand_on(const EarlierRuns& runs);

}  // namespace sbx::run::health
