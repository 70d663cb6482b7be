#include "verify/traces/listener.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <span>
#include <utility>

#include "base/square.hpp"

namespace sbx::run {
namespace {

/// One receiver hears only a few independent samples while the error is followed. Moving the error
/// past it gives more, and takes no step.
constexpr int kShifts = 16;
constexpr int kFewKicks = 4;
constexpr int kManyKicks = 16;
constexpr int kDriftSteps = 6;
constexpr double kForEver = 1e18;

using base::square;

/// Calls `work(values, part, place)` for each protected array.
template <class Work>
void for_each_array(const ErrorProbe& probe, const Work& work) {
  std::size_t place = 0;
  probe.for_each_part([&](const ErrorProbe::Part& part) {
    std::visit([&](auto values) { work(values, part, place); }, part.values);
    ++place;
  });
}

/// Calls `work(value, factor)` on each value, where the factor changes by `sign` from node to node.
template <class T, class Work>
void for_each_node(std::span<T> values, const Box& box, int sign, const Work& work) {
  const auto length = box.extent[2];
  const auto corner = box.origin[0] + box.origin[1] + box.origin[2];
  for (std::int64_t row = 0; row * length < std::ssize(values); ++row) {
    double factor = (corner + row / box.extent[1] + row % box.extent[1]) % 2 == 0 ? 1 : sign;
    for (T& value : values.subspan(row * length, length)) {
      work(value, factor);
      factor *= sign;
    }
  }
}

double sum_of_squares(const auto& values, double scale) {
  return std::transform_reduce(values.begin(), values.end(), 0.0, std::plus{},
                               [=](double value) { return square(value * scale); });
}

/// A solver that takes the drift out of its mean does so every so many steps, so the mean is also
/// taken through the steps on either side of two round numbers.
std::optional<std::int64_t> round_step(int turn, std::int64_t last_step) {
  constexpr std::array<std::int64_t, 2> kRound{kRoundestStep, 100};
  if (turn < 2 || turn > 5) return {};
  std::int64_t round = kRound[turn / 2 - 1];
  if (round >= last_step) return {};
  while (2 * round < last_step) round *= turn < 4 || 10 * round >= last_step ? 2 : 10;
  return round - 1 + turn % 2;
}

}  // namespace

void Listener::hear(const ErrorProbe& probe, std::int64_t age, double error_energy) {
  if (age == 1) heard_.clear();
  if (!(error_energy > 0)) return;
  Heard& heard = heard_.emplace_back(Heard{sample(), {}, 1 / std::sqrt(error_energy)});
  for (double& value : heard.samples) value *= heard.scale;
  for_each_array(probe, [&](auto values, const auto& /*part*/, auto /*place*/) {
    heard.squares.push_back(sum_of_squares(values, heard.scale));
  });
}

std::optional<TraceNoise> Listener::study(const ErrorProbe& probe) {
  if (heard_.empty()) return {};
  TraceNoise noise{.age_steps = 0.75 * static_cast<double>(heard_.size()),
                   .radians_a_step = radians_a_step(),
                   .last_step = static_cast<double>(probe.last_step)};
  measure_levels(probe, noise);
  const auto read = arrays_read(probe);
  if (!read) return {};
  noise.growth = growth(*read);

  auto rms = summed(heard_.back().squares);
  for_each_array(probe, [&](auto /*values*/, const auto& part, auto place) {
    rms[place] = std::sqrt(rms[place] / static_cast<double>(volume(part.grid)));
    rms[place] /= heard_.back().scale;
  });
  const double white = probe.white_energy(rms);
  // The error of rough steps is a brake. So if a mode moves on, but not for the whole run, only
  // exact ones can say for how long.
  const auto drift_of = [&](Kick kind, bool tries_rough_steps) {
    if (tries_rough_steps) {
      Drift found = drift(probe, rms, *read, white, kind, true);
      if (found.steps >= noise.last_step) found.steps = kForEver;
      if (found.steps <= 0.5 || found.steps == kForEver) return found;
    }
    return drift(probe, rms, *read, white, kind, false);
  };
  // A constant compresses exactly, unless a transform of an odd length leaves round-off in it.
  noise.mean = drift_of(Kick::mean, probe.has_dear_steps);
  noise.shortest_wave = drift_of(Kick::shortest_wave, true);
  noise.fresh = fresh_noise(probe, noise.level);
  const auto total = [](const Numbers& list) { return std::reduce(list.begin(), list.end()); };
  const double all = total(noise.level) + total(noise.fresh) + total(noise.mean.squared_rate) +
                     total(noise.shortest_wave.squared_rate) + noise.growth + noise.radians_a_step;
  return std::isfinite(all) ? std::optional(noise) : std::nullopt;
}

TraceNoise Listener::hear_fresh_noise(const ErrorProbe& probe, TraceNoise noise) const {
  noise.fresh = fresh_noise(probe, noise.level);
  return noise;
}

Listener::Numbers Listener::sample() const {
  Numbers samples(traces_->receivers.size());
  traces_->sample(samples);
  return samples;
}

Listener::Numbers Listener::summed(Numbers numbers) const {
  comm_->start_all_reduce(std::span(numbers), MPI_SUM).wait();
  return numbers;
}

Listener::Numbers Listener::by_receiver(const Numbers& own) const {
  Numbers all(receivers_);
  for (std::size_t i = 0; i < own.size(); ++i) all[traces_->receivers[i]] = own[i];
  return summed(std::move(all));
}

// Noise gathers in some places, so what a receiver hears at its own counts if that is more.
void Listener::measure_levels(const ErrorProbe& probe, TraceNoise& noise) const {
  const auto late = std::span(heard_).subspan(heard_.size() / 2);
  Numbers here(traces_->receivers.size());
  for (const Heard& heard : late) {
    for (std::size_t i = 0; i < here.size(); ++i) {
      here[i] += square(heard.samples[i]) / static_cast<double>(late.size());
    }
  }
  Numbers around(here.size());
  std::vector<Numbers> draws;
  for (int shift = 0; shift < kShifts; ++shift) {
    for_each_array(probe, [](auto values, const auto& /*part*/, auto /*place*/) {
      constexpr double kNeverRepeats = 0.381966;
      const auto by = static_cast<std::int64_t>(kNeverRepeats * static_cast<double>(values.size()));
      std::rotate(values.begin(), values.begin() + by, values.end());
    });
    auto& samples = draws.emplace_back(sample());
    for (std::size_t i = 0; i < here.size(); ++i) {
      samples[i] *= heard_.back().scale;
      around[i] += square(samples[i]) / kShifts;
    }
  }
  for (std::size_t i = 0; i < here.size(); ++i) {
    here[i] = std::max(here[i], around[i]);
    for (Numbers& draw : draws) draw[i] *= around[i] > 0 ? std::sqrt(here[i] / around[i]) : 0;
  }
  noise.level = by_receiver(here);
  noise.independent_receivers = independent_receivers(draws);
}

// Two draws at n independent receivers have a squared cosine of 1 / n. At one place they have 1.
double Listener::independent_receivers(const std::vector<Numbers>& draws) const {
  Numbers products;
  for (const Numbers& a : draws) {
    for (const Numbers& b : draws)
      products.push_back(std::inner_product(a.begin(), a.end(), b.begin(), 0.0));
  }
  products = summed(products);
  const auto product = [&](std::size_t a, std::size_t b) { return products[a * draws.size() + b]; };
  double sizes = 0;
  double overlaps = 0;
  for (std::size_t a = 0; a < draws.size(); ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      sizes += product(a, a) * product(b, b);
      overlaps += square(product(a, b));
    }
  }
  return std::isfinite(sizes / overlaps)
             ? std::min(sizes / overlaps, static_cast<double>(receivers_))
             : 1;
}

