#include "run/upstream.hpp"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <random>
#include <set>

#include "base/process_wide.hpp"
#include "record/nodes.hpp"
#include "record/record.hpp"
#include "store/format/serial.hpp"

namespace sbx::run {
namespace {

/// A survey's manifests must not grow with its shots.
constexpr std::size_t kListedIfIndependent = 64;
/// A program may solve millions of small problems that save nothing.
constexpr std::size_t kMostUnsavedOrigins = 4096;
/// A job whose every restart starts over would never end.
constexpr std::int64_t kMostSwaps = 3;
constexpr double kLastDigits = 1e-3;
/// Records before this one may not say how many steps a run had when it was read.
constexpr std::uint8_t kFormatWithSteps = 15;

struct Runs {
  std::set<Upstream*> unfinished;
  std::vector<EndedRun> ended;  ///< In the order of their first ends.
  UnsavedNoise noise;
  std::set<std::uint64_t> unsaved_origins;
  /// No other process has it, so the runs that save nothing are new to every later start.
  UpstreamRun unsaved{.result = {.pass = {scramble(std::random_device()())}, .steps = 0}};
};
using Process = base::ProcessWide<Runs>;

bool has_same_place(const UpstreamRun& a, const UpstreamRun& b) {
  return a.store == b.store || (a.folder != 0 && a.folder == b.folder);
}

bool has_same_result(const UpstreamRun& old, const EndedRun& now) {
  const ResultId& id = now.run.result;
  return old.result.pass == id.pass && old.result.start == id.start &&
         (old.result.steps ? old.result.steps == id.steps : now.format < kFormatWithSteps);
}

bool has_same_problem(const UpstreamRun& old, const UpstreamRun& now) {
  return old.result.steps.value_or(now.result.steps.value()) == now.result.steps &&
         (old.store == now.store || std::abs(old.trait - now.trait) <= kLastDigits);
}

std::vector<double> sums_of(const std::string& array, const EndedRun& now) {
  const auto found = std::ranges::find(now.arrays, array, &LateArray::name);
  return found != now.arrays.end() ? found->sums : std::vector<double>();
}

/// This start's runs, by all that can tie a listed one to them.
class Index {
 public:
  explicit Index(const std::vector<EndedRun>& present) {
    for (const EndedRun& now : present) {
      by_pass_.emplace(now.run.result.pass.run, &now);
      by_store_.emplace(now.run.store, &now);
      if (now.run.folder != 0) by_folder_.emplace(now.run.folder, &now);
    }
  }

  /// The run that has its result, or else its store or its folder. Null if there is none.
  [[nodiscard]] const EndedRun* successor_of(const UpstreamRun& old) const {
    const EndedRun* same = find(by_pass_, old.result.pass.run);
    if (same != nullptr && has_same_result(old, *same)) return same;
    const EndedRun* in_store = find(by_store_, old.store);
    return in_store != nullptr ? in_store : find(by_folder_, old.folder);
  }

