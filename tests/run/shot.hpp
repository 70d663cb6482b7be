// A client that drives a `Scheme` through sbx, in as many starts as it takes, and holds the states
// along the way against a plain serial run.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "schemes.hpp"

namespace sbx::test {

/// The steps `first + k every`, up to `last`.
struct Steps {
  std::int64_t first = 0;
  std::int64_t every = 1;
  std::int64_t last = -1;

  [[nodiscard]] bool has(std::int64_t n) const {
    return n >= first && n <= last && (n - first) % every == 0;
  }
};

struct Script {
  Medium medium;
  std::int64_t steps = 1000;
  double amplitude = 1;
  bool hums = false;        ///< The source goes on to the end.
  std::int64_t encore = 0;  ///< The step from which the source fires again, this much louder:
  double encore_gain = 0;
  bool busy_output = false;  ///< `after_step` uses the plans.
  bool reports = false;

  bool numbered = false;  ///< Gives a `step(n)`, which the rest needs.
  Steps pumped{};
  double pump = 1;
  /// These steps send other data through the plans first, and these afterwards.
  Steps look_before{};
  Steps look_after{};
  double look_unit = 1;
};

/// How a start ends.
struct Ending {
  enum class Kind : std::uint8_t {
    finish,   ///< This is its last step.
    request,  ///< A stop is asked for after this step.
    crash,    ///< It throws in this call of its step, real or not.
  };
  Kind kind = Kind::finish;
  std::int64_t at = 0;
};

template <class T>
class Shot {
 public:
  Shot(const Script& script, Options options) : script_(script), options_(std::move(options)) {}

  /// Returns nothing if the start was cut short.
  std::optional<Statistics> start(Ending ending);
  /// The worst error so far, of the state or its energy, against the highest energy up to then.
  [[nodiscard]] double worst_error() const;

  /// The calls of the step before the last start's first real one.
  std::int64_t steps_of_checks = 0;

 private:
  using Fields = std::vector<std::valarray<T>>;

  [[nodiscard]] double source(std::int64_t n) const;
  void step(Scheme<T>& scheme, std::int64_t n) const;
  void record(std::int64_t steps_done, const Fields& fields);

  Script script_;
  Options options_;
  std::map<std::int64_t, Fields> states_;
};

}  // namespace sbx::test
