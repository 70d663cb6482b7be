#include "verify/sweep.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "verify/certificates.hpp"
#include "verify/first_calls.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kMostOrders = 8;
constexpr std::size_t kKindsBetweenReplays = 16;

/// The calls that may have made an exchange only to keep its result. Such a call sends what no
/// earlier one has, or else makes more exchanges than a later one. The others are left to
/// `first_calls`, if there are any.
std::vector<std::int64_t> steps_to_repeat(std::span<const Swept> swept, FirstCalls* first_calls) {
  std::vector<std::uint64_t> fewest_from(swept.size() + 1, UINT64_MAX);
  for (auto n = std::ssize(swept) - 1; n >= 0; --n)
    fewest_from[n] = std::min(fewest_from[n + 1], swept[n].exchanges);
  std::map<std::uint64_t, std::int64_t> models{{swept[0].sent ^ swept[0].order, 0}};
  std::vector<std::int64_t> steps;
  for (std::int64_t n = 1; n < std::ssize(swept); ++n) {
    const auto [model, is_new] = models.try_emplace(swept[n].sent ^ swept[n].order, n);
    if (is_new || swept[n].exchanges > fewest_from[n]) {
      steps.push_back(n);
    } else if (first_calls != nullptr) {
      first_calls->note_model(n, model->second);
    }
  }
  return steps;
}

/// Holds each step to the exchanges of its first call in this process.
class RepeatedCalls {
 public:
  using Call = std::function<exchange::Echo(std::int64_t, const LocalSteps::Compare&)>;

  RepeatedCalls(const LocalSteps& steps, Call call)
      : steps_(&steps), call_(std::move(call)), orders_(steps.trial().subject().last_step) {}

  exchange::Echo operator()(std::int64_t n) {
    const exchange::Echo echo = call_(n, [&](const auto& first, const auto& second) {
      if (first.exchanges != second.exchanges) changed_ = std::min(changed_, n);
    });
    if (steps_->most_exchanges() == 0) return echo;
    if (FirstCalls* calls = steps_->trial().subject().first_calls)
      calls->note_call(n, steps_->trial().exchanger().exchanges());
    if (std::exchange(orders_[n], echo.order).value_or(echo.order) != echo.order)
      changed_ = std::min(changed_, n);
    return echo;
  }

  /// A step that keeps what it received leaves that exchange out from then on. Some of `swept` may
  /// be an earlier start's.
  void repeat(std::span<const Swept> swept) {
    const auto steps = steps_to_repeat(swept, steps_->trial().subject().first_calls);
    const auto again = steps_->take_each(steps.size(), [&](std::size_t i) {
      if (!orders_[steps[i]]) (*this)(steps[i]);
      return Swept{.order = (*this)(steps[i]).order};
    });
    for (std::size_t i = 0; i < steps.size(); ++i) {
      if (again[i].order != swept[steps[i]].order) changed_ = std::min(changed_, steps[i]);
    }
    require_same_exchanges();
  }

  void require_same_exchanges() const {
    const auto n = steps_->trial().subject().comm->all_reduce(changed_, MPI_MIN);
    if (n == INT64_MAX) return;
    steps_->remove_log();  // Or else the mended program would be held to it.
    refuse_kept_exchange(n);
  }

 private:
  const LocalSteps* steps_;
  Call call_;
  std::vector<std::optional<std::uint64_t>> orders_;
  std::int64_t changed_ = INT64_MAX;
};

}  // namespace