 private:
  using Map = std::map<std::uint64_t, const EndedRun*>;
  static const EndedRun* find(const Map& map, std::uint64_t key) {
    const auto found = map.find(key);
    return found != map.end() ? found->second : nullptr;
  }
  Map by_pass_;
  Map by_store_;
  Map by_folder_;
};

std::string name_of(const EndedRun& now) {
  return now.run.store == 0   ? "a run that saves nothing"
         : now.folder.empty() ? "a run with no folder"
                              : now.folder;
}

void note_other_result(const UpstreamRun& old, const EndedRun& now, UpstreamChange& change) {
  const ResultId& id = now.run.result;
  const bool is_same_run = old.store != 0 && old.store == now.run.store;
  const bool has_other_pass = id.pass.steps_given_up != old.result.pass.steps_given_up;
  if (change.run.empty() || old.is_read) change.run = name_of(now);
  change.has_other_result = true;
  change.has_other_read |= old.is_read;
  change.has_retaken_run |= is_same_run && (has_other_pass || old.result.steps == id.steps);
  change.has_retaken_read |= is_same_run && has_other_pass && old.is_read;
  change.has_only_grown &= is_same_run && !has_other_pass && old.result.steps < id.steps;
}

}  // namespace

Upstream::Upstream(const comm::Communicator& comm, const std::filesystem::path& folder)
    : comm_(&comm),
      folder_(comm.broadcast(
          folder.empty() ? ""
                         : (std::filesystem::absolute(folder) / "").lexically_normal().string(),
          0)) {
  Process()->unfinished.insert(this);
}

Upstream::~Upstream() { Process()->unfinished.erase(this); }

void Upstream::begin(std::uint64_t store, UpstreamRecord stored) {
  store_ = store;
  listed_ = std::move(stored);
  gather(false);
  name_runs_of_0_6();
  if (listed_.arrays) return;
  auto& arrays = listed_.arrays.emplace();
  for (const UpstreamRun& old : listed_.runs) {
    if (old.is_read) arrays.push_back({.store = old.store});
  }
}

void Upstream::name_runs_of_0_6() {
  std::map<std::uint64_t, const UpstreamRun*> by_id;
  for (const EndedRun& now : present_) by_id[now.old_pass_id] = &now.run;
  for (UpstreamRun& old : listed_.runs) {
    if (old.result.pass.run != 0 || !by_id.contains(old.store)) continue;
    const UpstreamRun& now = *by_id[old.store];
    old.store = now.store;
    old.result.pass = now.result.pass;
  }
}

bool Upstream::find_late() { return gather(true); }

bool Upstream::gather(bool are_late) {
  std::vector<EndedRun> own = Process()->ended;
  // What has ended since this run first did is not upstream of it. But the run may have the place
  // of an earlier one in its folder, so those that it lists still count.
  const auto itself = std::ranges::find(own, store_, [](auto& one) { return one.run.store; });
  const bool is_reopened = itself != own.end();
  std::set<std::uint64_t> listed;
  for (const UpstreamRun& one : listed_.runs) listed.insert(one.store);
  const auto is_later = [&](const EndedRun& one) {
    return one.run.store == store_ || !listed.contains(one.run.store);
  };
  own.erase(std::remove_if(itself, own.end(), is_later), own.end());
  const std::uint64_t folder = digest_of_folder(folder_);
  std::erase_if(own, [&](auto& one) { return folder != 0 && one.run.folder == folder; });
  std::set<std::uint64_t> stores;
  for (const EndedRun& one : present_) stores.insert(one.run.store);
  const std::size_t known = present_.size();
  // The ranks may have been in different teams. Each round adds one team's runs.
  while (true) {
    std::erase_if(own, [&](const EndedRun& one) { return stores.contains(one.run.store); });
    std::array least{own.empty() ? comm_->size() : comm_->rank(), is_reopened ? 0 : 1,
                     gettid() != getpid() ? 0 : 1};
    comm_->start_all_reduce(std::span<int>(least), MPI_MIN).wait();
    is_reopened_ = least[1] == 0;
    is_on_worker_ = least[2] == 0;
    if (least[0] == comm_->size()) return present_.size() > known;
    auto bytes = checkpoint::to_bytes(own);
    comm_->broadcast(bytes, least[0]);
    for (EndedRun& one : checkpoint::from_bytes<std::vector<EndedRun>>(bytes, "earlier runs")) {
      stores.insert(one.run.store);
      one.run.may_be_absent = are_late;
      present_.push_back(std::move(one));
    }
  }
}

bool Upstream::has_replaced_array(const UpstreamRun& old, const EndedRun& now) const {
  if (!old.is_read) return false;
  std::map<std::string, const std::vector<double>*> read;
  for (const KeptValues& then : listed_.arrays.value()) {
    if (then.store == old.store) read[then.name] = &then.sums;
  }
  return std::ranges::any_of(now.arrays, [&](const LateArray& array) {
    const auto then = read.find(read.contains(array.name) ? array.name : "");
    if (then == read.end()) return false;
    const auto& sums = then->second->empty() ? array.first_sums : *then->second;
    return !sums.empty() && !are_same_values(sums, array.sums);
  });
}

UpstreamChange Upstream::compare(const std::vector<UpstreamRun>& listed,
                                 const std::vector<EndedRun>& present) const {
  UpstreamChange change{.is_reopened = is_reopened_,
                        .has_other_ranks = listed_.job_ranks != comm::job_size()};
  const Index index(present);
  std::set<const EndedRun*> known;
  // How the runs were read, of those that are there and of the others. An old record does not say.
  enum Way : std::uint8_t { kFrames = 1, kArrays = 2 };
  std::map<std::uint64_t, int> ways;
  for (const KeptValues& one : listed_.arrays.value())
    ways[one.store] |= one.name.empty() ? kFrames | kArrays : kArrays;
  const auto way_of = [&](const UpstreamRun& old) {
    return !old.is_read ? 0 : ways.contains(old.store) ? ways[old.store] : int{kFrames};
  };
  int reads = 0;
  int lost_reads = 0;
  for (const UpstreamRun& old : listed) {
    const EndedRun* now = index.successor_of(old);
    known.insert(now);
    if (now == nullptr) {
      change.has_left_out_run |= !old.may_be_absent;
      if (!old.may_be_absent) lost_reads |= way_of(old);
      continue;
    }
    reads |= way_of(old);
    if (!has_same_result(old, *now)) {
      if (old.store != 0 || !is_reopened_) note_other_result(old, *now, change);
    } else if (has_replaced_array(old, *now)) {
      change.run = name_of(*now);
      change.has_other_result = change.has_other_read = true;
      change.has_only_grown &= is_reopened_;
    }
  }
  // A program may skip a finished forward run, and open the model's. But it opens all like shots.
  change.has_left_out_read = (reads & lost_reads) != 0;
  for (const EndedRun& now : present) {
    if (known.contains(&now) || now.format <= listed_.unlisted_format) continue;
    if (change.run.empty()) change.run = name_of(now);
    change.has_added_run = true;
    if (now.run.store == 0) continue;
    change.has_retaken_run |= listed_.unlisted_format > 0 && now.run.result.pass.steps_given_up > 0;
    change.has_other_read |= lost_reads != 0;
  }
  return change;
}

// A scratch run comes again in a new store, and perhaps under a new name. A pool of threads may
// take the runs that it had begun in any order.
UpstreamChange Upstream::find_edits(bool has_steps_left) {
  const Index index(present_);
  std::set<const EndedRun*> added;
  for (const EndedRun& now : present_) added.insert(&now);
  for (const UpstreamRun& old : listed_.runs) added.erase(index.successor_of(old));
  std::set<const EndedRun*> repeated;
  std::vector<UpstreamRun> listed;
  for (const UpstreamRun& old : listed_.runs) {
    const EndedRun* now = index.successor_of(old);
    bool is_repeated = old.store == 0;
    for (const EndedRun* other : now != nullptr ? std::set{now} : added) {
      if (has_same_result(old, *other) || !has_same_problem(old, other->run)) continue;
      is_repeated = true;
      repeated.insert(other);
    }
    if (!is_repeated && (now != nullptr ? now->saves : !is_on_worker_)) listed.push_back(old);
  }
  std::vector<EndedRun> present;
  for (const EndedRun& now : present_) {
    const bool is_reordered = is_on_worker_ && now.is_resumed && added.contains(&now);
    if (now.saves && !repeated.contains(&now) && !is_reordered) present.push_back(now);
  }
  UpstreamChange change = compare(listed, present);
  // A run in the place of one that was not read may be an edit, or a scratch run with a random
  // problem. A new pass is right for both.
  has_swap_ = change.has_left_out_run && change.has_added_run && !change.has_other_result &&
              !change.has_other_read && has_steps_left && listed_.swaps < kMostSwaps;
  if (has_swap_) {
    change.has_added_run = false;
    return change;
  }
  // A finished run that was read may be skipped. An unread one may as well have been dropped.
  const auto is_unread = [](const UpstreamRun& old) { return !old.is_read && old.store != 0; };
  const auto is_open = [&](const UpstreamRun& old) {
    return is_unread(old) && index.successor_of(old) != nullptr;
  };
  change.has_left_out_run &=
      std::ranges::any_of(listed_.runs, is_open) || std::ranges::any_of(listed, is_unread);
  if (!change.has_other_ranks && !is_on_worker_) compare_unsaved_steps(change);
  return change;
}

// Shots whose checkpoints are off are known only by the sum of their steps.
void Upstream::compare_unsaved_steps(UpstreamChange& change) const {
  const auto steps_of = [](const UpstreamRun& run) {
    return run.store == 0 ? run.trait : static_cast<double>(run.result.steps.value_or(0));
  };
  const Index index(present_);
  double before = 0;
  double now = 0;
  for (const UpstreamRun& old : listed_.runs) {
    const EndedRun* successor = index.successor_of(old);
    if (old.store == 0 || (successor != nullptr && !successor->saves)) before += steps_of(old);
  }
  for (const EndedRun& one : present_) now += one.saves ? 0 : steps_of(one.run);
  change.has_left_out_run |= now > 0 && now < before;
  change.has_added_run |= before > 0 && now > before;
}

bool Upstream::has_unsaved_run() const {
  return std::ranges::any_of(present_, [](const EndedRun& now) { return now.run.store == 0; });
}

bool Upstream::is_unsaved(std::uint64_t origin) {
  return Process()->unsaved_origins.contains(origin);
}

double Upstream::take_unsaved_noise() {
  if (!has_unsaved_run()) return 0;
  const UnsavedNoise noise = Process()->noise;
  const std::uint64_t digest = comm_->all_reduce(noise.digest, MPI_SUM);
  const bool is_same = std::exchange(listed_.unsaved_noise, digest) == digest;
  return is_same ? 0 : comm_->all_reduce(noise.tolerance, MPI_MAX);
}

void Upstream::adopt_arrays() {
  const Index index(present_);
  std::map<std::uint64_t, const EndedRun*> successors;
  for (const UpstreamRun& old : listed_.runs) successors[old.store] = index.successor_of(old);
  std::map<ArrayKey, std::vector<double>> arrays;
  for (const auto& [store, name, sums] : listed_.arrays.value()) {
    const EndedRun* now = successors[store];
    arrays[{now != nullptr ? now->run.store : store, name}] =
        now != nullptr ? sums_of(name, *now) : sums;
    if (now == nullptr || !name.empty()) continue;
    for (const LateArray& array : now->arrays) arrays[{now->run.store, array.name}] = array.sums;
  }
  auto& listed = listed_.arrays.emplace();
  for (auto& [key, sums] : arrays) listed.push_back({key.first, key.second, std::move(sums)});
}

void Upstream::adopt(bool waives) {
  adopt_arrays();
  const Index index(present_);
  std::vector<UpstreamRun> runs;
  std::set<const EndedRun*> read;
  for (UpstreamRun old : listed_.runs) {
    const EndedRun* now = index.successor_of(old);
    old.may_be_absent |= waives;
    if (now == nullptr) runs.push_back(old);
    if (old.is_read) read.insert(now);
  }
  for (const EndedRun& now : present_) runs.emplace_back(now.run).is_read = read.contains(&now);
  listed_.runs = std::move(runs);
  listed_.job_ranks = comm::job_size();
}

void Upstream::start_over() {
  listed_ = {.unsaved_noise = listed_.unsaved_noise,
             .arrays = std::vector<KeptValues>(),
             .swaps = listed_.swaps + (std::exchange(has_swap_, false) ? 1 : 0)};
  adopt(false);
}

UpstreamRecord Upstream::record(bool is_independent) const {
  UpstreamRecord record = listed_;
  auto& runs = record.runs;
  const Process lock;
  for (const UpstreamRun& one : read_) {
    const auto listed = std::ranges::find(runs, one.store, &UpstreamRun::store);
    (listed != runs.end() ? *listed : runs.emplace_back(one)).is_read = true;
  }
  if (record.arrays) {
    std::set<ArrayKey> unlisted = read_arrays_;
    for (const KeptValues& one : *record.arrays) unlisted.erase({one.store, one.name});
    const auto& ended = lock->ended;
    for (const auto& [store, name] : unlisted) {
      const auto run = std::ranges::find(ended, store, [](auto& one) { return one.run.store; });
      if (run != ended.end()) record.arrays->push_back({store, name, sums_of(name, *run)});
    }
    std::erase_if(*record.arrays, [&](const KeptValues& one) {
      return own_arrays_.contains({one.store, one.name});
    });
  }
  if (is_independent && runs.size() > kListedIfIndependent &&
      std::ranges::none_of(runs, &UpstreamRun::is_read))
    runs.erase(runs.begin(), runs.end() - kListedIfIndependent);
  return record;
}

bool Upstream::may_read(const Upstream& other) const {
  if (&other == this || thread_ != std::this_thread::get_id()) return false;
  int likeness = MPI_UNEQUAL;
  MPI_Comm_compare(comm_->get(), other.comm_->get(), &likeness);
  return likeness != MPI_UNEQUAL && (folder_.empty() || other.folder_ != folder_);
}

void Upstream::note_read(const UpstreamRun& own, const std::string& array) const {
  const Process process;
  const UpstreamRun& run = own.store != 0 ? own : process->unsaved;
  const bool has_array = !array.empty() && own.store != 0;
  for (Upstream* reader : process->unfinished) {
    const bool is_new = std::ranges::count(reader->read_, run.store, &UpstreamRun::store) == 0;
    if (!(is_new || has_array) || !reader->may_read(*this)) continue;
    if (is_new) reader->read_.push_back(run);
    if (has_array) reader->read_arrays_.emplace(own.store, array);
  }
}

void Upstream::note_kept(std::uint64_t store, const std::string& array) const {
  const Process process;
  for (Upstream* reader : process->unfinished) {
    if (reader->store_ != 0 && reader->may_read(*this)) reader->own_arrays_.emplace(store, array);
  }
}

void Upstream::note_end(const EndedRun& own) {
  const Process process;
  process->unfinished.erase(this);
  auto& ended = process->ended;
  const auto place = std::ranges::find_if(
      ended, [&](const EndedRun& one) { return has_same_place(one.run, own.run); });
  (place != ended.end() ? *place : ended.emplace_back()) = own;
}

void Upstream::note_unsaved_end(std::uint64_t origin, std::int64_t steps,
                                const UnsavedNoise& noise) {
  if (std::exchange(has_ended_, true)) return;
  EndedRun all{.format = kRecordFormat};
  {
    const Process process;
    ++process->unsaved.result.steps.value();
    if (!folder_.empty()) process->unsaved.trait += static_cast<double>(steps);
    all.run = process->unsaved;
    process->noise = {std::max(process->noise.tolerance, noise.tolerance),
                      process->noise.digest + noise.digest};
    if (process->unsaved_origins.size() < kMostUnsavedOrigins)
      process->unsaved_origins.insert(origin);
  }
  note_end(all);
}

}  // namespace sbx::run
