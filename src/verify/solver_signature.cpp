#include "verify/solver_signature.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <memory>
#include <optional>
#include <utility>

#include "base/checksum.hpp"
#include "base/square.hpp"
#include "verify/certificates.hpp"
#include "verify/colour_marks.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

using base::square;

/// With fewer, a node's answers may all be small by chance, while their round-off is not.
constexpr std::uint64_t kDraws = 4;

enum Seed : std::uint8_t { first_draw = 16, halves = 98, last_digits = 99 };

struct Probe {
  double amplitude = 0;
  /// If there is one, only this `half` of its nodes is probed, and the other arrays are at rest.
  std::optional<std::size_t> array{};
  bool half = false;
  /// If so, the unmarked arrays are at rest, and a second step shows what the first left in them.
  bool takes_two_steps = false;

  [[nodiscard]] bool covers(std::uint64_t bits) const { return (bits >> 63 != 0) == half; }
};

/// Equal bits settle a resume, so they also let another shot's marks serve this one.
struct CertifiedMarks {
  static constexpr const char* kName = "marks";
  static constexpr Scope kScope = Scope::rank;

  std::vector<double> answers;
  std::vector<double> receivers;  ///< Empty if they sample probes.
  std::int64_t probes = 0;        ///< Those that have been marked so far.
  static auto fields(auto& s) { return std::tie(s.answers, s.receivers, s.probes); }
};

/// This rank's samples of one test state, and the round-off of each.
struct Heard {
  std::vector<double> samples;
  std::vector<double> round_off;
};

/// Each line is a stretch of one list of noise, so it loads about as fast as a copy.
void add_quick_probe(State& state, std::span<const double> sizes, double amplitude) {
  constexpr std::int64_t kStarts = 4099;
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    if (sizes[array] == 0) return;
    std::vector<T> noise(kStarts + state[array].box.extent[2]);
    for (std::int64_t i = 0; T & value : noise)
      value = static_cast<T>(amplitude * sizes[array] * weight_of(bits_at(array, i++)) / 2);
    for_each_line(state[array], std::ssize(values), [&](auto place, auto node, auto length) {
      const auto line = values.subspan(place, length);
      std::transform(line.begin(), line.end(), &noise[bits_at(first_draw, node) % kStarts],
                     line.begin(), std::plus{});
    });
  });
}

class Experiment {
 public:
  Experiment(const Subject& subject, const Recipe& recipe, std::span<const double> sizes)
      : subject_(&subject),
        recipe_(&recipe),
        sizes_(sizes),
        tiling_(*subject.comm, *subject.state) {}

  [[nodiscard]] Marks blank_answers() const {
    return {"sbx.identity.probes", tiling_.portion(), 2 * std::ssize(probes())};
  }
  [[nodiscard]] Marks blank_receivers() const {
    return {"sbx.identity.receivers", {*subject_->comm, recipe_->receivers}, 2};
  }
  [[nodiscard]] const std::string& item_of(std::int64_t tile) const {
    return (*subject_->state)[tiling_.array_of(tile)].item;
  }

  /// Digests of the step's answers and of the receivers' samples. They do not depend on the boxes,
  /// unless the step takes the lossy routes.
  [[nodiscard]] std::array<std::uint64_t, 2> take_bits(Trial& trial) const;
  /// This rank's share of those.
  [[nodiscard]] std::array<std::uint64_t, 2> take_own_bits(Trial& trial) const;
  /// There are none if the step has no such route.
  [[nodiscard]] std::optional<std::array<std::uint64_t, 2>> take_bits_by_lossy_routes(
      Trial& trial) const {
    std::optional<std::array<std::uint64_t, 2>> bits;
    trial.exchanger().by_lossy_routes([&] { bits = take_bits(trial); }, true);
    return bits;
  }
  /// After that: whether the receivers read nothing but the arrays that are probed.
  [[nodiscard]] bool samples_only_probes(Trial& trial) const;
  /// Those of the answers, and those of the receivers.
  [[nodiscard]] std::pair<Marks, Marks> mark_answers(Trial& trial) const;
  /// Those of one probe's answers. It adds each draw to `heard`, unless the recipe is `by_colours`.
  /// See `mark_by_colours` for `tries_star` and the result.
  bool mark_probe(Trial& trial, std::size_t number, Marks& answers, std::vector<Heard>& heard,
                  bool tries_star = false) const;
  [[nodiscard]] std::vector<Probe> probes() const;
  /// The receivers' alone, if the recipe `samples_probes`. It takes no step.
  [[nodiscard]] Marks mark_samples_of_probes(Trial& trial) const;

