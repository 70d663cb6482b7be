#include "schemes.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <string>

namespace sbx::test {
namespace {

constexpr double kPi = std::numbers::pi;
constexpr double kLayerCells = 8;
constexpr std::array<std::size_t, 5> kFieldsWithEnergy{2, 3, 5, 3, 1};
constexpr std::array<std::size_t, 5> kStretchedDerivatives{4, 4, 8, 0, 0};

template <class T>
double dot(const std::valarray<T>& a, const std::type_identity_t<std::valarray<T>>& b) {
  double sum = 0;
  for (std::size_t i = 0; i < a.size(); ++i) sum += double{a[i]} * b[i];
  return sum;
}

template <class T>
double squares_over(const std::valarray<T>& a, const std::valarray<T>& divisor) {
  double sum = 0;
  for (std::size_t i = 0; i < a.size(); ++i) sum += double{a[i]} * a[i] / divisor[i];
  return sum;
}

template <class T>
void protect(Run& run, const Sheet<T>& sheet, std::vector<std::valarray<T>>& fields,
             std::size_t with_energy) {
  static constexpr T kWeight = 1;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    Field<T> field{.name = std::string(1, static_cast<char>('a' + i)),
                   .values = span_of(fields[i]),
                   .grid = sheet.grid(),
                   .box = sheet.box()};
    if (i < with_energy) {
      field.norm = Norm::energy;
      field.weights = std::span(&kWeight, 1);
    }
    run.protect(field);
  }
}

}  // namespace

template <class T>
Scheme<T>::Scheme(const Medium& medium, Run* run)
    : fields_with_energy(kFieldsWithEnergy.at(static_cast<std::size_t>(medium.family))),
      medium_(medium),
      sheet_(medium.side, run) {
  const auto side = static_cast<double>(medium.side);
  const auto depth = [side](double at) {
    return std::clamp(1 - std::min(at, side - 1 - at) / kLayerCells, 0.0, 1.0);
  };
  const auto spot = [side](double x, double z, double share, double width) {
    return std::exp(
        -(std::pow(x - std::round(share * side), 2) + std::pow(z - std::round(share * side), 2)) /
        width);
  };
  c2_ = sheet_.fill([&](double x, double z) {
    const double rough = std::sin(2 * kPi * (x + 2 * z) / side) * std::cos(6 * kPi * x / side);
    return medium.gain > 0 && spot(x, z, 0.65, 3) > 0.4 ? 0.45 : std::pow(0.36 + 0.08 * rough, 2);
  });
  gain_ = sheet_.fill([&](double x, double z) { return 1 + medium.gain * spot(x, z, 0.65, 2); });
  shape_ = sheet_.fill([&](double x, double z) { return spot(x, z, 0.4, 6); });
  damping_ = sheet_.fill([&](double x, double z) {
    const bool across = medium.family != Family::heun;
    // It is at the edge of the source, so that it amplifies the noise more than the signal.
    const bool in_lane = z == std::round(0.4 * side) + 6 && depth(x) == 0;
    return medium.sponge * (std::pow(depth(x), 2) + (across ? std::pow(depth(z), 2) : 0)) +
           medium.drag - (in_lane ? medium.lane_gain : 0);
  });
  for (std::size_t i = 0; i < 4; ++i) {
    stiffness_.at(i) = sheet_.fill([&](double /*x*/, double z) {
      return medium.water && z < 0.3 * side ? (i < 3 ? 0.06 : 0) : medium.stiffness.at(i);
    });
    const auto coefficients = [&](double x, double z) {
      const double d = depth((i < 2 ? x : z) + (i % 2 == 1 ? 0.5 : 0));
      const double sigma = medium.cpml * d * d;
      const double alpha = kPi / medium.period * (1 - d) + 1e-12;
      const double b = std::exp(-sigma - alpha);
      return std::pair{sigma / (sigma + alpha) * (b - 1), b};
    };
    stretches_.at(i) = {sheet_.fill([&](double x, double z) { return coefficients(x, z).first; }),
                        sheet_.fill([&](double x, double z) { return coefficients(x, z).second; })};
  }
  const std::size_t memories =
      (medium.cpml > 0 ? kStretchedDerivatives.at(static_cast<std::size_t>(medium.family)) : 0) +
      (medium.quality > 0 ? 1 : 0);
  fields.assign(fields_with_energy + memories, Values(sheet_.size()));
  if (run != nullptr) protect(*run, sheet_, fields, fields_with_energy);
}

