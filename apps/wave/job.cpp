#include "job.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "memory.hpp"
#include "offset.hpp"
#include "output/energies.hpp"
#include "output/fields.hpp"
#include "output/history.hpp"
#include "output/summary.hpp"
#include "output/traces.hpp"
#include "physics/array.hpp"
#include "physics/laplacian.hpp"
#include "physics/leapfrog.hpp"
#include "setup.hpp"

namespace wave {
namespace {

constexpr const char* kSummary = "summary.json";

template <class T>
class Job {
 public:
  Job(const Team& team, const Settings& settings, const std::filesystem::path& out,
      const Stopwatch& since_start)
      : team_(team),
        settings_(settings),
        usage_{.idle_rss_bytes = peak_rss_bytes()},
        setup_(prepare(team, settings, out)),
        leapfrog_(settings.problem, setup_.home, std::exchange(setup_.speeds, {})),
        offset_(team, settings.problem, leapfrog_.state()),
        traces_(settings.problem, setup_.home),
        history_(since_start),
        run_(team.comm(), options()),
        force_(sbx::volume(setup_.home.extent)),
        laplacian_(make_laplacian<T>(run_, team.comm(), settings, setup_.decomposition,
                                     leapfrog_.state().c2_dt2)),
        fields_(team, folder(), settings.problem, setup_.decomposition, run_),
        since_start_(since_start) {}

  void run() {
    auto first_step = restore();
    const double startup_s = since_start_.seconds();
    step_from(first_step);
    while (!run_.audit(bearable_noise())) {
      go_back_to_rest();
      step_from(first_step = 0);
    }
    if (first_step == settings_.steps) timed(snapshot_s_, [&] { add_last_snapshot(); });
    double finish_s = 0;
    timed(finish_s, [&] { run_.finish(); });
    write_results();
    write_summary({{"startup_s", startup_s}, {"finish_s", finish_s}});
  }

  /// Ends the process. Unwinding would free buffers that MPI is still using, or wait for ranks that
  /// never come.
  [[noreturn]] void fail(const sbx::Error& error) {
    // Whatever failed first, a job that was replaced must not be started again.
    const bool fenced =
        setup_.folder && setup_.folder->taken_over() && error.exit() != sbx::Exit::fenced;
    setup_.folder.reset();
    team_.fail(
        fenced ? sbx::Error(sbx::Exit::fenced,
                            "another job has taken over --out, or it was removed; this one stops")
               : error);
  }

 private:
  [[nodiscard]] const OutputFolder* folder() const { return setup_.folder.get(); }

  sbx::Options options() {
    auto options = setup_.options;
    const auto arrays = 2 * leapfrog_.bytes();
    usage_.allowance_bytes = memory_allowance(settings_, arrays, leapfrog_.state().u.size_bytes());
    options.memory_bytes = usage_.allowance_bytes;
    return options;
  }

  std::int64_t restore() {
    run_.protect(leapfrog_.state());
    run_.protect(traces_.checkpointed());
    run_.protect(energies_.checkpointed());
    run_.protect(history_.checkpointed());
    const auto done = run_.restore();
    if (done > settings_.steps) {
      throw bad_input(
          "the store holds step {}, but steps is {}; raise steps, or start over with a new store, "
          "a new --out, and a new archive or none",
          done, settings_.steps);
    }
    if (setup_.folder) {
      setup_.folder->fence_earlier_starts();
      // It says that the files beside it are one finished run's, and they are about to change.
      setup_.folder->set_aside([](const std::string& name) { return name == kSummary; });
    }
    earlier_snapshots_ = team_.broadcast(history_.snapshot_steps);
    return done;
  }

  void go_back_to_rest() {
    std::ranges::fill(leapfrog_.state().u, 0);
    std::ranges::fill(leapfrog_.state().u_previous, 0);
    traces_.clear();
    energies_ = {};
    history_.clear();
    earlier_snapshots_.clear();
  }

  void step_from(std::int64_t first_step) {
    traces_.begin(first_step, settings_.steps);
    limit_noise();
    for (auto n = first_step; n < settings_.steps; ++n) step(n);
  }

  /// See `TraceNoise::bearable`.
  double bearable_noise(double expected = 0) {
    return setup_.trace_noise ? setup_.trace_noise->bearable(traces_.heard(team_), expected)
                              : HUGE_VAL;
  }

  void limit_noise() {
    if (!setup_.forecast) return;
    const double exposure = bearable_noise(setup_.forecast->expected);
    run_.limit_error(setup_.forecast->ceiling(exposure, settings_.options.steps));
  }