 private:
  [[nodiscard]] bool counts(std::size_t array) const {
    return sizes_[array] > 0 && recipe_->outputs[array] != 1;
  }
  template <class Work>
  void for_each_value(std::uint64_t seed, const Work& work) const;
  /// Leaves what the step makes of the probe in the state.
  void answer(Trial& trial, const Probe& probe, std::uint64_t draw, bool twin) const;
  /// Per `unit` of the state.
  [[nodiscard]] std::vector<double> sample(const Trial& trial, double unit) const;
  /// Leaves each node's norm over the draws in the state, and returns the round-off of one draw.
  /// Both are per unit of the probe. It adds each draw to `heard`.
  StateCopy take_norms(Trial& trial, const Probe& probe, std::vector<Heard>& heard) const;
  void mark_norms(const StateCopy& round_off, const Probe& probe, Marks& marks,
                  std::size_t number) const;
  [[nodiscard]] Marks mark_receivers(std::span<const Heard> heard) const;

  const Subject* subject_;
  const Recipe* recipe_;
  std::span<const double> sizes_;
  Tiling tiling_;
};

/// Replaces each value by `work(value, array, bits)`.
template <class Work>
void Experiment::for_each_value(std::uint64_t seed, const Work& work) const {
  State& state = *subject_->state;
  state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
    if (!counts(array)) return;
    for_each_node(values, state[array], seed, [&](T& value, std::uint64_t bits, auto /*node*/) {
      value = static_cast<T>(work(static_cast<double>(value), array, bits));
    });
  });
}

// A linear step gets half the nodes of one array at a time. All else then holds only what the step
// moves there, with no value of its own to hide that. Any other step gets all, at each size.
std::vector<Probe> Experiment::probes() const {
  std::vector<Probe> all;
  for (const double rung : recipe_->rungs) {
    if (!recipe_->linear) all.push_back({rung});
    for (std::size_t array = 0; recipe_->linear && array < sizes_.size(); ++array) {
      if (counts(array)) all.insert(all.end(), {{rung, array, false}, {rung, array, true}});
    }
  }
  if (recipe_->takes_two_steps)
    all.push_back({.amplitude = recipe_->rungs.front(), .takes_two_steps = true});
  return all;
}

// The twin of a step that is not linear gets other last digits, as it may on another CPU.
void Experiment::answer(Trial& trial, const Probe& probe, std::uint64_t draw, bool twin) const {
  recipe_->from_start ? subject_->initial->put_back() : trial.load_rest();
  std::vector<double> sizes(sizes_.size());
  for (std::size_t array = 0; array < sizes.size(); ++array) {
    const bool rests = probe.takes_two_steps ? recipe_->outputs[array] == Recipe::kUnmarked
                                             : probe.array.value_or(array) != array;
    sizes[array] = rests ? 0 : sizes_[array];
  }
  if (trial.exchanger().takes_lossy_routes()) {
    add_quick_probe(trial.state(), sizes, probe.amplitude);
  } else {
    trial.add_probe(sizes, probe.amplitude, first_draw + draw);
  }
  if (const auto array = probe.array) {
    State& state = *subject_->state;
    state.visit(*array, [&, size = twin ? kTwinSize : 1]<class T>(std::span<T> values) {
      for_each_node(
          values, state[*array], halves, [&](T& value, std::uint64_t bits, auto /*node*/) {
            value = static_cast<T>(value * size * static_cast<double>(probe.covers(bits)) + 0.0);
          });
    });
  } else if (twin) {
    for_each_value(last_digits + draw, [](double value, std::size_t /*array*/, auto bits) {
      return value * (1 + kLastDigit * weight_of(bits));
    });
  }
  trial.step(recipe_->step);
  if (probe.takes_two_steps) trial.step(recipe_->step);
}

