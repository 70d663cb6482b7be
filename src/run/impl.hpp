// The parts of a run, and the order in which they act. impl.cpp has what any loop calls, and
// solve.cpp the two ways to hand a solver over.
#pragma once

#include <cfenv>
#include <cmath>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/arithmetic.hpp"
#include "checkpoint/checkpointer.hpp"
#include "run/accounts.hpp"
#include "run/allotment.hpp"
#include "run/checks/checks.hpp"
#include "run/observer.hpp"
#include "run/swap_watch.hpp"
#include "run/traces/recorder.hpp"
#include "sbx/run.hpp"

namespace sbx {

class Run::Impl {
 public:
  Impl(MPI_Comm comm, const Options& options);
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  /// Runs `work` in sbx's own arithmetic. If that ends the run, says why in the store's events.
  template <class Work>
  auto watched(const Work& work) {
    std::fegetenv(&clients_arithmetic_);
    const base::DefaultArithmetic arithmetic;
    try {
      return work();
    } catch (const Error& error) {
      halt(error);
      throw;
    }
  }

  template <class T>
  void protect(const WavePair<T>& pair);
  template <class T>
  void protect(const Field<T>& field);
  void protect(const Bytes& bytes);
  /// Call it before `restore`.
  void observe(std::unique_ptr<run::Observer> observer);
  void record(const Traces& traces, run::Loop loop);
  run::Recorder& recorder();

  void solve(const Solver& solver);
  Calibration calibrate(const Experiment& experiment);

  std::int64_t restore();
  void limit_error(double error_energy);
  void lose_without_noise() { loses_without_noise_ = true; }
  bool audit(double bearable);
  [[nodiscard]] bool wants_energy() const;
  void end_step(const std::optional<Energy>& share);
  void finish();

  [[nodiscard]] Statistics statistics() const;
  [[nodiscard]] bool exact_for_good() const;
  [[nodiscard]] const comm::Communicator& comm() const { return comm_; }
  [[nodiscard]] const Options& options() const { return options_; }
  checkpoint::Checkpointer& checkpointer() { return checkpointer_; }
  exchange::Exchanger& exchanger() { return exchanger_; }
  budget::Ledger& ledger() { return accounts_.books().ledger; }

 private:
  /// The client's count. `step_` never goes back, so that a later checkpoint has a higher step.
  [[nodiscard]] std::int64_t steps_done() const { return step_ - accounts_.books().steps_given_up; }
  [[nodiscard]] bool checkpoint_due(std::int64_t step) const {
    return restored_ && checkpointer_.due(step);
  }
  [[nodiscard]] const run::Books& latest_books() const {
    return final_books_ ? *final_books_ : accounts_.books();
  }
  [[nodiscard]] run::Standing standing(const run::Books& books) const;
  [[nodiscard]] bool bounds_want_energy(std::int64_t step) const;
  /// Why the steps so far cannot count, or nothing.
  [[nodiscard]] std::string doom(const run::Books& books) const;
  [[nodiscard]] bool guard_tripped() const;
  [[nodiscard]] std::string why_exact() const;

  template <class Item>
  void protect_item(const Item& item);
  void require_restore() const;
  void examine(const Solver& solver, std::int64_t last_step, bool last_step_is_known);
  void take_step(const Solver& solver);
  void close_step(const std::optional<Energy>& share);
  run::Spending take_spending();
  /// This rank's share of the error energy that a step's rounding adds to the present state.
  double measure_round_off();
  void heed_checks();
  [[noreturn]] void throw_promise_lost(const std::string& cause) const;
  void say_what_is_exact();
  void set_bounds();
  checkpoint::Moment moment_of(const run::Books& books);
  void halt(const Error& error);
  void settle();
  void warn(const std::string& message) const;

  comm::Communicator comm_;
  Options options_;
  budget::Terms terms_;
  run::Accounts accounts_;
  exchange::Exchanger exchanger_;
  checkpoint::Checkpointer checkpointer_;
  bool stores_;
  run::State state_;
  std::vector<Bytes> bytes_;
  run::Checks checks_;
  run::SwapWatch swap_watch_;
  run::Allotment allotment_;
  std::vector<std::unique_ptr<run::Observer>> observers_;
  run::Recorder* recorder_ = nullptr;

  std::optional<run::Books> final_books_;
  std::fenv_t clients_arithmetic_{};
  std::string said_;
  std::string second_pass_cause_ = "the traces or round-off left no room for the noise";
  double ceiling_ = HUGE_VAL;
  double step_allowance_ = 0;
  std::int64_t step_ = 0;
  std::int64_t last_step_;
  std::int64_t next_round_off_step_ = 0;
  std::int64_t restarts_ = 0;
  bool solving_ = false;
  bool energy_is_free_ = false;
  bool loses_without_noise_ = false;
  bool protects_ = false;
  bool restored_ = false;
  bool ended_ = false;
};

}  // namespace sbx
