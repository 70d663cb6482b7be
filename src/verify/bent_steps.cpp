#include "verify/bent_steps.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>
#include <vector>

#include "verify/identity.hpp"
#include "verify/local_terms.hpp"

namespace sbx::run {
namespace {

/// An iteration need not converge on copies, so each local bend takes real steps to confirm.
constexpr int kMostFalseAlarms = 16;
/// So many of the steps that may be bent on a few nodes get real steps too.
constexpr std::size_t kMostLocalLooks = 8;

/// Measures a step from rest, and from one probe in two sizes.
class Bends {
 public:
  // The higher size is that of a source which is not spread out. `float` would drown a term over
  // it.
  Bends(const LocalSteps& steps, double amplitude) : steps_(&steps), low_(amplitude) {
    const Trial& trial = steps.trial();
    probe_norm_ = std::sqrt(static_cast<double>(volume(trial.state()[0].grid)));
    high_ = low_ * power_of_two_above(probe_norm_) * (trial.subject().precision > 1e-10 ? 4 : 256);
  }

  [[nodiscard]] double low() const { return low_; }
  [[nodiscard]] double high() const { return high_; }

  /// This rank's part.
  Swept locally(std::int64_t n, double amplitude) {
    steps_->load_probe(amplitude);
    const auto digest = steps_->take(amplitude, [&] { steps_->trial().step(n); }).digest;
    if (!last_ || last_->digest != digest)
      last_ = {.digest = digest, .projection = steps_->projection_of_digested()};
    return *last_;
  }

  /// As a share of what round-off goes with: all nodes, or only those that the sources reach.
  /// The sizes are powers of two, so a linear step leaves no round-off at any other.
  [[nodiscard]] double of(const Projection& rest, const Projection& low,
                          const Projection& high) const {
    return bend_of(rest, low, high) / (probe_norm_ + std::sqrt(low.squares + rest.squares) / low_);
  }
  [[nodiscard]] double of_few_nodes(const Projection& rest, const Projection& low,
                                    const Projection& high) const {
    return bend_of(rest, low, high) / (1 + kLastDigits * std::sqrt(rest.squares) / low_);
  }

  /// By real steps. A source's round-off may lie wherever it has reached.
  [[nodiscard]] bool is_bent_locally(std::int64_t n, double share) const {
    Trial& trial = steps_->trial();
    steps_->load_probe(0);
    trial.step(n);
    const double of_source = kLastDigits * share * amplitude_in_energy(*steps_) / low_;
    const StateCopy rest = trial.copy_state();
    double amplitude = 0;
    const auto take = [&](double factor) {
      std::optional<StateCopy> other;
      for (const double size : {factor * low_, factor * high_}) {
        if (size > factor * low_) other.emplace(trial.copy_state());
        steps_->load_probe(size);
        trial.step(n);
        rest.merge_with_state([=](double value, double source) { return (value - source) / size; });
      }
      amplitude = amplitude_in_energy(*steps_);
      other.value().add_to_state(-1);
      rest.merge_with_state([=](double bend, double source) {
        return source != 0 && std::abs(bend) <= of_source ? 0 : bend;
      });
    };
    take(1);
    return has_local_term(*steps_, share * amplitude, take);
  }

  [[nodiscard]] double by_real_steps(std::int64_t n) const {
    std::vector<Projection> results;
    for (const double amplitude : {0.0, low_, high_}) {
      steps_->load_probe(amplitude);
      steps_->trial().step(n);
      results.push_back(steps_->projection_of_digested());
    }
    sum_over_ranks(*steps_->trial().subject().comm, results);
    return of(results[0], results[1], results[2]);
  }

 private:
  /// Of `round_off_share`: a source takes the round-off of only a few operations.
  static constexpr double kLastDigits = 0.125;

  [[nodiscard]] double bend_of(const Projection& rest, const Projection& low,
                               const Projection& high) const {
    return std::abs((low.sum - rest.sum) / low_ - (high.sum - rest.sum) / high_);
  }

  const LocalSteps* steps_;
  double low_;
  double high_ = 0;
  double probe_norm_ = 0;
  std::optional<Swept> last_;
};

}  // namespace

std::optional<std::int64_t> find_bent_step(const LocalSteps& steps,
                                           std::span<const std::int64_t> kinds,
                                           std::int64_t typical, double amplitude) {
  const Subject& subject = steps.trial().subject();
  Bends bends(steps, amplitude);
  const auto high = steps.take_each(kinds.size(), [&](std::size_t n) {
    return bends.locally(static_cast<std::int64_t>(n), bends.high());
  });
  std::set known{std::pair(kinds[typical], high[typical].digest)};
  std::vector<std::int64_t> odd;
  for (std::int64_t n = 0; n < std::ssize(kinds); ++n) {
    if (known.emplace(kinds[n], high[n].digest).second) odd.push_back(n);
  }
  const auto of_odd = [&](double size) {
    return steps.take_each(odd.size(), [&](std::size_t i) { return bends.locally(odd[i], size); });
  };
  const auto rest = of_odd(0);
  const auto low = of_odd(bends.low());

  const double share = std::max(round_off_share(subject.precision), 1e-8);
  double most = share;
  const auto is_bend = [&](double bend) { return subject.comm->any(bend > most); };
  std::optional<std::int64_t> first;
  std::vector<std::int64_t> suspects;
  int false_alarms = 0;
  for (std::size_t i = 0; i < odd.size() && !first; ++i) {
    const Projection& loud = high[odd[i]].projection;
    if (bends.of_few_nodes(rest[i].projection, low[i].projection, loud) > share)
      suspects.push_back(odd[i]);
    if (false_alarms >= kMostFalseAlarms ||
        !is_bend(bends.of(rest[i].projection, low[i].projection, loud)))
      continue;
    if (false_alarms++ == 0) most = std::fmax(most, 16 * bends.by_real_steps(typical));
    if (is_bend(bends.by_real_steps(odd[i]))) first = odd[i];
  }
  // If a later suspect is bent, those that were passed over may be too.
  subject.comm->broadcast(suspects, 0);
  const std::size_t looks = std::min(suspects.size(), kMostLocalLooks);
  for (std::size_t look = 0, unseen = 0; look < looks; ++look) {
    const std::size_t i = look * (suspects.size() - 1) / std::max<std::size_t>(looks - 1, 1);
    if (suspects[unseen] == first || bends.is_bent_locally(suspects[i], share))
      return suspects[unseen];
    unseen = i + 1;
  }
  return first;
}

}  // namespace sbx::run
