// A pond in which a bit can flip during a real step.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <string>
#include <utility>

#include "pond.hpp"

namespace sbx::test {

inline constexpr std::int64_t kSteps = 700;
/// Where no source fires at all, a large rise is refused unless sbx's launcher can go back.
inline constexpr double kHum = 1e-12;
inline constexpr int kSign = 31;
inline constexpr int kTopOfExponent = 30;

struct Flip {
  std::int64_t steps_done = -1;  ///< It comes as the next step begins.
  int bit = kSign;
  int rank = 1;
  bool is_in_speed = false;
  std::optional<std::size_t> place{};  ///< Default: that of the highest value.
};

enum class Water : std::uint8_t { closed, damped };

/// Long waves in float, and a source that fires late. Damping comes with a net input.
class Lake : public Pond<float> {
 public:
  Lake(const Options& options, Water water, std::optional<std::int64_t> late_shot = {})
      : Pond(options, 96, MPI_COMM_WORLD, Norm::energy), pulse_(bump(40, 9) - bump(40, 13)) {
    u = swell();
    solver.sources = [=](std::int64_t n) { return std::vector{n == late_shot ? 1.0 : kHum}; };
    solver.advance = [this, water](auto amplitudes) {
      // Test steps on the real state have a number of their own, which no flip here has.
      if (last_real_ && (u == *last_real_).min()) strike();
      const Values force = laplacian(u);
      const Values before = v;
      if (water == Water::damped) v *= 0.999F;
      v += static_cast<float>(amplitudes[0]) * pulse_;
      for (std::size_t i = 0; i < v.size(); ++i) {
        const double now = v[i];
        net_input_ += (now - before[i]) * ((now + before[i]) / c2[i] + force[i]);
      }
      v += c2 * force;
      u += v;
    };
    solver.after_step = [this](std::int64_t done) {
      if (done == flip.steps_done) last_real_ = u;
    };
    solver.before_steps = [this](std::int64_t done) {
      first_step = done;
      if (done == flip.steps_done) last_real_ = u;
    };
    if (water == Water::closed) return;
    solver.report = [this] { return Energy{energy_of(u, v), std::exchange(net_input_, 0)}; };
  }

  Flip flip;
  std::int64_t first_step = 0;

 private:
  void strike() {
    last_real_.reset();
    flip.steps_done = -1;
    if (world_rank() != flip.rank) return;
    const auto values = span_of(flip.is_in_speed ? v : u);
    float& value =
        flip.place ? values[*flip.place % values.size()] : *std::ranges::max_element(values);
    value = std::bit_cast<float>(std::bit_cast<std::uint32_t>(value) ^ (1U << flip.bit));
  }

  Values pulse_;
  std::optional<Values> last_real_;
  double net_input_ = 0;
};

/// Over the tolerance, and against the energy at the start, which is the highest.
inline double error_of(Lake& lake, Lake& exact) {
  const double error = total(exact.energy_of(lake.u - exact.u, lake.v - exact.v));
  return std::sqrt(std::abs(error) / total(exact.energy_of(exact.swell(), 0.0F * exact.v))) / 1e-3;
}

/// The exit code and the message.
inline std::string failure_of(Lake& lake) {
  try {
    lake.solve();
  } catch (const Error& error) {
    return std::to_string(static_cast<int>(error.exit())) + ": " + error.what();
  }
  return "";
}

inline auto goes_back() {
  return testing::AllOf(testing::StartsWith("70: "), testing::HasSubstr("the energy jumped"));
}

}  // namespace sbx::test
