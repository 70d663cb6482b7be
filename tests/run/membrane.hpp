// A small wave solver that can be given each trait, and each mistake, that a client may have.
// It solves v += h c2 laplacian(u), u += h v on a periodic grid, and transposes for the x part.
#pragma once

#include <mpi.h>

#include <cmath>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "sbx/sbx.hpp"

namespace sbx::test {

enum class Buffers : std::uint8_t { in_place, followed, swapped };
enum class Memory : std::uint8_t { none, protected_too, forgotten };
enum class Loop : std::uint8_t {
  solve,
  busy_output,  ///< `solve`, whose `after_step` uses the plans.
  no_energy,    ///< The loop of tasks, which is exact without an energy.
  untested,     ///< `solve` after `no_test_steps`.
};
/// How the solver is given: `step`, `advance`, or an `advance` that has the time for an amplitude.
enum class Form : std::uint8_t { numbered, amplitudes, time_as_amplitude };
enum class Reports : std::uint8_t { shares, totals, only_rank_0, share_of_rank_0 };

/// One cell of the model, on the last rank.
struct OddCell {
  double place = 0;      ///< As a share of that rank's nodes.
  double stiffness = 1;  ///< Over that of the plain model.
  double gain = 0;       ///< Of its velocity in each step.
  double push = 0;       ///< Against its `u`, once that is over ten times as large.
};

struct Traits {
  Index3 grid{24, 18, 12};
  std::int64_t steps = 300;
  double amplitude = 1;  ///< Of the initial state. 0 starts from rest.
  double background = 0;
  double source = 0;
  double source_delay = 40;
  std::int64_t source_node = 5;
  double damping = 0;
  /// Of c2 in the blocks that leave their rank, over the rest.
  double contrast = 1;
  OddCell cell{};
  bool other_last_digits = false;  ///< The step rounds otherwise, as after a rebuild.
  /// Each rank has a receiver at this share of its nodes.
  std::optional<double> receiver_place{};

  double cubic = 0;
  double thermostat = 0;  ///< A push on each node whose `u` is under ten times that.
  double gain = 0;        ///< Of the shortest wave along z, in each step.
  std::function<double(std::int64_t)> time_step{};  ///< Default: 1.
  std::int64_t filter_every = 0;  ///< It comes first in the step, through the same plans.
  Memory memory = Memory::none;   ///< Of a relaxing medium.
  Buffers buffers = Buffers::in_place;
  bool own_clock = false;
  bool tracks_peak = false;  ///< Keeps each node's highest value, which nothing reads.
  bool protects_model = false;
  /// A protected array that pushes on `v` and is 0 in a right run, with this weight.
  std::optional<double> idle_force_weight{};

  Loop loop = Loop::solve;
  Form form = Form::numbered;
  Reports reports = Reports::shares;
  double energy_at_rest = 0;
  double report_unit = 1;
  double weight_unit = 1;
  double velocity_weight_unit = 1;
  std::optional<double> own_bound{};  ///< For `u`, under `Norm::l2`.

  /// The same physics, with none of the ways to get sbx wrong.
  [[nodiscard]] Traits without_sbx() const {
    Traits plain = *this;
    plain.loop = Loop::untested;
    plain.reports = Reports::shares;
    plain.buffers = Buffers::in_place;
    return plain;
  }
};

template <class T>
class Membrane {
 public:
  Membrane(const Options& options, const Traits& traits);

  /// Takes the steps up to `last`, by the loop that the traits name, and finishes.
  void run_to(std::int64_t last);
  /// In the energy norm, against the highest energy that `exact` has had.
  [[nodiscard]] double error_against(Membrane& exact);
  /// The worst at every sixteenth step that this start took, against the highest energy by then.
  [[nodiscard]] double error_along_the_way(Membrane& exact);

  Run run;
  std::int64_t steps_begun_at = 0;
  std::int64_t test_steps = 0;
  std::int64_t highest_step_asked = 0;

 private:
  struct Moment {
    std::vector<T> u, v;
    double peak_energy = 0;
  };

  [[nodiscard]] std::size_t node_at(double place) const {
    return static_cast<std::size_t>(place * static_cast<double>(u_.size()));
  }
  void protect();
  [[nodiscard]] double wavelet(std::int64_t n) const;
  void step(std::int64_t n);
  void advance(std::int64_t n, double source);
  void filter();
  void take_laplacian(const std::vector<T>& values);
  double energy();
  void take_tasks(std::int64_t last);
  void note_state(std::int64_t steps_done);
  /// Leaves `exact` as it was.
  static double error_of(const Moment& moment, const Moment& truth, Membrane& exact);

  Traits traits_;
  Box rows_;
  Box columns_;
  Plan<T> out_;
  Plan<T> back_;
  std::vector<T> u_, v_, spare_, memory_, peak_, idle_force_, c2_, weights_, lines_, laplacian_;
  T one_weight_ = 0;
  T idle_weight_ = 0;
  double time_step_ = 1;
  std::int64_t clock_ = 0;
  double peak_energy_ = 0;
  std::map<std::int64_t, Moment> moments_;
};

/// A result is saved losslessly. Without it, the next start gets the rounded checkpoint of an
/// earlier step. Collective.
void lose_the_result(const std::filesystem::path& path);

/// An empty folder for checkpoints, the same on all ranks, which is removed with it.
class Folder {
 public:
  Folder();
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder();

  void lose_the_result() const { test::lose_the_result(path); }

  std::filesystem::path path;
};

int world_rank();

/// The same options, with a checkpoint at that step.
inline Options saving_at(std::int64_t step, Options options) {
  options.checkpoint.every_steps = step;
  return options;
}

}  // namespace sbx::test