std::array<std::uint64_t, 2> Experiment::take_own_bits(Trial& trial) const {
  std::array<std::uint64_t, 2> digests{};
  const auto mix = [](std::uint64_t name, double value) {
    // A sum that is taken in another order may give a zero of the other sign.
    return scramble(name + std::bit_cast<std::uint64_t>(value + 0.0));
  };
  std::vector<Probe> whole;
  for (const double rung : recipe_->rungs) whole.push_back({rung});
  if (recipe_->takes_two_steps) whole.push_back(probes().back());
  for (std::uint64_t turn = 0; const Probe& probe : whole) {
    answer(trial, probe, 0, false);
    const auto samples = recipe_->receivers > 0 ? trial.sample() : std::vector<double>();
    for (std::size_t i = 0; i < samples.size(); ++i)
      digests[1] ^= mix(scramble((turn << 32) + subject_->solver->traces.receivers[i]), samples[i]);
    ++turn;
    if (trial.exchanger().takes_lossy_routes()) {
      trial.state().for_each([&](auto values, std::size_t array) {
        const auto name = Certificates::key_of(turn, array, trial.state()[array].box.origin);
        if (counts(array)) digests[0] ^= base::checksum(std::as_bytes(values), name);
      });
      continue;
    }
    for_each_value(turn, [&](double value, std::size_t array, std::uint64_t bits) {
      digests[0] ^= mix(scramble(bits + array), value);
      return value;
    });
  }
  return digests;
}

std::array<std::uint64_t, 2> Experiment::take_bits(Trial& trial) const {
  auto digests = take_own_bits(trial);
  subject_->comm->start_all_reduce(std::span<std::uint64_t>(digests), MPI_BXOR).wait();
  return digests;
}

bool Experiment::samples_only_probes(Trial& trial) const {
  subject_->state->for_each([&](auto values, std::size_t array) {
    if (counts(array)) std::ranges::fill(values, 0);
  });
  const bool silent = std::ranges::all_of(trial.sample(), [](double value) { return value == 0; });
  return subject_->comm->all_reduce(silent ? 1 : 0, MPI_MIN) == 1;
}

std::vector<double> Experiment::sample(const Trial& trial, double unit) const {
  auto samples = recipe_->receivers > 0 ? trial.sample() : std::vector<double>();
  for (double& value : samples) value /= unit;
  return samples;
}

// The draws round alike, so the first one's twin stands for all.
StateCopy Experiment::take_norms(Trial& trial, const Probe& probe,
                                 std::vector<Heard>& heard) const {
  State& state = *subject_->state;
  const auto draw = [&](std::uint64_t number, bool twin) {
    const double amplitude = probe.amplitude * (twin && probe.array ? kTwinSize : 1);
    answer(trial, probe, number, twin);
    auto samples = sample(trial, amplitude);
    state.for_each([&]<class T>(std::span<T> values, std::size_t array) {
      const double unit = counts(array) ? 1 / amplitude / sizes_[array] : 0;
      for (T& value : values) value = static_cast<T>(value * unit);
    });
    return samples;
  };
  auto apart = draw(0, true);
  std::optional other(trial.copy_state());
  const auto first = draw(0, false);
  std::ranges::transform(apart, first, apart.begin(), std::minus{});
  heard.push_back({first, apart});
  // As an optional, GCC 15 would take it for uninitialised.
  auto norms = std::make_unique<StateCopy>(trial.copy_state());
  other->add_to_state(-1);
  other.reset();
  StateCopy round_off = trial.copy_state();
  for (std::uint64_t number = 1; number < kDraws; ++number) {
    if (number > 1) norms = std::make_unique<StateCopy>(trial.copy_state());
    heard.push_back({draw(number, false), apart});
    norms->merge_with_state([](double a, double b) { return std::sqrt(a * a + b * b); });
    norms.reset();
  }
  if (const auto array = probe.array) {
    // A probed node's own value may cancel in its answer, while its round-off does not.
    constexpr double kOwnSquares = kDraws * 0.15 * 0.15;
    state.visit(*array, [&]<class T>(std::span<T> values) {
      for_each_node(values, state[*array], halves, [&](T& norm, std::uint64_t bits, auto /*node*/) {
        const double own = kOwnSquares * static_cast<double>(probe.covers(bits));
        norm = static_cast<T>(std::sqrt(square(static_cast<double>(norm)) + own));
      });
    });
  }
  return round_off;
}