  void step(std::int64_t n) {
    const auto done = n + 1;
    const bool last = done == settings_.steps;
    if (team_.is_root()) history_.begin_step();
    const Stopwatch watch;
    const auto u = leapfrog_.state().u;
    laplacian_->apply(u, force_.span());
    const auto energy = leapfrog_.step(
        n, force_.span(), last || done % Energies::kEverySteps == 0 || run_.wants_energy());
    offset_.hold(done);
    traces_.record(u);
    if (energy) record(done, energy->energy);
    stepping_s_ += watch.seconds();
    if (last) usage_.stepping_rss_bytes = peak_rss_bytes();

    const double before_s = snapshot_s_;
    const auto every = settings_.snapshot_every_steps;
    if (every > 0 && (last || done % every == 0)) timed(snapshot_s_, [&] { take_snapshot(done); });
    timed(usage_.exchange_s, [&] {
      if (Forecast::due(done)) limit_noise();
      run_.end_step(energy);
    });
    if (!team_.is_root()) return;
    const auto statistics = run_.statistics();
    history_.end_step(snapshot_s_ - before_s, statistics);
    history_.show_progress(settings_.steps, statistics);
  }

  void record(std::int64_t steps_done, double energy) {
    if (!std::isfinite(energy)) {
      throw bad_input("the field or its energy overflowed by step {}; lower the sources' amplitude",
                      steps_done);
    }
    energies_.record(steps_done, energy);
  }

  [[nodiscard]] sbx::Field<T> snapshot_level(std::int64_t step, int level,
                                             std::span<T> values) const {
    return {.name = fmt::format("state_{}_{}", step, level == 0 ? "u" : "u_previous"),
            .values = values,
            .grid = settings_.problem.grid,
            .box = setup_.home};
  }

  void take_snapshot(std::int64_t step) {
    const auto state = leapfrog_.state();
    fields_.write_state<T>(step, state.u, state.u_previous);
    run_.keep(snapshot_level(step, 0, state.u));
    run_.keep(snapshot_level(step, 1, state.u_previous));
    if (team_.is_root()) history_.snapshot_steps.push_back(step);
  }

  /// The start that took the last step may have wanted no snapshots.
  void add_last_snapshot() {
    const bool taken = std::ranges::count(earlier_snapshots_, settings_.steps) > 0;
    if (settings_.snapshot_every_steps > 0 && !taken) take_snapshot(settings_.steps);
  }

  /// Earlier starts may have written theirs on a machine that is gone.
  void rewrite_snapshots() {
    for (const auto step : earlier_snapshots_) {
      const Array<T> previous(std::ssize(force_.span()));
      run_.recall(snapshot_level(step, 0, force_.span()));
      run_.recall(snapshot_level(step, 1, previous.span()));
      fields_.write_state<T>(step, force_.span(), previous.span());
    }
  }

  void write_results() {
    traces_.write(team_, folder(), settings_.steps, [this] { run_.still_working(); });
    energies_.write(team_, folder(), settings_.steps);
    fields_.write_slice<T>(leapfrog_.state().u, leapfrog_.state().c2_dt2);
    timed(snapshot_s_, [&] { rewrite_snapshots(); });
    fields_.set_aside_other_states(history_.snapshot_steps);
  }

  void write_summary(const nlohmann::json& times) {
    usage_.compute_s = stepping_s_ - laplacian_->exchange_s();
    usage_.exchange_s += laplacian_->exchange_s();
    usage_.peak_rss_bytes = peak_rss_bytes();
    usage_.machine = setup_.machine;
    auto summary = summarise(team_, settings_, run_.statistics(), usage_);
    if (!team_.is_root()) return;
    history_.summarise(summary);
    summary.update(times);
    summary["snapshot_s"] = snapshot_s_;
    const auto& parts = setup_.decomposition.parts();
    summary["layout"] = parts[2] > 1 ? "bricks" : parts[1] > 1 ? "pencils" : "slabs";
    summary["slabs"] = parts[0];
    summary["slice_y_m"] = fields_.slice_y() * settings_.problem.spacing_m[1];
    folder()->write(kSummary, to_text(summary));
    fmt::print("finished {} steps in {:.2f} s\n", settings_.steps,
               summary["wall_s"].template get<double>());
  }

  const Team& team_;
  const Settings& settings_;
  RankUsage usage_;
  Setup setup_;
  Leapfrog<T> leapfrog_;
  Offset<T> offset_;
  Traces<T> traces_;
  Energies energies_;
  History history_;
  sbx::Run run_;
  Array<T> force_;
  std::unique_ptr<Laplacian<T>> laplacian_;
  FieldWriter fields_;
  const Stopwatch& since_start_;
  std::vector<std::int64_t> earlier_snapshots_;  ///< The steps of those that were restored.
  double stepping_s_ = 0;
  double snapshot_s_ = 0;
};

template <class T>
void run_as(const Team& team, const Settings& settings, const std::filesystem::path& out,
            const Stopwatch& since_start) {
  Job<T> job(team, settings, out, since_start);
  try {
    job.run();
  } catch (const std::exception& exception) {
    job.fail(as_error(exception));
  }
}

}  // namespace

void run_job(const Team& team, const Settings& settings, const std::filesystem::path& out,
             const Stopwatch& since_start) {
  const bool single = settings.problem.precision == Precision::float32;
  (single ? run_as<float> : run_as<double>)(team, settings, out, since_start);
}

}  // namespace wave
