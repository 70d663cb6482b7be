// FFTW transposes in place, and often out of place too, by one MPI_Sendrecv with each other rank.
// In general the far end of an MPI_Sendrecv may be any receive, so sbx could not take it over. But
// on FFTW's private communicator it is the same call, which makes it an all-to-all of two ranks.
// These are their communicators, for a program with no run.
#pragma once

#include <mpi.h>

namespace sbx::preload {

class FftwPairs {
 public:
  FftwPairs();

  /// The communicator of this rank and `peer`, in the order of FFTW's `comm`, or null if they have
  /// none. Collective over the two ranks.
  [[nodiscard]] MPI_Comm pair_for(MPI_Comm comm, int peer) const;

 private:
  int key_ = MPI_KEYVAL_INVALID;
};

}  // namespace sbx::preload
