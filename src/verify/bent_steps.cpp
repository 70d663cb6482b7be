#include "verify/bent_steps.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>
#include <vector>

#include "verify/identity.hpp"

namespace sbx::run {
namespace {

/// An iteration need not converge on copies, so each local bend takes real steps to confirm.
constexpr int kMostFalseAlarms = 16;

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

  /// As a share of what round-off goes with.
  [[nodiscard]] double of(const Projection& rest, const Projection& low,
                          const Projection& high) const {
    const double bend = (low.sum - rest.sum) / low_ - (high.sum - rest.sum) / high_;
    return std::abs(bend) / (probe_norm_ + std::sqrt(low.squares + rest.squares) / low_);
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

  double most = std::max(round_off_share(subject.precision), 1e-8);
  const auto is_bend = [&](double bend) { return subject.comm->any(bend > most); };
  int false_alarms = 0;
  for (std::size_t i = 0; i < odd.size() && false_alarms < kMostFalseAlarms; ++i) {
    if (!is_bend(bends.of(rest[i].projection, low[i].projection, high[odd[i]].projection)))
      continue;
    if (false_alarms++ == 0) most = std::fmax(most, 16 * bends.by_real_steps(typical));
    if (is_bend(bends.by_real_steps(odd[i]))) return odd[i];
  }
  return {};
}

}  // namespace sbx::run
