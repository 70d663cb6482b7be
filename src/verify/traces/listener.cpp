#include "verify/traces/listener.hpp"

#include <algorithm>
#include <cmath>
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

using base::square;

/// Calls `work(values, array)` for each protected array that is no mere output.
void for_each_array(const ErrorProbe& probe, const auto& work) {
  probe.state->for_each([&](auto values, std::size_t array) {
    if (probe.outputs[array] == 0) work(values, array);
  });
}

double sum_of_squares(const auto& values, double scale) {
  return std::transform_reduce(values.begin(), values.end(), 0.0, std::plus{},
                               [=](double value) { return square(value * scale); });
}

}  // namespace

void Listener::hear(const ErrorProbe& probe, std::int64_t age, double error_energy) {
  if (age == 1) heard_.clear();
  if (!(error_energy > 0)) return;
  Heard& heard = heard_.emplace_back(
      Heard{sample(), Numbers(probe.state->size()), 1 / std::sqrt(error_energy)});
  for (double& value : heard.samples) value *= heard.scale;
  for_each_array(probe, [&](auto values, auto array) {
    heard.squares[array] = sum_of_squares(values, heard.scale);
  });
}

// A steady drift has four times the squares at twice the age. What stands still has the same.
bool Listener::hears_drift() const {
  const auto late = std::span(heard_).subspan(heard_.size() / 2);
  const auto early = std::span(heard_).first(heard_.size() / 2).subspan(heard_.size() / 4);
  double excess = 0;
  for (std::size_t i = 0; i < traces_->receivers.size(); ++i) {
    double mean = 0;
    for (const Heard& heard : late) mean += heard.samples[i] / static_cast<double>(late.size());
    excess += square(mean);
    for (const Heard& heard : early)
      excess -= 2 * square(heard.samples[i]) / static_cast<double>(early.size());
  }
  return summed({excess})[0] > 0;
}

std::optional<TraceNoise> Listener::study(const ErrorProbe& probe) {
  if (heard_.empty()) return {};
  TraceNoise noise{.age_steps = 0.75 * static_cast<double>(heard_.size()),
                   .radians_a_step = radians_a_step()};
  noise.mean = noise.shortest_wave = {Numbers(receivers_)};
  measure_levels(probe, noise);
  const auto read = arrays_read(probe);
  if (!read) return {};
  noise.growth = growth(*read);
  noise.fresh = fresh_noise(probe, noise.level);
  const auto total = [](const Numbers& list) { return std::reduce(list.begin(), list.end()); };
  const double all = total(noise.level) + total(noise.fresh) + noise.growth + noise.radians_a_step;
  return std::isfinite(all) ? std::optional(noise) : std::nullopt;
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
    for_each_array(probe, [](auto values, auto /*array*/) {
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
  for_each_array(probe, [](auto values, auto /*array*/) {
    for (auto& value : values) value *= -2;
  });
  auto before = sample();
  const bool follows = std::ranges::equal(first, before, [](double once, double twice) {
    return std::abs(twice + 2 * once) <= 1e-4 * std::abs(once);
  });
  Numbers found;
  for (std::size_t array = 0; array < heard_.back().squares.size(); ++array) {
    for_each_array(probe, [&](auto values, auto place) {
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

}  // namespace sbx::run