template <class T>
auto Scheme<T>::plain_derivative(bool forward, Axis axis, const Values& values) -> Values {
  return sheet_.apply({forward ? 0 : -1, {-1, 1}}, axis, values);
}

template <class T>
auto Scheme<T>::derivative(bool forward, Axis axis, const Values& values) -> Values {
  Values slope = plain_derivative(forward, axis, values);
  if (medium_.cpml == 0) return slope;
  const auto& [a, b] = stretches_.at((axis == Axis::x ? 0 : 2) + (forward ? 1 : 0));
  Values& memory = fields[next_memory_++];
  memory = b * memory + a * slope;
  return slope + memory;
}

template <class T>
auto Scheme<T>::laplacian(const Values& values) -> Values {
  const Stencil second{-1, {1, -2, 1}};
  return sheet_.apply(second, Axis::x, values) + sheet_.apply(second, Axis::z, values);
}

template <class T>
void Scheme<T>::push(Values& field, Values force, T source) {
  if (medium_.quality > 0) {
    const auto pace = static_cast<T>(kPi / medium_.period);
    const auto strength = static_cast<T>(2 / medium_.quality);
    const Values before = fields.back();
    fields.back() = ((1 - pace) * before + 2 * pace * strength * force) / (1 + pace);
    force -= (before + fields.back()) / T{2};
  }
  const Values before = field * gain_;
  field = ((T{1} - damping_) * before + force + source * shape_) / (T{1} + damping_);
  for (std::size_t i = 0; i < field.size(); ++i) {
    const double sum = double{before[i]} + field[i];
    net_input_ += sum * (source * shape_[i] - damping_[i] * sum) / c2_[i];
  }
}

template <class T>
void Scheme<T>::advance(double source, double pump) {
  const auto w = static_cast<T>(source);
  const auto k = static_cast<T>(pump);
  next_memory_ = fields_with_energy;
  switch (medium_.family) {
    case Family::leapfrog: {
      Values force = medium_.cpml == 0 ? laplacian(fields[0]) : Values(sheet_.size());
      for (const Axis axis : {Axis::x, Axis::z}) {
        if (medium_.cpml > 0) force += derivative(false, axis, derivative(true, axis, fields[0]));
      }
      push(fields[1], k * c2_ * force, w);
      fields[0] += fields[1];
      return;
    }
    case Family::staggered: {
      fields[1] -= derivative(true, Axis::x, fields[0]);
      fields[2] -= derivative(true, Axis::z, fields[0]);
      Values divergence = derivative(false, Axis::x, fields[1]);
      divergence += derivative(false, Axis::z, fields[2]);
      return push(fields[0], -k * c2_ * divergence, w);
    }
    case Family::elastic:
      return advance_elastic(w, k);
    case Family::runge_kutta:
      advance_runge_kutta(k);
      break;
    case Family::heun:
      advance_heun(k);
      break;
  }
  fields[0] = gain_ * fields[0] + w * shape_;
}

// The fields are vx, vz and the stresses xx, zz and xz.
template <class T>
template <class Derivative>
auto Scheme<T>::traction(const Derivative& d) -> std::array<Values, 2> {
  std::array sums{d(true, Axis::x, fields[2]), d(false, Axis::x, fields[4])};
  sums[0] += d(false, Axis::z, fields[4]);
  sums[1] += d(true, Axis::z, fields[3]);
  return sums;
}

