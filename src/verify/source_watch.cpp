#include "verify/source_watch.hpp"

#include <algorithm>
#include <cmath>
#include <set>

#include "comm/late_sum.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

/// A stop waits for one batch. A `sources` that must rewind to go back does so once for each.
constexpr std::int64_t kBatch = 16;
/// Of a mark, in which each source's peak is about 1. The whole list lets a thousand times more
/// pass, and only the last digits of a double from another CPU stay under this.
constexpr double kSameShare = 1e-11;

/// Evenly over the stored steps, and evenly over those of them in which a source fired.
std::set<std::int64_t> sample_of(std::span<const double> sums) {
  constexpr std::int64_t kEach = 128;
  std::vector<std::int64_t> firing;
  for (std::int64_t n = 0; n < std::ssize(sums); ++n) {
    if (sums[n] != 0) firing.push_back(n);
  }
  std::set<std::int64_t> steps;
  for (std::int64_t i = 0; i < kEach; ++i) {
    steps.insert(i * std::ssize(sums) / kEach);
    if (!firing.empty()) steps.insert(firing[i * std::ssize(firing) / kEach]);
  }
  return steps;
}

}  // namespace

SourceWatch::SourceWatch(const Subject& subject, const Identity& stored,
                         std::int64_t restored_steps)
    : subject_(&subject),
      restored_steps_(restored_steps),
      marks_(stored.scales),
      sources_(stored.scales.size()),
      stored_sums_(recall_steps(subject, stored)),
      first_(restored_steps),
      agreed_end_(std::min(restored_steps + kBatch, subject.last_step)),
      listed_end_(agreed_end_) {
  if (subject.comm->rank() == 0) {
    stored_sums_.resize(stored.projected_steps);
    auto steps = sample_of(std::span(stored_sums_).first(restored_steps));
    // Test steps take these.
    steps.insert({stored.typical_step, stored.source_step.value_or(0)});
    for (std::int64_t n = first_; n < agreed_end_; ++n) steps.insert(n);
    sample_.assign(steps.begin(), steps.end());
  }
  subject.comm->broadcast(sample_, 0);
}

bool SourceWatch::has_stored_sample(Trial& trial) {
  reduction_ = {};
  listed_end_ = agreed_end_;
  extremes_.clear();
  trial.list_sources(
      [this](std::int64_t n, std::span<const double> amplitudes) { note(n, amplitudes); }, sample_);
  subject_->comm->start_all_reduce(std::span(extremes_), MPI_MAX).wait();
  return do_extremes_meet();
}

bool SourceWatch::has_stored_step(std::int64_t n) {
  // A second pass has gone back.
  if (n < first_) first_ = agreed_end_ = listed_end_ = n;
  first_ = n;
  if (listed_end_ == agreed_end_ && agreed_end_ - n <= comm::kStepsOfSlack) list_batch();
  if (n < agreed_end_) return true;
  reduction_.wait();
  agreed_end_ = listed_end_;
  return do_extremes_meet();
}

void SourceWatch::list_batch() {
  const auto end = std::min(listed_end_ + kBatch, subject_->last_step);
  if (end == listed_end_) return;
  reduction_ = {};
  extremes_.clear();
  for (; listed_end_ < end; ++listed_end_) note(listed_end_, sources_aside(*subject_, listed_end_));
  reduction_ = subject_->comm->start_all_reduce(std::span(extremes_), MPI_MAX);
}

void SourceWatch::note(std::int64_t n, std::span<const double> amplitudes) {
  const Projection mark = marks_.of(amplitudes);
  const double margin = kSameShare * std::sqrt(mark.squares);
  double least = mark.sum - margin;
  double most = mark.sum + margin;
  if (!stored_sums_.empty()) {
    least = std::max(least, stored_sums_.at(n));
    most = std::min(most, stored_sums_.at(n));
  }
  const bool is_sound = amplitudes.size() == sources_ && std::isfinite(mark.sum + margin);
  extremes_.insert(extremes_.end(), {is_sound ? least : HUGE_VAL, is_sound ? -most : HUGE_VAL});
}

bool SourceWatch::do_extremes_meet() const {
  for (std::size_t i = 0; i < extremes_.size(); i += 2) {
    if (!(extremes_[i] <= -extremes_[i + 1])) return false;
  }
  return true;
}

}  // namespace sbx::run