void Experiment::mark_norms(const StateCopy& round_off, const Probe& probe, Marks& marks,
                            std::size_t number) const {
  const double floor = Levels::floor(subject_->precision);
  const auto floored = [=](double norm) { return std::sqrt(norm * norm + floor * floor); };
  const auto wanted = [this](std::size_t array) {
    return counts(array) && recipe_->outputs[array] != Recipe::kUnmarked;
  };
  const MarkSigns signs(*recipe_, 2 * number);
  const auto levels = tiling_.sum<3>(wanted, [=](double norm, double weight) {
    const double value = std::sqrt(std::sqrt(floored(norm)));
    return std::array{signs.on(weight) * value, value, value * value};
  });
  // By the level's slope. The norm is rounded too, each time that a draw is added to it.
  round_off.merge_with_state([=, precision = subject_->precision](double norm, double error) {
    const double whole = floored(norm);
    const double slope =
        std::sqrt(std::sqrt(whole)) * (norm + std::abs(error)) / (Levels::kRoot * whole * whole);
    return slope * std::sqrt(square(error) + square(precision * norm) / 2);
  });
  const auto noises = tiling_.sum<2>(wanted, [](double noise, double /*weight*/) {
    return std::array{noise * noise, std::abs(noise)};
  });
  // Several coefficients then act in turn, each with its last digit.
  const double digits = (probe.takes_two_steps ? 8 : 1) * kLastDigit;
  for (std::size_t i = 0; i < levels.size(); ++i) {
    const auto [scattered, plain, squares] = levels[i];
    Levels{scattered, plain, squares, noises[i][0], noises[i][1]}.put(marks, i, 2 * number, digits);
  }
}

bool Experiment::mark_probe(Trial& trial, std::size_t number, Marks& answers,
                            std::vector<Heard>& heard, bool tries_star) const {
  const Probe probe = probes()[number];
  if (!recipe_->by_colours() || !probe.array) {
    mark_norms(take_norms(trial, probe, heard), probe, answers, number);
  } else if (!probe.half) {
    return mark_by_colours(trial, *recipe_, sizes_, *probe.array, tries_star, answers, 2 * number);
  }
  return tries_star;
}

std::pair<Marks, Marks> Experiment::mark_answers(Trial& trial) const {
  Marks answers = blank_answers();
  std::vector<Heard> heard;
  for (std::size_t number = 0; number < probes().size(); ++number)
    mark_probe(trial, number, answers, heard);
  return {std::move(answers),
          recipe_->samples_probes ? mark_samples_of_probes(trial) : mark_receivers(heard)};
}

Marks Experiment::mark_samples_of_probes(Trial& trial) const {
  const auto of_probe = [&](std::uint64_t draw, double amplitude) {
    trial.load_rest();
    trial.add_probe(sizes_, amplitude, first_draw + draw);
    return sample(trial, amplitude);
  };
  std::vector<Heard> heard;
  for (std::uint64_t draw = 0; draw < kDraws && recipe_->receivers > 0; ++draw) {
    const double amplitude = recipe_->rungs.front();
    auto& [samples, apart] =
        heard.emplace_back(Heard{of_probe(draw, amplitude), of_probe(draw, kTwinSize * amplitude)});
    std::ranges::transform(apart, samples, apart.begin(), std::minus{});
  }
  return mark_receivers(heard);
}