// A trace that reads a force or a derivative hears its own step's noise at full strength, long
// before that has become an error in the state. Each kick gives one sample of it.
Listener::Numbers Listener::fresh_noise(const ErrorProbe& probe, const Numbers& levels) const {
  const auto heard_in = [&](int kicks) {
    Numbers squares(traces_->receivers.size());
    for (int kick = 0; kick < kicks; ++kick) {
      const double scale = 1 / std::sqrt(probe.kick() * kicks);
      const auto samples = sample();
      for (std::size_t i = 0; i < squares.size(); ++i) squares[i] += square(samples[i] * scale);
    }
    return by_receiver(squares);
  };
  Numbers fresh = heard_in(kFewKicks);
  // The errors of half of the run lie in the average sample.
  double over_the_rest = 0;
  for (std::size_t i = 0; i < fresh.size(); ++i) {
    if (fresh[i] > 0)
      over_the_rest += fresh[i] / levels[i] / (static_cast<double>(probe.last_step) / 2);
  }
  over_the_rest /= static_cast<double>(receivers_);
  if (over_the_rest > 1) probe.stop_shaping();
  if (over_the_rest > 1.0 / 8) fresh = heard_in(kManyKicks);
  // Shaping gets finer as a long run goes on.
  for (double& level : fresh) level *= kFreshSlack * (probe.shapes() ? 2 : 1);
  return fresh;
}

