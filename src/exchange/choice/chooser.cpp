#include "exchange/choice/chooser.hpp"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace sbx::exchange {
namespace {

/// A hiccup makes the link look slow, and the first timing has no steps to check it against.
double best_of_two(LinkTimer& timer) {
  const double first = timer.seconds_per_byte();
  return std::min(first, timer.seconds_per_byte());
}

}  // namespace

Chooser::Chooser(Context& context, LinkTimer link_timer)
    : context_(&context),
      link_timer_(std::move(link_timer)),
      policy_(best_of_two(link_timer_)),
      log_(context.comm.rank()) {
  context.setting = policy_.setting();
}

void Chooser::end_step() {
  Observation step = std::exchange(context_->meter, {}).step;
  step.step_s = std::exchange(watch_, {}).seconds();
  step.solver_s = step.least_solver_s = step.step_s - step.idle_s - step.work_s;
  // Negated, so that the largest is the least. A rank that never uses the link says nothing of it.
  for (double* least : {&step.idle_s, &step.least_solver_s}) {
    *least = step.bytes_raw > 0 ? -*least : std::numeric_limits<double>::lowest();
  }
  ++steps_done_;
  if (steps_to_skip_ > 0) {
    --steps_to_skip_;
    return;
  }
  if (step_ >= 1 && step_ <= kMeasuredSteps) steps_[step_ - 1] = std::bit_cast<Figures>(step);
  if (step_ == kMeasuredSteps) share();
  if (++step_ == kRoundSteps) {
    decide();
    step_ = 0;
  }
}

void Chooser::share() {
  for (std::size_t i = 0; i < shared_.size(); ++i) {
    std::ranges::sort(steps_, {}, [i](const Figures& figures) { return figures[i]; });
    shared_[i] = steps_[kMeasuredSteps / 2][i];
  }
  own_solver_s_ = std::bit_cast<Observation>(shared_).solver_s;
  sharing_ = context_->comm.start_all_reduce(std::span<double>(shared_), MPI_MAX);
}

void Chooser::decide() {
  sharing_.wait();
  auto seen = std::bit_cast<Observation>(shared_);
  seen.idle_s = -seen.idle_s;
  seen.least_solver_s = -seen.least_solver_s;
  std::optional<double> link_s_per_byte;
  if (policy_.wants_link_timed(seen)) link_s_per_byte = link_timer_.seconds_per_byte();
  log_.write(context_->first_step + steps_done_, policy_.setting(), seen,
             link_s_per_byte.has_value());
  policy_.observe(seen, link_s_per_byte);
  context_->setting = policy_.setting();
  if (context_->setting.relief) find_slow_machines(seen);
  steps_to_skip_ = policy_.rounds_to_skip() * std::int64_t{kRoundSteps};
}

void Chooser::find_slow_machines(const Observation& seen) {
  const auto& [rank, machines] = context_->placement;
  auto& slow = context_->slow_machines;
  // Without a clear answer the last one stands, since a change costs histories.
  if (!is_slow(seen.solver_s, seen)) return;
  slow.assign(std::ranges::max(machines) + 1, 0);
  slow[machines[rank]] = is_slow(own_solver_s_, seen) ? 1 : 0;
  context_->comm.start_all_reduce(std::span<int>(slow), MPI_MAX).wait();
}

}  // namespace sbx::exchange