Marks Experiment::mark_receivers(std::span<const Heard> heard) const {
  std::vector<Contribution<4>> ears;
  for (const auto receiver : subject_->solver->traces.receivers) {
    if (recipe_->receivers > 0) ears.push_back({receiver});
  }
  for (std::uint64_t turn = 0; const Heard& one : heard) {
    for (std::size_t i = 0; i < ears.size(); ++i) {
      auto& [first, second, noise, squares] = ears[i].sums;
      first += weight_of(scramble(turn + 1)) * one.samples[i];
      second += weight_of(scramble(turn + 2)) * one.samples[i];
      noise += square(one.round_off[i]);
      squares += square(one.samples[i]);
    }
    turn += 2;
  }

  Marks receivers = blank_receivers();
  for (std::size_t i = 0; const auto& sums : add_up(*subject_->comm, receivers.portion(), ears)) {
    const auto [first, second, noise, squares] = sums;
    const double scale = std::sqrt(squares);
    const double round_off = 2 * kSigmas * (std::sqrt(noise) + subject_->precision * scale);
    receivers.put(i, 0, {first, round_off, scale});
    receivers.put(i++, 1, {second, round_off, scale});
  }
  return receivers;
}

/// A change of the step adds up over all steps.
double harmless_in_each_step(const Subject& subject) {
  return subject.tolerance / 4 /
         static_cast<double>(std::max(subject.last_step, subject.budget_steps));
}

}  // namespace

SolverSignature::SolverSignature(Trial& trial, Recipe recipe, std::vector<double> sizes,
                                 bool for_a_store)
    : recipe_(std::move(recipe)), sizes_(std::move(sizes)) {
  const Subject& subject = trial.subject();
  recipe_.receivers = count_receivers(subject);
  const Experiment experiment(subject, recipe_, sizes_);
  const auto take_bits = [&] {
    const auto bits = experiment.take_bits(trial);
    recipe_.step_bits = bits[0];
    recipe_.receiver_bits = bits[1];
    if (!for_a_store) recipe_.receivers = 0;
    recipe_.samples_probes =
        recipe_.linear && (recipe_.receivers == 0 || experiment.samples_only_probes(trial));
  };
  trial.stage_on_any_boxes("bits", take_bits, recipe_.step_bits, recipe_.receiver_bits,
                           recipe_.receivers, recipe_.samples_probes);
  step_bits_ = recipe_.step_bits;
  recipe_.style = Recipe::kOwnSigns | (recipe_.samples_probes ? Recipe::kByColours : 0);
  if (recipe_.linear) {
    take_certified_marks(trial);
  } else {
    std::tie(answers_, receivers_) = experiment.mark_answers(trial);
  }
}

// Each array's marks are certified as they come, since a machine may be lost before the last.
void SolverSignature::take_certified_marks(Trial& trial) {
  const Subject& subject = trial.subject();
  const Experiment experiment(subject, recipe_, sizes_);
  const auto key = Certificates::key_of(step_key(), subject.precision, recipe_.style,
                                        recipe_.samples_probes ? 0 : recipe_.receiver_bits);
  const auto probes = experiment.probes();
  answers_ = experiment.blank_answers();
  receivers_ = experiment.blank_receivers();
  std::int64_t done = 0;
  if (auto found = subject.certificates->find<CertifiedMarks>(key)) {
    answers_.numbers() = std::move(found->answers);
    receivers_.numbers() = std::move(found->receivers);
    done = subject.comm->all_reduce(found->probes, MPI_MIN);
  }
  if (!recipe_.samples_probes) {
    if (done > 0) return;
    std::tie(answers_, receivers_) = experiment.mark_answers(trial);
    return subject.certificates->issue(
        key, CertifiedMarks{answers_.numbers(), receivers_.numbers(), std::ssize(probes)});
  }
  bool tries_star = trial.has_short_route() && trial.exchanger().compresses();
  for (std::vector<Heard> unused; done < std::ssize(probes);) {
    tries_star = experiment.mark_probe(trial, done++, answers_, unused, tries_star);
    if (done == std::ssize(probes) || !probes[done].half)
      subject.certificates->issue(key, CertifiedMarks{answers_.numbers(), {}, done});
  }
  receivers_ = experiment.mark_samples_of_probes(trial);
}