double Listener::radians_a_step() const {
  Numbers sums(2);
  for (std::size_t n = heard_.size() / 2; n + 1 < heard_.size(); ++n) {
    for (std::size_t i = 0; i < heard_[n].samples.size(); ++i) {
      sums[0] += square(heard_[n + 1].samples[i] - heard_[n].samples[i]);
      sums[1] += square(heard_[n].samples[i]);
    }
  }
  sums = summed(sums);
  return sums[1] > 0 ? std::min(std::sqrt(sums[0] / sums[1]), 1.0) : 0;
}

// Doubling and negating are exact, so linear samples follow them but for the last bits of a sum.
std::optional<std::vector<bool>> Listener::arrays_read(const ErrorProbe& probe) const {
  const auto first = sample();
  for_each_array(probe, [](auto values, const auto& /*part*/, auto /*place*/) {
    for (auto& value : values) value *= -2;
  });
  auto before = sample();
  const bool follows = std::ranges::equal(first, before, [](double once, double twice) {
    return std::abs(twice + 2 * once) <= 1e-4 * std::abs(once);
  });
  Numbers found;
  for (std::size_t array = 0; array < heard_.back().squares.size(); ++array) {
    for_each_array(probe, [&](auto values, const auto& /*part*/, auto place) {
      if (place == array) std::ranges::fill(values, 0);
    });
    found.push_back(std::exchange(before, sample()) == before ? 0 : 1);
  }
  found.push_back(follows && sum_of_squares(before, 1) == 0 ? 0 : 1);
  found = summed(found);
  if (found.back() > 0) return {};
  return std::vector<bool>(found.begin(), found.end() - 1);
}

// The arrays have far more samples than the traces, so their growth is known far better.
double Listener::growth(const std::vector<bool>& read) const {
  const auto mean_squares = [&](std::size_t first, std::size_t end) {
    Numbers means(read.size());
    for (auto n = first; n < end; ++n) {
      for (std::size_t place = 0; place < means.size(); ++place) {
        means[place] += heard_[n].squares[place] / static_cast<double>(end - first);
      }
    }
    return summed(means);
  };
  const auto early = mean_squares(heard_.size() / 4, heard_.size() / 2);
  const auto late = mean_squares(heard_.size() / 2, heard_.size());
  double most = 0;
  for (std::size_t place = 0; place < read.size(); ++place) {
    if (read[place] && late[place] > 0)
      most = std::max(most, std::log2(late[place] / early[place]));
  }
  return std::min(most, 2.0);
}

// One mode among millions hides in the noise for thousands of steps, so it is kicked by itself.
Drift Listener::drift(const ErrorProbe& probe, const Numbers& rms, const std::vector<bool>& read,
                      double white_energy, Kick kind, bool rough) const {
  const int sign = kind == Kick::mean ? 1 : -1;
  // Each array gets a kick of another size, or two time levels would cancel.
  double kick = 1;
  double nodes = 1;
  for_each_array(probe, [&]<class T>(std::span<T> values, const auto& part, auto place) {
    for_each_node(values, part.box, sign, [&](T& value, double factor) {
      value = static_cast<T>(factor * kick * rms[place]);
    });
    kick += std::numbers::sqrt2;
    if (read[place]) nodes = std::max(nodes, static_cast<double>(volume(part.grid)));
  });
  const auto first = sample();
  Numbers heights(kDriftSteps + 1);
  for (int step = 0; step <= kDriftSteps; ++step) {
    const auto which = kind == Kick::mean ? round_step(step, probe.last_step) : std::nullopt;
    if (step > 0) probe.step(which, rough);
    for_each_array(probe, [&](auto values, const auto& part, auto place) {
      if (!read[place] || rms[place] == 0) return;
      double sum = 0;
      for_each_node(values, part.box, sign, [&](double value, double by) { sum += value * by; });
      heights[step] += std::pow(sign, step) * sum / rms[place];
    });
  }
  heights = summed(heights);
  double braking = 0;
  for (int step = 1; step < kDriftSteps; ++step) {
    braking =
        std::max(braking, std::abs(heights[step + 1] - 2 * heights[step] + heights[step - 1]));
  }
  const double speed = std::abs(heights.back() - heights.front()) / kDriftSteps;

  auto rates = sample();
  for (std::size_t i = 0; i < rates.size(); ++i) {
    rates[i] = square((rates[i] - first[i]) / kDriftSteps / std::sqrt(white_energy)) / nodes;
  }
  return {by_receiver(rates), speed > 0 ? std::min(speed / braking, kForEver) : 0};
}

}  // namespace sbx::run