template <class T>
void Scheme<T>::advance_elastic(T source, T pump) {
  const auto& [c11, c13, c33, c55] = stiffness_;
  const auto force = traction([this](const auto&... given) { return derivative(given...); });
  fields[0] = (gain_ * fields[0] + pump * force[0]) / (T{1} + damping_);
  fields[1] = (gain_ * fields[1] + pump * force[1] + source * shape_) / (T{1} + damping_);
  const Values along = derivative(false, Axis::x, fields[0]);
  const Values down = derivative(false, Axis::z, fields[1]);
  Values shear = derivative(true, Axis::z, fields[0]);
  shear += derivative(true, Axis::x, fields[1]);
  fields[2] += c11 * along + c13 * down;
  fields[3] += c13 * along + c33 * down;
  fields[4] += c55 * shear;
}

template <class T>
void Scheme<T>::advance_runge_kutta(T pump) {
  const auto start = fields;
  // For a linear equation, the method is the exponential's series to fourth order.
  for (const T share : {T{1} / 4, T{1} / 3, T{1} / 2, T{1}}) {
    Values divergence = plain_derivative(false, Axis::x, fields[1]);
    divergence += plain_derivative(false, Axis::z, fields[2]);
    const std::array<Values, 3> rates{pump * c2_ * divergence,
                                      plain_derivative(true, Axis::x, fields[0]),
                                      plain_derivative(true, Axis::z, fields[0])};
    for (std::size_t i = 0; i < rates.size(); ++i) {
      fields[i] = start[i] - share * (rates.at(i) + damping_ * fields[i]);
    }
  }
}

template <class T>
void Scheme<T>::advance_heun(T pump) {
  Stencil stencil{-4, {1, -8, 28, -56, 70, -56, 28, -8, 1}};
  for (double& tap : stencil.taps) tap *= -medium_.hyperviscosity / 256;
  stencil.taps[3] += medium_.speed / 2;
  stencil.taps[5] -= medium_.speed / 2;
  const auto rate = [&](const Values& u) -> Values {
    return pump * sheet_.apply(stencil, Axis::x, u) - damping_ * u;
  };
  const Values first = rate(fields[0]);
  fields[0] += (first + rate(fields[0] + first)) / T{2};
}

template <class T>
double Scheme<T>::energy() {
  const Values& first = fields[0];
  switch (medium_.family) {
    case Family::leapfrog:
      return squares_over(fields[1], c2_) - dot(laplacian(first), first - fields[1]);
    case Family::staggered:
      return squares_over(first, c2_) + dot(fields[1], fields[1]) + dot(fields[2], fields[2]) -
             dot(fields[1], plain_derivative(true, Axis::x, first)) -
             dot(fields[2], plain_derivative(true, Axis::z, first));
    case Family::elastic:
      return elastic_energy();
    case Family::runge_kutta:
      return squares_over(first, c2_) + dot(fields[1], fields[1]) + dot(fields[2], fields[2]);
    case Family::heun:
      break;
  }
  return dot(first, first);
}

template <class T>
double Scheme<T>::elastic_energy() {
  const auto force = traction([this](const auto&... given) { return plain_derivative(given...); });
  double sum = dot(fields[0], fields[0]) + dot(fields[0], force[0]) + dot(fields[1], fields[1]) +
               dot(fields[1], force[1]);
  for (std::size_t i = 0; i < sheet_.size(); ++i) {
    const double c11 = stiffness_[0][i];
    const double c13 = stiffness_[1][i];
    const double c33 = stiffness_[2][i];
    const double c55 = stiffness_[3][i];
    const double xx = fields[2][i];
    const double zz = fields[3][i];
    const double xz = fields[4][i];
    sum += c55 == 0 ? (xx * xx + zz * zz) / 2 / c11
                    : xz * xz / c55 + (c33 * xx * xx - 2 * c13 * xx * zz + c11 * zz * zz) /
                                          (c11 * c33 - c13 * c13);
  }
  return sum;
}

template <class T>
void Scheme<T>::look(double unit) {
  plain_derivative(true, Axis::x, static_cast<T>(unit) * fields[fields_with_energy - 1]);
}

template class Scheme<float>;
template class Scheme<double>;

}  // namespace sbx::test
