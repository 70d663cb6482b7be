// What a checkpoint holds of the verdict. The format is in docs/formats/verdict.md.
#pragma once

#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "sbx/verdict.hpp"
#include "verify/loud_places.hpp"
#include "verify/verdict/history.hpp"

namespace sbx::run {

/// The twins that have held so far. Each one's mean energy over its first is a sample of the factor
/// by which the run's error has grown.
struct TwinDraws {
  std::int64_t count = 0;
  /// As the run was at the first of them. A restart since then has left no error that could grow.
  bool restored_lossily = false;
  /// Of the samples up to a quarter, half and all of the run's steps, with the present twin's.
  std::array<double, 3> least{HUGE_VAL, HUGE_VAL, HUGE_VAL};
  std::array<double, 3> most{};
  double most_exposure = 0;  ///< Of a run for which those are enough.
  bool has_risen = false;    ///< The last twin, and every one before.
  static auto fields(auto& s) {
    return std::tie(s.count, s.restored_lossily, s.least[0], s.least[1], s.least[2], s.most[0],
                    s.most[1], s.most[2], s.most_exposure, s.has_risen);
  }
};

/// How far the tests have got. With the test state, it is all that they need to go on.
struct TierProgress {
  Verdict::Tier trying = Verdict::Tier::faded;
  std::int64_t age = 0;  ///< Steps into that tier.
  double scale = 1;      ///< Of the real state, so that it drowns the sources.
  double reference = 0;  ///< The energy at the start of the coda's stretch, or of the twin.
  /// The twin's energies over `reference`: summed over the run's steps, over the last eighth of
  /// them, and over each of the two eighths that follow.
  double during = 0;
  double last_during = 0;
  double first_after = 0;
  double second_after = 0;
  double lowest = 1;  ///< Of those energies, or of the coda's over the level that counts as calm.
  std::int64_t calm_steps = 0;
  /// The rest is stored last. A long coda comes after twins that have failed.
  bool is_long_coda = false;
  double first = 1;               ///< The twin's first energy, over `reference`.
  double lowest_mean = HUGE_VAL;  ///< Of the twin's energies, up to any age from 3 eighths on.
  TwinDraws draws{};

  /// After `faded` or a coda. `during` is then the kick's first energy, and `first_after` its
  /// highest rebound.
  [[nodiscard]] bool follows_kick() const { return trying != Verdict::Tier::twin && during > 0; }

  static auto fields(auto& s) {
    return std::tie(s.trying, s.age, s.scale, s.reference, s.during, s.last_during, s.first_after,
                    s.second_after, s.lowest, s.calm_steps);
  }
};

/// One test state of the balance, from its loading on. See `Legs`.
struct Leg {
  /// For `Reading::steps`: none, and a rough energy.
  static constexpr std::int64_t kRough = -1;

  /// The state is multiplied by `factor`, and takes `steps`. The rest is as of those `taken`.
  struct Reading {
    double factor = 1;
    std::int64_t steps = 0;
    std::int64_t taken = 0;
    double energy = 0;
    double net_input = 0;
    bool is_in_float = false;
    static auto fields(auto& s) {
      return std::tie(s.factor, s.steps, s.taken, s.energy, s.net_input, s.is_in_float);
    }
  };

  std::uint64_t name = 0;
  std::vector<Reading> readings{};
  static auto fields(auto& s) { return std::tie(s.name, s.readings); }
};

struct LegLog {
  std::vector<Leg> legs{};
  /// The name of the leg that the test state is of. It is 0 unless the balance is under way.
  std::uint64_t in_arrays = 0;
  bool restored_lossily = false;  ///< As in `TwinDraws`.

  /// Those that this leg has taken.
  [[nodiscard]] std::int64_t steps_in_arrays() const;
  static auto fields(auto& s) { return std::tie(s.legs, s.in_arrays, s.restored_lossily); }
};

/// A step in which the highest energy so far reached four times that of the last such step.
struct Surge {
  std::int64_t step = 0;
  double peak_before = 0;
  double peak = 0;
  static auto fields(auto& s) { return std::tie(s.step, s.peak_before, s.peak); }
};

struct StoredVerdict {
  std::int64_t step = 0;  ///< At which the run is judged, over all its passes.
  Verdict::Tier tier = Verdict::Tier::pending;
  std::int64_t extra_steps = 0;
  double seconds = 0;
  TierProgress progress{};
  std::uint64_t layout = 0;  ///< Of a test state of bare values, or else 0. See `HeldState`.
  std::vector<std::byte> test_state{};
  std::vector<Surge> surges{};  ///< Of this pass.
  /// The rest is stored last.
  RoundOffMap round_off{};
  ErrorHistory history{};
  double amplitude = 0;  ///< The unit of the test state, if it is known.
  LegLog balance{};

  [[nodiscard]] std::vector<std::byte> write() const;
  /// Throws `Exit::halted` if the bytes are malformed.
  static StoredVerdict read(std::span<const std::byte> bytes);

  static auto fields(auto& s) {
    return std::tie(s.step, s.tier, s.extra_steps, s.seconds, s.progress, s.layout, s.test_state,
                    s.surges);
  }
};

}  // namespace sbx::run
