// Holds a checkpoint's error to its bound in the solver's own energy norm, for a run that takes no
// test steps and so has no price for it. See journal/a-restarts-bound.md.
#pragma once

#include <functional>

#include "checkpoint/checkpointer.hpp"
#include "comm/communicator.hpp"
#include "record/state.hpp"

namespace sbx::run {

class SaveFit {
 public:
  /// Gives the energy of what the arrays hold, over all ranks.
  using TotalEnergy = std::function<double()>;

  SaveFit(const comm::Communicator& comm, State& state, checkpoint::Checkpointer& checkpointer)
      : comm_(&comm), state_(&state), checkpointer_(&checkpointer) {}

  /// Sets the checkpointer's unit, to `least_unit` or more, so that a restore of the present state
  /// adds an error of at most `error_energy`, and keeps its `energy` to 0.1%. Returns false if it
  /// finds no such unit. It leaves the state as it was. Collective.
  bool fit(const TotalEnergy& total, double energy, double least_unit, double error_energy);

 private:
  const comm::Communicator* comm_;
  State* state_;
  checkpoint::Checkpointer* checkpointer_;
  double unit_factor_ = 1;  ///< Over the least unit, as the last save has found it.
};

}  // namespace sbx::run