std::uint64_t SolverSignature::step_key() const {
  return Certificates::key_of(step_bits_, recipe_.step, recipe_.rungs, recipe_.outputs,
                              recipe_.takes_two_steps, sizes_);
}

SolverSignature::SolverSignature(const Subject& subject, Recipe recipe, std::vector<double> sizes)
    : recipe_(std::move(recipe)), sizes_(std::move(sizes)), step_bits_(recipe_.step_bits) {
  const Experiment experiment(subject, recipe_, sizes_);
  answers_ = experiment.blank_answers();
  receivers_ = experiment.blank_receivers();
  for (Marks* marks : {&answers_, &receivers_}) marks->recall(*subject.checkpointer);
}

bool SolverSignature::is_finite(const Subject& subject) {
  return subject.comm->all(
      std::ranges::all_of(answers_.numbers(), [](double number) { return std::isfinite(number); }));
}

Recipe SolverSignature::keep(checkpoint::Checkpointer& checkpointer) {
  for (Marks* marks : {&answers_, &receivers_}) marks->keep(checkpointer);
  recipe_.is_kept = true;
  return recipe_;
}

std::string SolverSignature::compare(Trial& trial, const RouteBits& known) {
  return compare_answers(trial, count_receivers(trial.subject()) == recipe_.receivers, known);
}

std::string SolverSignature::compare_step(Trial& trial, const RouteBits& known) {
  return compare_answers(trial, false, known);
}

std::uint64_t SolverSignature::share_of_route_bits(Trial& trial) const {
  const Experiment experiment(trial.subject(), recipe_, sizes_);
  std::uint64_t bits = 0;
  trial.exchanger().by_lossy_routes([&] { bits = experiment.take_own_bits(trial)[0]; }, true);
  return bits;
}

// A body may have moved a receiver, which the next start must still see.
RouteBits SolverSignature::take_route_bits(Trial& trial, std::uint64_t layout) const {
  const auto bits = Experiment(trial.subject(), recipe_, sizes_).take_bits_by_lossy_routes(trial);
  return bits ? RouteBits{layout, bits->at(0), has_same_receivers_ ? bits->at(1) : 0} : RouteBits{};
}

std::string SolverSignature::compare_answers(Trial& trial, bool with_receivers,
                                             const RouteBits& known) {
  const Subject& subject = trial.subject();
  Recipe recipe = recipe_;
  const Experiment experiment(subject, recipe, sizes_);
  const auto bits = known.layout != 0 ? experiment.take_bits_by_lossy_routes(trial) : std::nullopt;
  was_known_by_route_ =
      bits && bits->at(0) == known.step && (!with_receivers || bits->at(1) == known.receivers);
  if (was_known_by_route_) return "";

  const auto [step_bits, receiver_bits] = experiment.take_bits(trial);
  has_same_receivers_ = with_receivers || receiver_bits == recipe_.receiver_bits;
  if (!with_receivers) recipe.receivers = 0;
  if (step_bits == step_bits_ && (!with_receivers || receiver_bits == recipe_.receiver_bits))
    return "";

  const auto [answers, receivers] = experiment.mark_answers(trial);
  if (const auto tile =
          answers_.departure_of_levels(*subject.comm, answers, harmless_in_each_step(subject)))
    return fmt::format("{} (in {})", kOtherAnswer, experiment.item_of(*tile));
  if (with_receivers) {
    if (const auto moved =
            receivers_.departure(*subject.comm, receivers, harmless_once(subject.tolerance)))
      return fmt::format("{} (number {})", kOtherSamples, *moved);
  }
  step_bits_ = step_bits;
  return "";
}

}  // namespace sbx::run
