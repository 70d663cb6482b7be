// The solver at work on test states, while its real state waits in a copy.
#pragma once

#include <algorithm>
#include <cfenv>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "checkpoint/test_steps.hpp"
#include "exchange/exchanger.hpp"
#include "record/client_data.hpp"
#include "record/progress.hpp"
#include "record/record.hpp"
#include "record/state.hpp"
#include "sbx/solver.hpp"
#include "verify/passed_stages.hpp"
#include "verify/saved_bytes.hpp"

namespace sbx::run {

/// See `Trial::rough_step`.
inline constexpr double kRoughShare = 0.01;
/// For noise of which only the energy is wanted. Each exchange raises that by the square of this.
inline constexpr double kCoarseShare = 0.04;

/// A start that is cut short in a long list of test steps loses no more than so many.
inline constexpr std::size_t kStepsInAStage = 16;

class FirstCalls;
class PresentInputs;

/// All that the checks act on.
struct Subject {
  const comm::Communicator* comm = nullptr;
  exchange::Exchanger* exchanger = nullptr;
  checkpoint::Checkpointer* checkpointer = nullptr;
  State* state = nullptr;
  std::span<const ClientData> bytes{};  ///< Without the notes.
  Provenance provenance{};
  const PresentInputs* inputs = nullptr;  ///< Null if there is no store.
  const Solver* solver = nullptr;
  /// `Solver::step` may be called with the steps before this one.
  std::int64_t last_step = 0;
  std::int64_t budget_steps = 0;
  /// The unit round-off of the coarsest type in the state or the plans.
  double precision = 0;
  /// The client's own, such as flushing subnormal numbers.
  std::fenv_t arithmetic{};
  Progress* progress = nullptr;
  const StateCopy* initial = nullptr;  ///< Null if it is not known.
  double tolerance = 0;                ///< That of the options, also in an exact run.
  /// See `health::Monitor::after_test_step`.
  std::function<void(std::int64_t, std::int64_t)> watch_machines{};
  Certificates* certificates = nullptr;
  /// Once they are known, `count_receivers` and `digest_of_boxes` need no reduction.
  std::optional<std::int64_t> receivers{};
  std::optional<std::uint64_t> boxes{};
  PassedStages* stages = nullptr;
  /// If it is set, it gets the uses of each test step whose exchanges are real.
  std::set<std::vector<exchange::Use>>* orders = nullptr;
  FirstCalls* first_calls = nullptr;
};

/// Every call is collective. Exchanges are exact unless a check gives them noise, and nothing that
/// the solver keeps or appends to a series is stored, in any run.
class Trial {
 public:
  explicit Trial(const Subject& subject);
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  /// One that an exception drops gives the arrays back too, if it can. The run has ended by then.
  ~Trial();

  /// Gives the solver its real state back. Returns whether any rank has read an erased frame.
  bool close();
  /// Leaves a reduction to `close`, which has one of its own. Its values must last until then.
  void reduce_at_close(const comm::Reduction& reduction) { at_close_.push_back(reduction); }

  [[nodiscard]] const Subject& subject() const { return subject_; }
  [[nodiscard]] State& state() const { return *subject_.state; }
  [[nodiscard]] exchange::Exchanger& exchanger() const { return *subject_.exchanger; }
  [[nodiscard]] StateCopy copy_state() const { return {state(), *subject_.checkpointer}; }

  /// Calls `work` again, with its copies in memory, if a disk has lost one of those. It gets zeros
  /// for what is lost, so it must leave nothing behind that the next call does not replace.
  void outlast_disk(const std::function<void()>& work) const;

  /// See `PassedStages::take`. Returns whether it has called `work`.
  template <class Work>
  bool stage(const std::string& name, const Work& work, auto&... results) {
    bool is_taken = false;
    const auto watched = [&] {
      work();
      is_taken = true;
      // No result holds these.
      if (subject_.stages->is_open() && (!changed_bytes().empty() || !read_series().empty()))
        subject_.stages->discard();
    };
    subject_.stages->take(name, watched, results...);
    return is_taken;
  }

  /// The same for one that also serves a restart on other boxes.
  template <class Work>
  void stage_on_any_boxes(const std::string& name, const Work& work, auto&... results) {
    subject_.stages->on_any_boxes([&] { stage(name, work, results...); });
  }

  /// For a list of `count` test steps. Each few are a stage, whose results `work(first, end)`
  /// gives.
  template <class Work>
  auto stage_each(const std::string& name, std::size_t count, const Work& work) {
    decltype(work(count, count)) all;
    for (std::size_t first = 0; first < count; first += kStepsInAStage) {
      decltype(all) some;
      const auto end = subject_.stages->is_open() ? std::min(first + kStepsInAStage, count) : count;
      stage(
          name, [&] { some = work(first, end); }, some);
      all.insert(all.end(), some.begin(), some.end());
      if (end == count) break;
    }
    return all;
  }

  [[nodiscard]] const StateCopy& real_state() const { return real_; }
  void load_real_state() const { real_.put_back(); }
  /// All but the constants become 0. Those are as at the start, since some step may change them.
  void load_rest() const;
  /// Adds white noise of `amplitude * sizes`. Each `seed` names another.
  void add_probe(std::span<const double> sizes, double amplitude, std::uint64_t seed = 1) const;

