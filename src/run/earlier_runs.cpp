#include "run/earlier_runs.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <set>

#include "base/checksum.hpp"
#include "record/nodes.hpp"
#include "store/format/serial.hpp"

namespace sbx::run {
namespace {

/// A manifest has the details of so many of the first runs, and of the latest. Any other counts as
/// changed if it is worked out again.
constexpr std::size_t kDetailedRuns = 128;

struct Process {
  std::mutex mutex;
  std::vector<EndedRun> ended;
  /// For each pass, the first of those that is it or came after it.
  std::map<std::uint64_t, std::size_t> known_from;
};

/// Never destroyed, since a run may be static.
Process& process() {
  static auto* const one = new Process;
  return *one;
}

bool is_same_problem(const EarlierRun& a, const EarlierRun& b) {
  constexpr double kLastDigits = 1e-4;
  if (!a.details || !b.details) return false;
  const ProblemSummary& one = a.details->problem;
  const ProblemSummary& other = b.details->problem;
  const auto is_near = [](double x, double y) { return std::abs(x - y) <= kLastDigits; };
  return one.digest == other.digest && (one.boxes != other.boxes || one.inputs == other.inputs) &&
         std::ranges::equal(one.sums, other.sums, is_near);
}

bool counts(const EndedRun& now) { return !now.is_later && now.run.is_compared; }

/// Pairs the runs of two starts.
struct Pairing {
  Pairing(const std::vector<EarlierRun>& stored, const std::vector<EndedRun>& present) {
    std::map<std::uint64_t, const EarlierRun*> by_id;
    for (const EarlierRun& old : stored) by_id[old.pass_id] = &old;
    for (const EndedRun& now : present) {
      if (const auto old = by_id.extract(now.run.pass_id)) {
        pairs.emplace_back(old.mapped(), &now);
      } else {
        added.push_back(&now);
      }
    }
    for (const EarlierRun& old : stored) {
      if (!by_id.contains(old.pass_id)) continue;
      const auto now = std::ranges::find_if(added, [&](const EndedRun* one) {
        return (old.details && old.details->pass.run == one->store) ||
               (!one->is_later && is_same_problem(old, one->run));
      });
      if (now == added.end()) {
        missing.push_back(old);
      } else {
        pairs.emplace_back(&old, *now);
        added.erase(now);
      }
    }
  }

