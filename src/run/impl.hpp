// The parts of a run, and the order in which they act.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <exception>
#include <functional>
#include <limits>
#include <utility>

#include "base/arithmetic.hpp"
#include "checkpoint/checkpointer.hpp"
#include "comm/machines.hpp"
#include "comm/wait.hpp"
#include "pulse/pulse.hpp"
#include "run/accounts.hpp"
#include "run/calibrator.hpp"
#include "run/health/monitor.hpp"
#include "run/observer.hpp"
#include "run/options.hpp"
#include "run/plans.hpp"
#include "run/progress.hpp"
#include "run/record.hpp"
#include "run/traces/recorder.hpp"
#include "run/wave_pair.hpp"
#include "sbx/run.hpp"

namespace sbx {

class Run::Impl {
 public:
  Impl(MPI_Comm comm, const Options& options)
      : comm_(comm),
        options_(options),
        terms_(run::agree_on_terms(comm_, options)),
        last_step_(options.steps),
        checkpoint_tolerance_(options.checkpoint.tolerance),
        accounts_(comm_, terms_),
        plans_(comm_, options),
        checkpointer_(comm, options) {
    if (comm_.rank() == 0) observe(std::make_unique<run::Progress>(checkpointer_, options));
    observe(std::make_unique<run::health::Monitor>(comm_, checkpointer_, options.checkpoint));
    pulse::working();
  }
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  template <class T>
  Plan<T> plan(const Layout& layout, const PlanOptions& options) {
    const base::DefaultArithmetic arithmetic;
    budget().note_precision(std::numeric_limits<T>::epsilon() / 2);
    auto plan = plans_.add<T>(layout, options);
    budget().note_size(plans_.values(plans_.size() - 1));
    set_bounds();
    return plan;
  }
  template <class T>
  void pair(Plan<T>& out, Plan<T>& back, const LineOperator& between) {
    const base::DefaultArithmetic arithmetic;
    plans_.pair(out, back, between);
    set_bounds();
  }

  template <class Item, class... T>
  void protect(const Item& item, const Array<T>&... arrays) {
    if (restored_ || step_ > 0) throw Error(Exit::bad_input, "protect must come before restore");
    checkpointer_.protect(item);
    protects_ = true;
    (budget().note_precision(std::numeric_limits<T>::epsilon() / 2), ...);
    (state_.emplace_back(std::span<T>(arrays)), ...);
    if constexpr (std::is_same_v<Item, Bytes>) {
      if (item.save) bytes_.push_back(item);
    } else {
      places_.resize(state_.size(), {item.grid, item.box});
    }
  }

  /// A wave's state tells what noise costs at each node, and how much its steps round.
  template <class T>
  void note_wave(const WavePair<T>& pair) {
    const base::DefaultArithmetic arithmetic;
    round_offs_.emplace_back([pair] { return run::round_off_energy(pair); });
    swap_watches_.emplace_back(run::SwapWatch<T>(pair));
    if (const auto contrast = run::contrast_of(comm_, pair)) budget().note_contrast(*contrast);
  }

  /// Runs `work`. If that ends the run, says why in the store's events.
  template <class Work>
  auto watched(const Work& work) {
    const base::DefaultArithmetic arithmetic;
    try {
      return work();
    } catch (const Error& error) {
      halt(error);
      throw;
    }
  }

  /// Call it before `restore`. An observer keeps its own data in a protected `Bytes`.
  void observe(std::unique_ptr<run::Observer> observer) {
    observers_.push_back(std::move(observer));
  }

  void record(const Traces& traces, run::Loop loop);
  run::Recorder& recorder();

  void solve(const Solver& solver);
  std::int64_t restore();
  Calibration calibrate(const Experiment& experiment);
  void limit_error(double error_energy) {
    ceiling_ = error_energy;
    set_bounds();
  }
  bool audit(double bearable);
  [[nodiscard]] bool wants_energy() const;
  void end_step(const std::optional<Energy>& share);
  void finish();
  [[nodiscard]] Statistics statistics() const;
  checkpoint::Checkpointer& checkpointer() { return checkpointer_; }
  [[nodiscard]] const comm::Communicator& comm() const { return comm_; }
  [[nodiscard]] const Options& options() const { return options_; }
  exchange::Exchanger& exchanger() { return plans_.exchanger(); }
  budget::Budget& budget() { return accounts_.books().budget; }

 private:
  /// The client's count. `step_` never goes back, so that a later checkpoint has a higher step.
  [[nodiscard]] std::int64_t steps_done() const { return step_ - accounts_.books().steps_given_up; }
  void set_bounds();
  [[nodiscard]] run::Standing standing() const {
    return standing(final_books_ ? *final_books_ : accounts_.books());
  }
  [[nodiscard]] run::Standing standing(const run::Books& books) const;
  [[nodiscard]] bool checkpoint_due(std::int64_t step) const {
    return restored_ && checkpointer_.due(step);
  }
  void require_restore() const;
  checkpoint::Moment moment_of(const run::Books& books);
  void heed_guard(const budget::Budget& budget);
  void halt(const Error& error);
  void settle();
  void warn(const std::string& message) const {
    if (comm_.rank() == 0) fmt::print(stderr, "sbx: {}\n", message);
  }

  comm::Communicator comm_;
  Options options_;
  budget::Terms terms_;
  std::int64_t last_step_;
  double checkpoint_tolerance_;
  run::Accounts accounts_;
  run::Plans plans_;
  checkpoint::Checkpointer checkpointer_;

  std::vector<std::unique_ptr<run::Observer>> observers_;
  run::Recorder* recorder_ = nullptr;
  std::vector<std::pair<Index3, Box>> places_;  ///< The grid and the box of each of `state_`.
  double ceiling_ = HUGE_VAL;
  std::vector<run::Array> state_;
  std::vector<Bytes> bytes_;
  std::vector<std::function<double()>> round_offs_;
  std::vector<std::function<void()>> swap_watches_;
  std::optional<Calibration> calibration_;
  std::optional<run::Books> final_books_;
  std::int64_t step_ = 0;
  std::int64_t restarts_ = 0;
  bool protects_ = false;
  bool restored_ = false;
  bool warned_ = false;
  bool ended_ = false;
};

}  // namespace sbx