  /// Throws `Exit::run_again`, with the real state back, if a stop is asked for and loses nothing.
  void step(std::int64_t steps_done);
  /// Call it after each step of a test that a save would keep, and that may take `steps_left` more.
  /// Returns whether to pause for that save.
  /// One that `may_be_short` does not pause merely because the last real step is in no save.
  [[nodiscard]] bool is_save_due(std::int64_t steps_left, bool may_be_short = false) const;
  /// From now on, that step of an `advance` fires no source.
  void silence(std::optional<std::int64_t> steps_done) { silent_step_ = steps_done; }
  /// For a solver that was given in this form. `sources` is not collective.
  void advance(std::span<const double> amplitudes);
  [[nodiscard]] std::vector<double> sources(std::int64_t steps_done) const;
  /// Calls `work` with each step's number and amplitudes, or `only` with those of some steps. It
  /// hears a stop as `step` does.
  void list_sources(const std::function<void(std::int64_t, std::span<const double>)>& work,
                    std::span<const std::int64_t> only = {});
  /// These two let the exchanges be off by a percent, which takes a quarter of the bytes. That only
  /// ever raises an error's energy, but for chance.
  void rough_step(std::int64_t steps_done, double share = kRoughShare);
  double rough_energy(double amplitude = 1, double share = kRoughShare);
  /// The same after one step from rest, which may have left the energy's operators only zeros.
  double first_energy(double amplitude, double share = kRoughShare);
  /// Whether there is a route that sends far less of exact data, and differs only by round-off.
  /// Not collective.
  [[nodiscard]] bool has_short_route() const;
  /// Calls `work`, whose steps take that route if it `is_wanted`.
  void by_short_route(bool is_wanted, const std::function<void()>& work) const;
  /// From now on rough steps and energies are exact.
  void forbid_rough_steps() { may_be_rough_ = false; }
  [[nodiscard]] bool may_be_rough() const { return may_be_rough_; }

  /// The energy of the state divided by `amplitude`, a power of two, which keeps the solver's sums
  /// in the range of their type.
  double energy(double amplitude = 1);
  /// This rank's part in the last energy or report. Not collective.
  [[nodiscard]] double last_share() const { return last_share_; }
  /// Whether any rank's part has only the digits of a float. Not collective.
  [[nodiscard]] bool has_float_share() const { return has_float_share_; }
  /// The total of `Solver::report` after the last step.
  Energy report();

  /// What this rank's receivers read in the present state.
  [[nodiscard]] std::vector<double> sample() const;

  /// Calls `work` on a state at rest. An operator skips inputs that are all 0.
  void from_rest(const std::function<void()>& work) const;
  /// What step `n` makes of a state at rest.
  Sketch source(std::int64_t n);
  /// Takes it again only for its uses, or so that a callback can follow it.
  void run_through(std::int64_t n);
  /// Whether exact exchanges take a route of their own, which is dear even for zeros.
  [[nodiscard]] bool has_dear_exact_route() const;
  /// What it makes of a probe, less `source`, and per unit of amplitude.
  Sketch response(const Sketch& source, std::int64_t n, std::span<const double> sizes,
                  double amplitude, const std::vector<std::uint64_t>& seeds = {1});

  /// The name of protected bytes that a step has changed, if any. They were put back.
  [[nodiscard]] const std::string& changed_bytes();
  /// Brings that up to date, since large ones are not compared after every step.
  void compare_bytes();
  /// The name of a series or a kept array that a step has read, if it was zeros for the test.
  [[nodiscard]] const std::string& read_series() const { return testing_.blanked(); }
  [[nodiscard]] bool read_erased_frame() const { return testing_.met_erased(); }
  [[nodiscard]] std::int64_t steps_taken() const { return steps_taken_; }

 private:
  template <class Call>
  auto call_solver(const Call& call) const;
  void take(const std::function<void()>& step);
  void heed_stop();
  bool find_changed_bytes();
  void watch_bytes();
  void put_bytes_back();
  void settle_places();

  Subject subject_;
  Progress::Scope phase_;
  checkpoint::TestSteps testing_;
  StateCopy real_;
  SavedBytes saved_bytes_;
  std::vector<comm::Reduction> at_close_;
  std::optional<std::int64_t> silent_step_;
  double last_share_ = 0;
  std::int64_t steps_between_looks_ = 1;  ///< At the bytes; 0 if no rank has any.
  std::int64_t unagreed_looks_ = 0;
  const ClientData* own_change_ = nullptr;  ///< That those have found.
  bool has_float_share_ = false;
  bool closed_ = false;
  bool bytes_are_lost_ = false;
  bool may_be_rough_ = true;
  std::string changed_bytes_;
  std::int64_t steps_compared_ = 0;
  std::int64_t steps_taken_ = 0;
};

/// Calls `sources` outside a trial and a real step, and ignores what it stores.
std::vector<double> sources_aside(const Subject& subject, std::int64_t steps_done);

/// On all ranks. Collective.
std::int64_t count_receivers(const Subject& subject);

/// A test step must not move any run on. Throws `Exit::bad_input` if one is making this `call`.
void refuse_in_test_step(std::string_view call);

/// The least power of two that is no less than `value`, which must be positive.
double power_of_two_above(double value);

}  // namespace sbx::run
