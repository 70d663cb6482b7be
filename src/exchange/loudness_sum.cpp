#include "exchange/loudness_sum.hpp"

namespace sbx::exchange {

using codec::Loudness;

static_assert(comm::kStepsOfSlack <= Loudness::kPeriod);

Loudness* LoudnessSum::loudness_of(Use use) const {
  const auto& coders = context_->accounts[use.plan].holdings.coders;
  return coders ? coders->loudness(use.index) : nullptr;
}

void LoudnessSum::end_step() {
  if (context_->aside || !context_->most_of_field) return;
  if (!context_->compresses() || !context_->has_noise()) return forget();
  for (const Use use : context_->uses) {
    if (context_->accounts[use.plan].has_loudness) uses_.insert(use);
  }
  const auto step = context_->lossy_steps_in_a_row++;
  if (step % Loudness::kPeriod == comm::kStepsOfSlack) finish();
  if (step % Loudness::kPeriod != 0 || uses_.empty()) return;

  finish();
  summed_.assign(uses_.begin(), uses_.end());
  std::vector<double> shares;
  for (const Use use : summed_) {
    Loudness* loudness = loudness_of(use);
    const auto own = loudness != nullptr ? loudness->take() : Loudness::Squares();
    shares.insert(shares.end(), own.begin(), own.end());
  }
  sum_.emplace(*comm_, shares);
  if (step == 0) finish();
}

void LoudnessSum::forget() {
  for (const Use use : std::exchange(uses_, {})) {
    if (Loudness* loudness = loudness_of(use)) loudness->forget();
  }
  summed_.clear();
  context_->lossy_steps_in_a_row = 0;
}

void LoudnessSum::finish() {
  if (!sum_) return;
  const auto totals = sum_->totals();
  for (std::size_t i = 0; i < summed_.size(); ++i) {
    if (Loudness* loudness = loudness_of(summed_[i]))
      loudness->note({totals[2 * i], totals[2 * i + 1]});
  }
  sum_.reset();
}

}  // namespace sbx::exchange
