#include "verify/local_signature.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "base/checksum.hpp"
#include "record/nodes.hpp"
#include "verify/amplitudes.hpp"

namespace sbx::run {
namespace {

template <class T>
bool all_finite(std::span<T> values) {
  int outside = 0;
  for (const T value : values) outside |= std::abs(value) <= std::numeric_limits<T>::max() ? 0 : 1;
  return outside == 0;
}

std::uint64_t digest_of(const auto& values) {
  return base::checksum(std::as_bytes(std::span(values)));
}

}  // namespace

std::uint64_t digest_of_own_boxes(State& state) {
  std::uint64_t digest = 0;
  for (std::size_t array = 0; array < state.size(); ++array) {
    const Part& part = state[array];
    digest = scramble(digest + digest_of(std::array{part.grid, part.box.origin, part.box.extent}));
  }
  return digest;
}

std::uint64_t digest_of_boxes(const Subject& subject) {
  if (subject.boxes) return *subject.boxes;
  return subject.comm->all_reduce(digest_of_own_boxes(*subject.state), MPI_SUM);
}

LocalSigner::LocalSigner(Trial& trial, const Identity& identity, std::int64_t exchanges)
    : trial_(&trial),
      identity_(&identity),
      recipe_(&identity.recipe.value()),
      exchanges_(exchanges),
      steps_(trial, identity, findings_, exchanges) {}

bool LocalSigner::exchanges_only_the_state() {
  if (!take(0, Reply::echo)) is_void_ = true;
  return total() != 0;
}

// A rank maps its state and what it receives to its next state and what it sends. Each of the two
// inputs is taken with the other at 0, so that neither can round the other's part away.
std::uint64_t LocalSigner::step() {
  take(recipe_->rungs.front(), Reply::zeros);
  take(recipe_->rungs.front(), Reply::noise);
  // Only this gives exchanges with different units their own sizes.
  take(recipe_->rungs.front(), Reply::echo);
  return total();
}

// A real step has just answered the recipe's probe.
std::uint64_t LocalSigner::problem() {
  const Subject& subject = trial_->subject();
  add(digest_of(subject.solver->traces.receivers));
  subject.initial->put_back();
  add(trial_->state().digest());
  take(identity_->amplitude, Reply::echo);
  add(digest_of(trial_->sample()));
  // From rest, no probe rounds a faint source away.
  if (identity_->by_amplitudes) take(0, Reply::echo, 1);
  // The local probe repeats, so a receiver might move to an equal value of it.
  trial_->load_rest();
  trial_->add_probe(identity_->sizes, 1);
  add(digest_of(trial_->sample()));
  return total();
}

std::uint64_t LocalSigner::linearity() {
  constexpr double kRise = 0x1p8;
  for (const double sources : {-1.0, 0.145898}) take(0, Reply::echo, sources);
  for (const double sources : {1.0, -1.0}) take(recipe_->rungs.front(), Reply::echo, sources);
  take(steps_.faint(), Reply::echo);
  take(steps_.loud(), Reply::echo);
  for (const int rung : {-2, -1, 3, 2, 1, 0})
    take(identity_->amplitude * std::pow(kRise, rung), Reply::echo);
  if (trial_->subject().solver->report) {
    // Its sum may be taken in another order each time.
    int exponent = 0;
    const double digits = std::round(0x1p10 * std::frexp(trial_->report().energy, &exponent));
    is_void_ |= !std::isfinite(digits);
    add(std::bit_cast<std::uint64_t>(digits) + static_cast<std::uint64_t>(exponent));
  }
  return total();
}

double LocalSigner::energy() {
  double sum = 0;
  steps_.load_probe(1);
  trial_->exchanger().locally(steps_.most_exchanges(), 1, [&] { sum = trial_->energy(); });
  return std::isfinite(sum) ? sum : 0;
}

bool LocalSigner::take(double amplitude, Reply reply, double sources) {
  const auto step = [&] {
    if (!identity_->by_amplitudes) return trial_->step(recipe_->step);
    std::vector<double> amplitudes(trial_->sources(0).size(), sources);
    for (std::size_t i = 0; i < amplitudes.size(); ++i) {
      // The weights show two sources that have changed places.
      amplitudes[i] *= std::abs(weight_of(scramble(i + 1))) / 2;
      if (i < identity_->scales.size())
        amplitudes[i] *= std::max(unit_of_scale(identity_->scales[i]), kLeastUnit);
    }
    trial_->advance(amplitudes);
  };
  exchange::Exchanger& exchanger = trial_->exchanger();
  steps_.load_probe(reply == Reply::noise ? 0 : amplitude);
  const double filler = reply == Reply::zeros ? 0 : amplitude;
  const auto from_rest = [&] { exchanger.expect_zeros(step); };
  const auto echo = amplitude == 0
                        ? exchanger.locally(exchanges_, 0, from_rest)
                        : exchanger.locally(exchanges_, filler, step, reply == Reply::echo);
  is_void_ |= !exchanger.uses().empty();
  add(scramble(echo.digest + 1) ^ echo.order);
  trial_->state().for_each([&](auto values, std::size_t array) {
    // Outputs, such as a running peak, need not repeat.
    if (recipe_->outputs[array] == 1) return;
    is_void_ |= !all_finite(values);
    add(digest_of(values));
  });
  return echo.silent;
}

void LocalSigner::add(std::uint64_t bits) { digest_ = scramble(digest_ + 1) ^ bits; }

std::uint64_t LocalSigner::total() {
  const comm::Communicator& comm = *trial_->subject().comm;
  add(digest_of_own_boxes(trial_->state()));
  std::array<std::uint64_t, 2> sums{scramble(digest_), is_void_ ? 1U : 0U};
  comm.start_all_reduce(std::span<std::uint64_t>(sums), MPI_SUM).wait();
  digest_ = 0;
  is_void_ = false;
  return sums[1] == 0 ? sums[0] : 0;
}

}  // namespace sbx::run
