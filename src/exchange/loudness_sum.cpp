#include "exchange/loudness_sum.hpp"

namespace sbx::exchange {

using codec::Loudness;

static_assert(Loudness::kLifetime == Loudness::kPeriod + comm::kStepsOfSlack);

Loudness* LoudnessSum::loudness_of(Use use) const {
  const auto& coders = context_->accounts[use.plan].holdings.coders;
  return coders ? coders->loudness(use.index) : nullptr;
}

void LoudnessSum::end_step() {
  if (context_->aside) return;
  const auto step = context_->steps_ended;
  const bool is_known = measured_ && step > *measured_ && step < *measured_ + Loudness::kLifetime;
  const bool measures = !is_known || Loudness::is_measured_in(step);
  if (measures || step >= measured_.value_or(0) + comm::kStepsOfSlack) finish();
  if (!measures || !context_->compresses()) return;

  uses_.clear();
  std::vector<double> shares;
  for (const Use use : context_->uses) {
    const Account& account = context_->accounts[use.plan];
    const auto found = account.uses.find(use.index);
    if (!account.has_loudness || found == account.uses.end() || found->second.noise.empty())
      continue;
    uses_.push_back(use);
    Loudness* loudness = loudness_of(use);
    const auto own = loudness != nullptr ? loudness->take() : Loudness::Squares();
    shares.insert(shares.end(), own.begin(), own.end());
  }
  if (uses_.empty()) return;
  measured_ = step;
  sum_.emplace(*comm_, shares);
  if (!is_known) finish();
}

void LoudnessSum::finish() {
  if (!sum_) return;
  const auto totals = sum_->totals();
  for (std::size_t i = 0; i < uses_.size() && measured_; ++i) {
    if (Loudness* loudness = loudness_of(uses_[i]))
      loudness->set(*measured_, {totals[2 * i], totals[2 * i + 1]});
  }
  sum_.reset();
}

}  // namespace sbx::exchange
