// Small 2D solvers that can be set on either side of the edge of instability.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "sheet.hpp"

namespace sbx::test {

enum class Family : std::uint8_t {
  leapfrog,     ///< The wave equation of second order.
  staggered,    ///< Pressure and velocity.
  elastic,      ///< Staggered too, in an orthotropic solid.
  runge_kutta,  ///< Pressure and velocity, to fourth order in time.
  heun,         ///< Advection, in which Heun's method amplifies the waves that viscosity spares.
};

/// Rates are for each step. A family ignores the terms that it does not have.
struct Medium {
  Family family = Family::leapfrog;
  std::int64_t side = 40;
  double sponge = 0;  ///< At the walls.
  double cpml = 0;
  double quality = 0;  ///< Q of a standard linear solid. 0: none.
  double gain = 0;     ///< In a few fast cells, which trap a short wave.
  bool water = false;
  std::array<double, 4> stiffness{0.27, 0.09, 0.27, 0.09};  ///< c11, c13, c33 and c55.
  double speed = 0.3;                                       ///< Of the advection.
  double hyperviscosity = 0.05;
  /// The advection has this gain in one lane, and this loss everywhere.
  double lane_gain = 0;
  double drag = 0;
  double period = 40;  ///< Of the source, in steps.
};

template <class T>
class Scheme {
 public:
  using Values = std::valarray<T>;

  /// See `Sheet` for a null `run`.
  Scheme(const Medium& medium, Run* run);

  /// `pump` multiplies the forces.
  void advance(double source, double pump = 1);
  /// The form that leapfrog and staggered steps conserve, and a plain sum of squares otherwise.
  double energy();
  /// The source's work less the sponge's losses since the last call: leapfrog and staggered only.
  double take_net_input() { return std::exchange(net_input_, 0); }
  /// Sends other data through the plans, as for a snapshot, and drops the result.
  void look(double unit);

  /// The first `fields_with_energy` of them have some, and the rest are memories.
  std::vector<Values> fields;
  std::size_t fields_with_energy;

 private:
  /// Stretched by the CPML, if there is one, which takes the next memory.
  Values derivative(bool forward, Axis axis, const Values& values);
  Values plain_derivative(bool forward, Axis axis, const Values& values);
  Values laplacian(const Values& values);
  /// Adds `force` to a field that the sponge, the gain and the relaxation act on.
  void push(Values& field, Values force, T source);
  template <class Derivative>
  std::array<Values, 2> traction(const Derivative& d);
  void advance_elastic(T source, T pump);
  void advance_runge_kutta(T pump);
  void advance_heun(T pump);
  double elastic_energy();

  struct Stretch {
    Values a, b;
  };

  Medium medium_;
  Sheet<T> sheet_;
  Values c2_, damping_, gain_, shape_;
  std::array<Values, 4> stiffness_;
  std::array<Stretch, 4> stretches_;
  std::size_t next_memory_ = 0;
  double net_input_ = 0;
};

}  // namespace sbx::test
