// Test steps that wait for no other rank, since each exchange is replaced by a local copy. Their
// results mean nothing, but two steps that are the same give the same one.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "record/findings.hpp"
#include "verify/sweep_log.hpp"
#include "verify/tiles.hpp"
#include "verify/trial.hpp"

namespace sbx::run {

/// That of a probe which any source drowns.
inline double faint_amplitude(double precision) { return precision > 1e-10 ? 0x1p-60 : 0x1p-400; }

class LocalSteps {
 public:
  using Step = std::function<void()>;

  /// After a real step. Arrays that the findings call outputs are left out of digests.
  LocalSteps(Trial& trial, const Identity& identity, const Findings& findings);
  /// For a step that is known to have so many `exchanges`. Not collective.
  LocalSteps(Trial& trial, const Identity& identity, const Findings& findings,
             std::int64_t exchanges);

  [[nodiscard]] Trial& trial() const { return *trial_; }
  [[nodiscard]] std::int64_t typical_step() const { return identity_->typical_step; }
  /// Of each array, the unit in which a projection counts it.
  [[nodiscard]] std::span<const double> sizes() const { return identity_->sizes; }
  /// The amplitudes of probes that any source drowns, and that drown any source.
  [[nodiscard]] double faint() const { return faint_amplitude(trial_->subject().precision); }
  [[nodiscard]] double loud() const;
  [[nodiscard]] bool has_energy(std::size_t array) const {
    return array < findings_->shares.size() && findings_->shares[array] > 0;
  }
  [[nodiscard]] bool has_arrays_without_energy() const {
    return std::ranges::count(findings_->shares, 0) > std::ranges::count(identity_->sizes, 0);
  }
  [[nodiscard]] bool has_outputs() const { return std::ranges::max(findings_->outputs) != 0; }
  /// Those after so many in a step are real.
  [[nodiscard]] std::size_t most_exchanges() const { return most_exchanges_; }
  void limit_local_exchanges(std::size_t most) { most_exchanges_ = most; }

  /// Noise that repeats every few thousand values, and so loads as fast as a copy.
  void load_probe(double amplitude) const;
  exchange::Echo locally(double amplitude, const Step& step) const;
  /// The same for what may be the first call of step `n`, after `load`. The step may keep what an
  /// exchange first delivers. So new uses are real in two calls, whose echoes go to `compare`.
  using Compare = std::function<void(const exchange::Echo&, const exchange::Echo&)>;
  exchange::Echo call(std::int64_t n, const Step& load, double amplitude,
                      const Compare& compare = {}) const;
  /// Its digest covers this rank's arrays too, bit for bit.
  [[nodiscard]] exchange::Echo with_state(exchange::Echo echo) const;
  exchange::Echo take(double amplitude, const Step& step) const {
    return with_state(locally(amplitude, step));
  }
  /// This rank's part in a projection of the state, whose total is the same on any number of ranks.
  [[nodiscard]] Projection projection() const;
  /// The same without the outputs, so that steps with one digest have one such projection.
  [[nodiscard]] Projection projection_of_digested() const;
  /// The same for one array, per unit of a probe's `amplitude`.
  [[nodiscard]] Projection projection(std::size_t array, double amplitude) const;
  /// Adds the `value` at one `node` to a `projection()`.
  void add_value(Projection& projection, std::size_t array, std::int64_t node, double value) const;
  /// From now on, the next two calls leave out the steps whose results are in it. It may be null.
  void follow(SweepLog* log) { log_ = log; }
  void remove_log() const {
    if (log_ != nullptr) log_->remove();
  }
  /// Collective. The totals of `step(i)`, for each `i` under `count`.
  [[nodiscard]] std::vector<Swept> take_each(std::size_t count, const SweepStep& step) const;
  /// Collective. What `step(i)` truly makes of a state at rest, for each `i` under `count`.
  /// Unless a log is followed, a lone step's result stays in the arrays.
  std::vector<Projection> project_from_rest(std::size_t count,
                                            const std::function<void(std::size_t)>& step,
                                            std::vector<StepParts>* parts = nullptr) const;
  /// The same in stages, which a restart before the first save does not take again.
  [[nodiscard]] std::vector<Projection> project_in_stages(
      std::size_t count, const std::function<void(std::size_t)>& step) const;
  /// Whether those have met a source which stores before version 9 had missed.
  [[nodiscard]] bool has_heard_more() const { return has_heard_more_; }
  /// A store from before then needs that asked of each onset in a step of its own.
  void keep_onsets_apart() { keeps_onsets_apart_ = true; }
  [[nodiscard]] bool keeps_onsets_apart() const { return keeps_onsets_apart_; }
  /// A copy whose `project_from_rest` gives what it gave when the `stored` identity was taken.
  [[nodiscard]] LocalSteps as_for(const Identity& stored) const;

 private:
  [[nodiscard]] bool in_float() const { return trial_->subject().precision > 1e-10; }
  /// Collective. Those in which step `n` sends the same values from any state.
  [[nodiscard]] std::vector<exchange::Use> worth_keeping(std::int64_t n,
                                                         std::vector<exchange::Use> uses) const;
  void require_results_used(std::int64_t n, std::span<const exchange::Use> uses) const;
  void add_to(Projection& projection, std::size_t array, double amplitude) const;

  Trial* trial_;
  const Identity* identity_;
  const Findings* findings_;
  std::size_t most_exchanges_;
  std::vector<double> noise_;
  SweepLog* log_ = nullptr;
  bool hears_all_ = true;
  bool keeps_onsets_apart_ = false;
  mutable bool has_heard_more_ = false;
};

}  // namespace sbx::run
