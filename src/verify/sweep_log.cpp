#include "verify/sweep_log.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>
#include <utility>

#include "base/checksum.hpp"
#include "pulse/pulse.hpp"
#include "verify/certificates.hpp"
#include "verify/identity.hpp"

namespace sbx::run {
namespace {

constexpr std::size_t kStepsInANote = 16;
constexpr std::size_t kMostSamples = 16;

struct Record {
  Swept swept;
  std::uint64_t checksum = 0;
};

std::uint64_t checksum_of(const Swept& swept, std::uint64_t seed) {
  return base::checksum(std::as_bytes(std::span(&swept, 1)), seed);
}

bool is_same(const Swept& a, const Swept& b) {
  return a.digest == b.digest && a.order == b.order &&
         !differ(a.projection.sum, b.projection.sum,
                 kReplayShare * std::sqrt(a.projection.squares));
}

std::uint64_t kind_of(const Swept& swept) {
  return Certificates::key_of(swept.boxes, swept.digest, swept.order, swept.sent, swept.exchanges);
}

}  // namespace

std::vector<Swept> sweep_range(const comm::Communicator& comm, std::size_t first, std::size_t end,
                               const SweepStep& step) {
  std::vector<std::uint64_t> digests;
  std::vector<std::uint64_t> orders;
  std::vector<Projection> projections;
  std::vector<double> parts;
  for (std::size_t i = first; i < end; ++i) {
    const Swept own = step(i);
    digests.insert(digests.end(), {own.digest, own.sent});
    // The bits of a size have its order.
    orders.insert(orders.end(),
                  {own.order, own.exchanges, std::bit_cast<std::uint64_t>(own.parts.largest)});
    parts.insert(parts.end(), own.parts.sums.begin(), own.parts.sums.end());
    projections.push_back(own.projection);
  }
  comm.start_all_reduce(std::span(digests), MPI_BXOR).wait();
  comm.start_all_reduce(std::span(orders), MPI_MAX).wait();
  sum_over_ranks(comm, projections);
  std::vector<Swept> totals(projections.size());
  for (std::size_t i = 0; i < totals.size(); ++i) {
    totals[i] = {digests[2 * i], orders[3 * i], projections[i], digests[2 * i + 1],
                 orders[3 * i + 1]};
    totals[i].parts.largest = std::bit_cast<double>(orders[3 * i + 2]);
  }
  if (std::ranges::all_of(totals, [](const Swept& one) { return one.parts.largest == 0; }))
    return totals;
  comm.start_all_reduce(std::span(parts), MPI_SUM).wait();
  for (std::size_t i = 0; i < totals.size(); ++i)
    std::copy_n(&parts[i * StepParts::kCount], StepParts::kCount, totals[i].parts.sums.begin());
  return totals;
}

SweepLog::SweepLog(const comm::Communicator& comm, std::filesystem::path file, std::uint64_t key,
                   std::uint64_t job, std::uint64_t boxes)
    : comm_(&comm),
      path_(comm.rank() == 0 ? std::move(file) : ""),
      key_(key),
      job_(job),
      boxes_(boxes) {
  std::ifstream old(path_, std::ios::binary);
  Record record;
  while (old.read(reinterpret_cast<char*>(&record), sizeof record) &&
         record.checksum == checksum_of(record.swept, key + noted_.size())) {
    noted_.push_back(record.swept);
  }
  const bool has_ended = record.checksum == checksum_of(record.swept, ~key);
  if (has_ended && (job == 0 || record.swept.digest != job)) noted_.clear();
  comm.broadcast(noted_, 0);
  cut(noted_.size());
  const auto first_moved =
      std::ranges::find_if(noted_, [=](const Swept& swept) { return swept.boxes != boxes; });
  if (first_moved == noted_.end()) return;
  moved_ = noted_;
  noted_.erase(first_moved, noted_.end());
}

std::vector<Swept> SweepLog::take(Trial& trial, std::size_t count, const SweepStep& step) {
  // The file's later lists may depend on the boxes in any way.
  if (moved_.size() > count) {
    moved_.resize(count);
    shorten_file(count);
  }
  while (noted_.size() < moved_.size()) take_more(trial, moved_.size(), step);
  moved_ = {};
  stand_ins_ = {};
  const auto known = std::min(count, noted_.size() - used_);
  if (known > 0 && !repeats(known, step)) cut(used_);
  const bool leaves_steps_out = used_ == 0 && !noted_.empty();
  const auto end = used_ + count;
  while (noted_.size() < end) take_more(trial, count, step);
  const auto results = std::span(noted_).subspan(std::exchange(used_, end), count);
  if (leaves_steps_out) {
    const auto most = std::ranges::max(results, {}, &Swept::calls).calls;
    if (std::cmp_less(most, count)) tested_calls_ = most;
  }
  return {results.begin(), results.end()};
}

void SweepLog::take_more(Trial& trial, std::size_t count, const SweepStep& step) {
  const auto first = noted_.size() - used_;
  std::vector<std::size_t> chosen;
  std::vector<std::size_t> stand_ins;
  for (std::size_t i = first; i < count && chosen.size() < kStepsInANote; ++i) {
    stand_ins.push_back(
        moved_.empty() ? i : stand_ins_.try_emplace(kind_of(moved_[i]), i).first->second);
    if (stand_ins.back() == i) chosen.push_back(i);
  }
  const auto taken =
      sweep_range(*comm_, 0, chosen.size(), [&](std::size_t i) { return step(chosen[i]); });
  // A later start must meet such a step itself.
  const bool is_odd =
      !trial.changed_bytes().empty() || !trial.read_series().empty() || trial.read_erased_frame();
  if (comm_->any(is_odd)) remove();
  auto next = taken.begin();
  for (std::size_t i = first; const std::size_t stand_in : stand_ins) {
    Swept swept = stand_in == i ? *next++ : noted_[stand_in];
    swept.calls = moved_.empty() ? trial.steps_taken() : moved_[i].calls;
    swept.boxes = boxes_;
    write(noted_.size(), swept, key_ + noted_.size());
    noted_.push_back(swept);
    ++i;
  }
  if (!path_.empty() && file_.flush()) pulse::judging(0, std::ssize(noted_), std::ssize(noted_));
}

// Evenly over all of them, and over those that differ from the one before, as where a source fires.
bool SweepLog::repeats(std::size_t count, const SweepStep& step) const {
  const auto noted = std::span(noted_).subspan(used_, count);
  std::vector<std::size_t> changes{0};
  for (std::size_t i = 1; i < count; ++i) {
    if (!is_same(noted[i], noted[i - 1])) changes.push_back(i);
  }
  const auto each = std::min(kMostSamples, count / kMostSamples + 1);
  std::set<std::size_t> sample;
  for (std::size_t i = 1; i < 2 * each; i += 2)
    sample.insert({i * count / (2 * each), changes[i * changes.size() / (2 * each)]});
  const bool all_same = std::ranges::count_if(sample, [&](std::size_t i) {
                          return is_same(sweep_range(*comm_, i, i + 1, step)[0], noted[i]);
                        }) == std::ssize(sample);
  return comm_->all_reduce(all_same ? 1 : 0, MPI_MIN) == 1;
}

void SweepLog::note_end() {
  if (job_ == 0) return remove();
  write(used_, {.digest = job_}, ~key_);
  file_.flush();
  noted_ = {};
}

void SweepLog::remove() {
  file_.close();
  std::error_code ignored;
  std::filesystem::remove(std::exchange(path_, {}), ignored);
}

void SweepLog::cut(std::size_t count) {
  noted_.resize(count);
  shorten_file(count);
}

void SweepLog::shorten_file(std::size_t count) {
  std::error_code ignored;
  std::filesystem::resize_file(path_, count * sizeof(Record), ignored);
}

void SweepLog::write(std::size_t place, const Swept& swept, std::uint64_t seed) {
  if (path_.empty()) return;
  if (!file_.is_open())
    file_.open(path_, std::ios::binary | std::ios::out |
                          (place > 0 || !moved_.empty() ? std::ios::in : std::ios::trunc));
  const Record record{swept, checksum_of(swept, seed)};
  file_.seekp(static_cast<std::streamoff>(place * sizeof record));
  file_.write(reinterpret_cast<const char*>(&record), sizeof record);
}

}  // namespace sbx::run
