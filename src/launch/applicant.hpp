#pragma once

#include "launch/node.hpp"

namespace sbx::launch {

/// A node's place in its job.
struct Place {
  std::optional<MemberId> member{};
  Successors successors{};
  bool is_new = false;  ///< The store's votes are not this place's.
};

/// What `--members` and the store say, before any member has been asked.
Place remembered_place(const NodeOptions& options);

/// Asks the members in turn until one offers a place, and claims it. Meanwhile the job can read
/// its store. Throws `Exit::halted` on a signal, or if no member answers for the whole wait.
Place apply_for_place(const NodeOptions& options, Successors known);

}  // namespace sbx::launch
