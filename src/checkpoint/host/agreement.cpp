#include "checkpoint/host/agreement.hpp"

#include <algorithm>
#include <utility>

namespace sbx::checkpoint {
namespace {

/// Long enough for a reduction to end unnoticed, and short enough to stop promptly.
constexpr double kRound_s = 0.1;
/// The more ranks, the later the last one comes. So a round may last that much longer, to give it a
/// few steps. See journal/no-step-waits-for-a-sum.md.
constexpr double kRoundForEachRank_s = kRound_s / 8;
constexpr double kLongestRound_s = 3;
constexpr double kAmpleSteps = 4;

}  // namespace

void Agreement::propose(const Proposal& proposal, double now_s) {
  const double step_s = steps_taken_ > 0 ? (now_s - proposed_s_) / steps_taken_ : kRound_s;
  const auto real = [](auto value) { return static_cast<double>(value); };
  values_ = {real(proposal.save),        real(proposal.stop), real(proposal.halt),
             real(proposal.saved_count), proposal.ratio,      step_s,
             real(proposal.restart),     real(proposal.hurry)};
  request_ = comm_->start_all_reduce(std::span(values_), MPI_MAX);
  proposed_s_ = now_s;
  has_saved_ = false;
  steps_in_proposal_ = std::exchange(steps_taken_, 0);
}

std::optional<Proposal> Agreement::step() {
  if (idle() || ++steps_taken_ < steps_per_round_) return std::nullopt;
  request_.wait();
  const Proposal agreed{
      values_[0] > 0 && !has_saved_,         values_[1] > 0, values_[6] > 0, values_[2] > 0,
      static_cast<std::int64_t>(values_[3]), values_[4],     values_[7] > 0};
  step_s_ = values_[5];
  timed_steps_ += steps_in_proposal_;
  timed_s_ += steps_in_proposal_ * step_s_;
  const double longest_s = std::min(kRoundForEachRank_s * comm_->size(), kLongestRound_s);
  const double steps = std::max(kRound_s / step_s_, std::min(longest_s / step_s_, kAmpleSteps));
  steps_per_round_ = static_cast<int>(std::clamp<double>(steps, 1, most_steps_per_round_));
  values_.clear();
  return agreed;
}

void Agreement::finish() {
  request_.wait();
  values_.clear();
}

}  // namespace sbx::checkpoint
