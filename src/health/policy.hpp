// When to measure the machines, which of them is slow, and whether a change of machines pays.
// It does no I/O and reads no clock, so ranks that feed it the same numbers decide alike.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "pulse/page.hpp"

namespace sbx::run::health {

/// What the benchmark finds of one machine.
struct Speeds {
  int ranks = 1;
  double processor = 0;         ///< Of each rank, in any unit.
  double link_bytes_per_s = 0;  ///< The worse direction. 0 if it is not known.
  double round_trip_s = 0;      ///< The shortest to any partner. 0 if it is not known.
};

struct Straggler {
  enum class Part { processor, link };

  int machine = 0;
  Part part = Part::processor;
  double slowness = 1;  ///< Against the median machine.
};

/// The rest of the run, and what the launcher has for it.
struct Prospect {
  int ranks = 1;
  std::int64_t steps_left = 0;
  double restart_s = 0;  ///< What it costs to save and start again.
  pulse::Offer offer{};
};

class Policy {
 public:
  /// What outlasts a run. Its pace does not, since the next may have other steps.
  struct Memory {
    struct Suspect {
      int machine = 0;
      Straggler::Part part = Straggler::Part::processor;
      int count = 0;
    };

    double now_s = 0;  ///< The time inside runs so far.
    double judged_s = 0;
    double benchmark_at_s = kFirstBenchmark_s;
    std::array<Suspect, 32> suspects{};  ///< The likeliest.
  };

  Policy() = default;
  /// The more ranks, the longer a benchmark takes, and the fewer there are.
  explicit Policy(int ranks);

  /// `now_s` also counts the runs' time outside their steps.
  [[nodiscard]] Memory memory(double now_s) const;
  void recall(const Memory& memory);
  /// Those of later runs. No program says how many will come, so the job is taken to be half done.
  [[nodiscard]] std::int64_t steps_to_follow() const;

  /// Takes the time of one or more further steps. Returns whether to run the benchmark now.
  [[nodiscard]] bool advance(std::int64_t steps, double seconds, std::int64_t steps_left);
  /// Takes the benchmark's result. Returns the worst machine that has been slow for long enough.
  std::optional<Straggler> judge(std::span<const Speeds> machines);

  /// The machines to leave out at one restart: the worst, and other slow ones while spares last.
  [[nodiscard]] std::set<int> leaving_with(const Straggler& worst, int spares) const;

  [[nodiscard]] bool has_slow_processors(int machine) const;

  [[nodiscard]] bool pays_to_drop(const Straggler& straggler, const Prospect& prospect) const;
  /// The machines that have long been twice as slow, if it pays to give their seats to spares. They
  /// may be sound. The slowest comes first.
  [[nodiscard]] std::vector<int> worth_a_spare(const Prospect& prospect) const;
  [[nodiscard]] bool pays_to_grow(const Prospect& prospect) const;

 private:
  /// By machine and part, the benchmarks that found it slow, less those since that did not.
  using Counts = std::map<std::pair<int, Straggler::Part>, int>;

  /// The benchmarks in a row that have found a machine's processors about twice as slow, or more.
  struct SlowSpell {
    double began_s = 0;
    double lasted_s = 0;
    double mean = 0;
    int readings = 0;
  };

  void follow_spells(bool is_retest);
  /// The slowness that the steps would wait for without these.
  [[nodiscard]] double slowest_but(const std::vector<int>& machines) const;

  static constexpr double kFirstBenchmark_s = 30;

  double scale_ = 1;  ///< What a benchmark costs, over a small job's.
  double now_s_ = 0;
  double earlier_s_ = 0;  ///< Of that, in earlier runs.
  double judged_s_ = 0;
  bool has_verdict_ = false;
  double benchmark_at_s_ = kFirstBenchmark_s;
  double window_s_ = 0;
  std::int64_t window_steps_ = 0;
  double recent_s_ = 0;           ///< A step's time in the last full window.
  double expected_s_ = HUGE_VAL;  ///< The shortest such time since the last benchmark.
  double healthy_s_ = HUGE_VAL;   ///< The same, since the last that found no slow machine.
  double quickest_s_ = HUGE_VAL;  ///< The same, over the benchmarks that confirm one.
  double lasting_s_ = 0;  ///< That at the last of them. Unlike `recent_s_`, no save sets it.
  bool seen_healthy_ = false;
  bool has_looked_early_ = false;
  bool looks_again_ = false;
  double lost_s_ = 0;  ///< To steps that were longer than expected.
  Counts counts_;
  std::vector<double> latest_;  ///< The slowness of each machine's processors.
  std::vector<double> usual_;   ///< The same, when the steps were last healthy.
  std::map<int, SlowSpell> spells_;
  double follow_up_at_s_ = HUGE_VAL;
};

}  // namespace sbx::run::health
