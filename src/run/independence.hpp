// Runs that share no rank resume each from its own checkpoint, which is wrong if the program
// couples them. sbx cannot see that, so it needs the program's word. See
// journal/teams-say-they-are-independent.md.
#pragma once

#include "checkpoint/turn.hpp"
#include "comm/communicator.hpp"

namespace sbx::run {

/// For a run with a body and a store.
class Independence {
 public:
  /// Throws `Exit::bad_input` if the run is on a part of the job's ranks, with no such word and no
  /// partner on all of them. An open run on more ranks may yet become one, unless this run `saves`
  /// now. Collective. Call it at each step, after `Turn::note_call` and before any save.
  void require(const comm::Communicator& comm, checkpoint::Turn& turn, bool saves);

 private:
  bool is_settled_ = false;
};

}  // namespace sbx::run
