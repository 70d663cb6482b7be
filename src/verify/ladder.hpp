// The upper steps of the test of linearity. A later shot has their results from a certificate, if
// local steps give the same bits at the sizes that were tested, and are linear at its own.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <tuple>

#include "verify/local_steps.hpp"

namespace sbx::run {

/// Every call is collective. Answers are less the source, and per unit of the probe.
class Ladder {
 public:
  /// The probes' amplitudes.
  struct Rungs {
    double lowest = 0;
    double first = 0;
    double second = 0;
    double top = 0;
    static auto fields(auto& s) { return std::tie(s.lowest, s.first, s.second, s.top); }
  };

  /// `source` is what the typical step makes of a state at rest.
  Ladder(Trial& trial, const Identity& identity, const Findings& findings, const Sketch& source,
         const Rungs& rungs);

  /// Given the real answer on the lowest rung.
  void seek_certificate(const Sketch& lowest);
  /// The answer to the same probe on the first rung.
  const Sketch& first();
  /// That, and the answer to a second probe, less the answer to their sum.
  const Sketch& residual();
  /// Whether those two may be of `Trial::has_short_route`.
  [[nodiscard]] bool takes_short_route() const { return takes_short_route_; }
  /// Forgets them, since only the exact route can show that the step is not linear.
  void take_exact_route();
  /// Once both have shown the step to be linear.
  void certify();

 private:
  using Seeds = std::initializer_list<std::uint64_t>;

  void find_certificate(const Sketch& lowest);
  Sketch answer(double amplitude, Seeds seeds);
  /// Over all ranks. The sources of an `advance` are off, since they differ by shot.
  std::uint64_t local_bits(double amplitude, Seeds seeds);
  std::uint64_t local_bits(const Rungs& rungs);
  bool is_locally_linear();
  [[nodiscard]] bool is_round_off(const Sketch& residual) const;

  Trial* trial_;
  const Identity* identity_;
  const Sketch* source_;
  Rungs rungs_;
  LocalSteps local_;
  bool takes_short_route_;
  std::optional<std::uint64_t> missing_key_;
  std::optional<Sketch> first_;
  std::optional<Sketch> residual_;
};

}  // namespace sbx::run