Sweep::Sweep(LocalSteps& steps, const LocalSteps::Step& load, double amplitude,
             const LocalSteps::Step& take_real_step)
    : steps_(&steps) {
  Trial& trial = steps.trial();
  const comm::Communicator& comm = *trial.subject().comm;
  const std::int64_t count = trial.subject().last_step;
  std::uint64_t sent = 0;
  RepeatedCalls take(steps, [&](std::int64_t n, const LocalSteps::Compare& compare) {
    const exchange::Echo echo = steps.call(n, load, amplitude, compare);
    sent = Certificates::key_of(echo.digest, comm.rank());
    return steps.with_state(echo);
  });
  const auto total = [&](Projection projection) {
    sum_over_ranks(comm, std::span(&projection, 1));
    return projection;
  };
  const auto agree = [](const Projection& again, const Projection& first) {
    return !differ(again.sum, first.sum, kReplayShare * std::sqrt(first.squares));
  };
  const auto first_step = [&] {
    take(0);
    return total(steps.projection());
  };

  // A copy may move stale padding to where it is read. Unlike a clock's pulse, that happens again.
  Projection before;
  const auto copies_repeat = [&] {
    before = first_step();
    return agree(first_step(), before);
  };
  const bool bears_copies = copies_repeat();
  take.require_same_exchanges();
  if (!bears_copies) {
    take_real_step();
    if (copies_repeat()) refuse_hidden_state();
    steps.limit_local_exchanges(0);
    if (steps.has_outputs()) before = first_step();
  }

  std::optional<Swept> last;
  std::vector<std::optional<std::uint64_t>> own_digests(count);
  const auto swept = steps.take_each(count, [&](std::size_t n) {
    const exchange::Echo echo = take(static_cast<std::int64_t>(n));
    own_digests[n] = echo.digest;
    const bool is_like_last = last && last->digest == echo.digest;
    last = {echo.digest, echo.order,
            is_like_last ? last->projection : steps.projection_of_digested(), sent, echo.exchanges};
    return *last;
  });
  std::ranges::transform(swept, std::back_inserter(projections_), &Swept::projection);
  take.repeat(swept);

  std::map<std::uint64_t, std::size_t> known;
  std::set<std::uint64_t> known_orders;
  kind_of_.resize(count);
  for (std::int64_t n = count - 1; n >= 0; --n) {
    const auto [kind, is_new] = known.try_emplace(swept[n].digest, kinds_.size());
    if (is_new) kinds_.push_back(n);
    kind_of_[n] = kind->second;
    if (orders_.size() < kMostOrders && known_orders.insert(swept[n].order).second)
      orders_.push_back(n);
  }

  // A clock has now run past whatever it set off.
  std::int64_t unrepeated = -1;
  for (std::size_t kind = 0; kind < kinds_.size(); ++kind) {
    if (std::popcount(kind) > 1 && kind % kKindsBetweenReplays != 0) continue;
    const std::uint64_t digest = take(kinds_[kind]).digest;
    if (own_digests[kinds_[kind]].value_or(digest) != digest)
      unrepeated = std::max(unrepeated, kinds_[kind]);
    if (!agree(total(steps.projection_of_digested()), projections_[kinds_[kind]]))
      refuse_hidden_state();
  }
  unrepeated = comm.all_reduce(unrepeated, MPI_MAX);
  if (unrepeated >= 0) unrepeated_step_ = unrepeated;
  // Steps of one kind may treat an output otherwise, as a running mean's do.
  if (steps.has_outputs() && !agree(first_step(), before)) refuse_hidden_state();
}

std::vector<std::int64_t> Sweep::first_of_each_kind() const {
  std::vector<std::int64_t> firsts(kinds_.size());
  for (auto n = std::ssize(kind_of_) - 1; n >= 0; --n) firsts[kind_of_[n]] = n;
  return firsts;
}

// Batches grow, since the first judgements may end the search, or show that an array is an output.
std::optional<std::vector<std::int64_t>> Sweep::sort_without_sources(std::int64_t typical,
                                                                     const Judge& judge) const {
  if (kinds_.size() == 1) return std::vector{typical};
  Trial& trial = steps_->trial();
  std::map<std::uint64_t, std::int64_t> known;
  std::vector<std::int64_t> sorted;
  while (sorted.size() < kinds_.size()) {
    const auto left = std::span(kinds_).subspan(sorted.size());
    std::vector batch{typical};
    std::copy_n(left.begin(), std::min(left.size(), 3 * sorted.size() + 2),
                std::back_inserter(batch));
    const auto swept = steps_->take_each(batch.size(), [&](std::size_t i) {
      steps_->load_probe(steps_->loud());
      return Swept{steps_->take(steps_->loud(), [&] { trial.step(batch[i]); }).digest};
    });
    known[swept[0].digest] = typical;
    for (std::size_t i = 1; i < batch.size(); ++i) {
      if (!known.contains(swept[i].digest)) {
        const auto stand_in = judge(batch[i]);
        if (!stand_in) return {};
        known[swept[i].digest] = *stand_in;
      }
      sorted.push_back(known[swept[i].digest]);
    }
  }
  return sorted;
}

}  // namespace sbx::run
