#include "shot.hpp"

#include <algorithm>
#include <cmath>
#include <csignal>
#include <exception>
#include <numbers>
#include <numeric>

namespace sbx::test {
namespace {

constexpr std::int64_t kStatesKept = 100;

struct Crash : std::exception {};

}  // namespace

template <class T>
double Shot<T>::source(std::int64_t n) const {
  const auto wavelet = [this](std::int64_t age) {
    const double periods = static_cast<double>(age) / script_.medium.period;
    const double q = std::pow(std::numbers::pi * (periods - 1.7), 2);
    const double hum = std::sin(2 * std::numbers::pi * periods) / (1 + std::exp(12 - 4 * periods));
    return script_.amplitude * (script_.hums ? hum : (1 - 2 * q) * std::exp(-q));
  };
  return wavelet(n) + (n >= script_.encore ? script_.encore_gain * wavelet(n - script_.encore) : 0);
}

template <class T>
void Shot<T>::step(Scheme<T>& scheme, std::int64_t n) const {
  if (script_.look_before.has(n)) scheme.look(script_.look_unit);
  scheme.advance(source(n), script_.pumped.has(n) ? script_.pump : 1);
  if (script_.look_after.has(n)) scheme.look(script_.look_unit);
}

template <class T>
std::optional<Statistics> Shot<T>::start(Ending ending) {
  Run run(MPI_COMM_WORLD, options_);
  Scheme<T> scheme(script_.medium, &run);
  run.no_inputs();
  const auto last = ending.kind == Ending::Kind::finish ? ending.at : script_.steps;
  const auto stride = std::max<std::int64_t>(script_.steps / kStatesKept, 1);
  std::int64_t calls = 0;
  const auto count = [&] {
    if (++calls == ending.at && ending.kind == Ending::Kind::crash) throw Crash();
  };

  Solver solver{.energy = [&] { return scheme.energy(); }, .last_step = last};
  if (script_.numbered) {
    solver.step = [&](std::int64_t n) {
      count();
      step(scheme, n);
    };
  } else {
    solver.sources = [this](std::int64_t n) { return std::vector{source(n)}; };
    solver.advance = [&](std::span<const double> amplitudes) {
      count();
      scheme.advance(amplitudes[0]);
    };
  }
  if (script_.reports) {
    solver.report = [&] { return Energy{scheme.energy(), scheme.take_net_input()}; };
  }
  solver.before_steps = [&](std::int64_t done) {
    steps_of_checks = calls;
    scheme.take_net_input();
    states_.erase(states_.upper_bound(done), states_.end());
  };
  solver.after_step = [&](std::int64_t done) {
    if (done % stride == 0 || done == last) record(done, scheme.fields);
    if (done == ending.at && ending.kind == Ending::Kind::request)
      std::ignore = std::raise(SIGUSR1);
    if (script_.busy_output) scheme.look(script_.look_unit);
  };

  try {
    run.solve(solver);
  } catch (const Crash&) {
    return {};
  } catch (const Error& error) {
    if (error.exit() != Exit::run_again) throw;
    return {};
  }
  record(last, scheme.fields);
  return run.statistics();
}

template <class T>
void Shot<T>::record(std::int64_t steps_done, const Fields& fields) {
  int ranks = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  std::vector<int> bytes(ranks);
  std::vector<int> offsets(ranks);
  const auto mine = static_cast<int>(fields[0].size() * sizeof(T));
  MPI_Allgather(&mine, 1, MPI_INT, bytes.data(), 1, MPI_INT, MPI_COMM_WORLD);
  std::exclusive_scan(bytes.begin(), bytes.end(), offsets.begin(), 0);
  Fields& whole = states_[steps_done];
  whole.assign(fields.size(), std::valarray<T>(script_.medium.side * script_.medium.side));
  for (std::size_t i = 0; i < fields.size(); ++i) {
    MPI_Allgatherv(&fields[i][0], mine, MPI_BYTE, &whole[i][0], bytes.data(), offsets.data(),
                   MPI_BYTE, MPI_COMM_WORLD);
  }
}

template <class T>
double Shot<T>::worst_error() const {
  Scheme<T> exact(script_.medium, nullptr);
  Scheme<T> scales(script_.medium, nullptr);
  double peak = 0;
  double worst = 0;
  std::int64_t n = 0;
  for (const auto& [steps_done, fields] : states_) {
    for (; n < steps_done; ++n) {
      step(exact, n);
      peak = std::max(peak, exact.energy());
    }
    // The same bits are right even where an unstable scheme has overflowed.
    const auto same = [](const auto& a, const auto& b) {
      return (a == b || (a != a && b != b)).min();  // NOLINT(misc-redundant-expression)
    };
    if (std::ranges::equal(fields, exact.fields, same)) continue;
    scales.fields = fields;
    const double energy_error = std::abs(scales.energy() - exact.energy()) / peak;
    for (std::size_t i = 0; i < fields.size(); ++i) scales.fields[i] -= exact.fields[i];
    const double state_error = std::sqrt(std::abs(scales.energy()) / peak);
    if (!std::isfinite(state_error + energy_error)) return HUGE_VAL;
    worst = std::max({worst, state_error, energy_error});
  }
  return worst;
}

template class Shot<float>;
template class Shot<double>;

}  // namespace sbx::test