  std::vector<std::pair<const EarlierRun*, const EndedRun*>> pairs;
  std::vector<EarlierRun> missing;
  std::vector<const EndedRun*> added;
};

bool has_same_results(const EarlierRun& old, const EndedRun& now, bool is_extended) {
  if (old.pass_id == now.run.pass_id) return is_extended || old.steps == now.run.steps;
  // A scratch run is worked out again in each start.
  const RunDetails& then = old.details.value();
  return then.pass.run != now.store && !exceeds(then.loss, now.allowed) &&
         now.run.details.value().pass.steps_given_up <= then.pass.steps_given_up;
}

}  // namespace

ProblemSummary summary_of(const CheckRecord& record, const std::string& fingerprint, State& state) {
  const auto& outline = record.identity.outline;
  const Provenance& provenance = record.program.provenance;
  ProblemSummary summary{.digest = base::checksum(std::as_bytes(std::span(fingerprint))),
                         .boxes = provenance.boxes};
  for (const InputDigest& input : provenance.inputs)
    summary.inputs = scramble(summary.inputs + input.digest);
  const Sketch sketch = outline ? outline->sketch : state.sketch();
  if (outline) summary.digest += scramble(outline->kind) + outline->units;
  // Each row counts by its direction and the logarithm of its norm, so all changes are relative.
  for (std::size_t row = 0; row < sketch.arrays(); ++row) {
    const double norm = sketch.norm(row);
    if (!std::isnormal(norm)) continue;
    summary.sums[row % summary.sums.size()] += std::log(norm);
    for (std::size_t place = row; const double sum : sketch.sums(row))
      summary.sums[place++ % summary.sums.size()] += sum / norm;
  }
  return summary;
}

void EarlierRuns::find(const comm::Communicator& comm, std::uint64_t store, std::uint64_t pass_id) {
  std::vector<EndedRun> own;
  {
    const std::scoped_lock lock(process().mutex);
    own = process().ended;
    for (const auto& [id, place] : process().known_from) {
      if (id != pass_id) skipped_.push_back(id);
      for (std::size_t i = place; id == pass_id && i < own.size(); ++i) own[i].is_later = true;
    }
  }
  for (EndedRun& one : own) one.is_later |= one.outer_store == store;
  // The ranks may have been in different teams. Each round adds one team's runs.
  for (std::set stores{store};;) {
    std::erase_if(own, [&](const EndedRun& one) { return stores.contains(one.store); });
    const int root = comm.all_reduce(own.empty() ? comm.size() : comm.rank(), MPI_MIN);
    if (root == comm.size()) return;
    auto bytes = checkpoint::to_bytes(own);
    comm.broadcast(bytes, root);
    for (EndedRun& one : checkpoint::from_bytes<std::vector<EndedRun>>(bytes, "earlier runs")) {
      stores.insert(one.store);
      present_.push_back(std::move(one));
    }
  }
}

auto EarlierRuns::first_change(bool is_extended) const -> std::optional<Change> {
  if (!leeway_->earlier_runs) return change_since_0_5();
  const Pairing runs(*leeway_->earlier_runs, present_);
  for (const auto& [old, now] : runs.pairs) {
    if (old->is_compared && !has_same_results(*old, *now, is_extended)) return Change{now->folder};
  }
  // A start may skip runs, or add some. If it does both, one may stand in the other's place.
  const auto added =
      std::ranges::find_if(runs.added, [](const EndedRun* now) { return counts(*now); });
  if (added == runs.added.end() || std::ranges::none_of(runs.missing, &EarlierRun::is_compared))
    return {};
  for (const EndedRun* now : runs.added) {
    const auto had_its_folder = [&](const EarlierRun& old) {
      return old.is_compared && old.details &&
             old.details->folder == now->run.details.value().folder;
    };
    if (std::ranges::any_of(runs.missing, had_its_folder))
      return Change{now->folder, Change::Kind::other_run};
  }
  return Change{(*added)->folder, Change::Kind::other_folder};
}

// Such a store lists none. But any pass that a later release has begun is newer than its steps.
auto EarlierRuns::change_since_0_5() const -> std::optional<Change> {
  if (std::ranges::any_of(leeway_->inputs, &Input::is_scratch)) return {};
  for (const EndedRun& now : present_) {
    if (now.is_newer_than_0_5 && counts(now))
      return Change{now.folder, now.run.details.value().pass.steps_given_up == 0
                                    ? Change::Kind::other_folder
                                    : Change::Kind::other_steps};
  }
  return {};
}

bool EarlierRuns::has_erased_input() const {
  return std::ranges::any_of(present_, [this](const EndedRun& now) {
    return now.has_erased_frames &&
           std::ranges::count(leeway_->inputs, now.run.details.value().pass, &Input::pass) > 0;
  });
}

void EarlierRuns::adopt() {
  const auto stored = leeway_->earlier_runs.value_or(std::vector<EarlierRun>{});
  auto runs = Pairing(stored, present_).missing;
  for (const EndedRun& now : present_) {
    if (!now.is_later) runs.push_back(now.run);
  }
  std::set<std::uint64_t> rest(skipped_.begin(), skipped_.end());
  for (const EarlierRun& one : runs) rest.erase(one.pass_id);
  for (std::size_t i = kDetailedRuns; i + kDetailedRuns < runs.size(); ++i) runs[i].details.reset();
  for (const EndedRun& now : present_) rest.erase(now.run.pass_id);
  for (const std::uint64_t id : rest) runs.push_back({.pass_id = id, .is_compared = false});
  leeway_->earlier_runs = std::move(runs);
}

void EarlierRuns::sign() {
  if (!leeway_->earlier_runs) return;
  for (EarlierRun& one : *leeway_->earlier_runs) {
    if (one.details && std::ranges::count(leeway_->inputs, one.details->pass, &Input::pass) > 0)
      one.is_compared = false;
  }
}

void EarlierRuns::note_end(EndedRun run) const {
  const std::scoped_lock lock(process().mutex);
  auto& ended = process().ended;
  const auto place = static_cast<std::size_t>(
      std::ranges::find(ended, run.store, &EndedRun::store) - ended.begin());
  process().known_from.emplace(run.run.pass_id, place);
  for (const EarlierRun& one : leeway_->earlier_runs.value_or(std::vector<EarlierRun>{}))
    process().known_from.emplace(one.pass_id, place);
  // From now on it stands for the runs in its loop, which a resume skips.
  for (EndedRun& inner : ended) inner.run.is_compared &= inner.outer_store != run.store;
  if (place == ended.size()) ended.emplace_back();
  ended[place] = std::move(run);
}

}  // namespace sbx::run
