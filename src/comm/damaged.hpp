#pragma once

#include <string>

#include "comm/request.hpp"
#include "pulse/pulse.hpp"
#include "sbx/error.hpp"

namespace sbx::comm {

/// A message that has failed its check.
class Damaged : public Error {
 public:
  Damaged(int sender, const std::string& what) : Error(Exit::halted, what), sender_(sender) {}

  /// Tells the launcher who sent it, which is a rank of `comm`.
  void report(MPI_Comm comm) const { pulse::damaged_from(Peer{comm, sender_}.world_rank()); }

 private:
  int sender_;
};

}  // namespace sbx::comm
