// What the layers above a run, such as its FFT, need of it beyond the public interface.
#pragma once

#include "budget/ledger.hpp"
#include "checkpoint/checkpointer.hpp"
#include "comm/communicator.hpp"
#include "exchange/exchanger.hpp"
#include "sbx/run.hpp"

namespace sbx::run {

/// Every plan made there is under the run's budget, like one from `Run::plan`.
exchange::Exchanger& exchanger_of(Run& run);

/// The tolerance is 0 in a run that was asked to be exact.
const budget::Terms& terms_of(Run& run);

const comm::Communicator& comm_of(Run& run);
const Options& options_of(Run& run);
checkpoint::Checkpointer& checkpointer_of(Run& run);
/// Whether the coming step must be bit-exact: that was asked for, the solver failed the checks, or
/// round-off alone would use up the tolerance. The same on every rank.
bool is_exact(Run& run);

/// Declares an error that each lossy step repeats, so that it grows with the steps and not with
/// their root. It is in the energy norm, for one step and against the present energy. Give the same
/// on every rank, before the first step. Several add up.
void charge_bias(Run& run, double error_a_step);

/// Declares that steps differ from exact ones even when no exchange gets noise, until `is_exact`.
/// Their bias and round-off are then booked from the first step.
void lose_without_noise(Run& run);

}  // namespace sbx::run
