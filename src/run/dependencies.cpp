#include "run/dependencies.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>
#include <set>

#include "base/checksum.hpp"
#include "store/format/serial.hpp"

namespace sbx::run {
namespace {

namespace fs = std::filesystem;

/// Each takes a kilobyte of the manifest.
constexpr std::size_t kMostEarlyReads = 8;

/// The step of an array that a reader has seen replaced within one start. No later one passes it.
constexpr std::int64_t kEveryVersion = std::numeric_limits<std::int64_t>::max();

struct Problem {
  Outline outline;
  std::set<std::string> bytes;
};

struct Process {
  std::mutex mutex;
  std::set<Dependencies*> runs;
  /// These outlast their runs, which a garbage collector frees at another time on each rank.
  std::map<fs::path, Pass> passes;
  std::map<fs::path, std::uint64_t> digests;  ///< See `Input::results`.
  std::map<fs::path, std::int64_t> ends;
  std::set<fs::path> with_results;
  std::map<fs::path, std::set<fs::path>> readers;  ///< And what each has read.
  std::int64_t restores = 0;
  std::map<fs::path, std::shared_ptr<const std::map<std::string, std::int64_t>>> array_steps;
  std::map<const Dependencies*, Pass> first_results;  ///< Of those that are still open.
  std::set<fs::path> read;  ///< By some run, in this start or an earlier one.
  std::map<fs::path, Problem> problems;
  std::vector<fs::path> order;       ///< In which their solvers were given.
  std::vector<fs::path> read_early;  ///< With no run open that could have used it.
};

/// Never destroyed, since a run may be static.
Process& process() {
  static auto* const one = new Process;
  return *one;
}

/// It ends in a separator, so that a folder has one spelling.
fs::path normal(const fs::path& folder) { return (folder / "").lexically_normal(); }

bool has_results(const fs::path& folder) {
  const auto arrays = process().array_steps.find(folder);
  return process().with_results.contains(folder) ||
         (arrays != process().array_steps.end() && !arrays->second->empty());
}

/// Of the folders that the run in `folder` has read, as seen `from` another. 0 if there are none.
std::uint64_t digest_of_inputs(const fs::path& folder, const fs::path& from) {
  const auto reader = process().readers.find(folder);
  if (reader == process().readers.end()) return 0;
  std::uint64_t digest = 0;
  for (const fs::path& input : reader->second) {
    const std::string name = input.lexically_relative(from).string();
    digest += base::checksum(std::as_bytes(std::span(name)));
  }
  return digest;
}

/// Whether the run in `folder` is a later stage than one that had read `inputs`. Its results may
/// be final, and so they stand in for none of that one's.
bool is_other_stage(const fs::path& folder, std::uint64_t inputs, const fs::path& from) {
  return process().readers.contains(folder) && digest_of_inputs(folder, from) != inputs;
}

bool is_same_problem(const Outline& a, const Outline& b) {
  constexpr double kLastDigits = 1e-4;
  return a.kind == b.kind && a.units == b.units && alike(a.sketch, b.sketch, kLastDigits);
}

// A program may put one run after another in a folder, and read each in its turn.
bool is_replaced(const Input& input, const Pass& now) {
  if (now.run == input.pass.run) return now.steps_given_up != input.pass.steps_given_up;
  return !input.is_scratch && !input.is_read_here;
}

/// The step that an array counts for now, which the run in `reader` has read. 0 if it is not known.
std::int64_t present_step(const Recall& recall, const fs::path& reader) {
  const auto run = process().array_steps.find(normal(reader / recall.folder));
  if (run == process().array_steps.end()) return 0;
  const auto now = run->second->find(recall.array);
  return now == run->second->end() ? 0 : now->second;
}

bool is_overtaken(const Recall& recall, const fs::path& reader) {
  return present_step(recall, reader) > recall.step;
}

}  // namespace

Dependencies::Dependencies(const comm::Communicator& comm, const fs::path& folder, Leeway& leeway)
    : comm_(&comm),
      folder_(comm.broadcast(folder.empty() ? "" : normal(fs::absolute(folder)).string(), 0)),
      leeway_(&leeway) {
  const std::scoped_lock lock(process().mutex);
  if (!folder_.empty()) process().runs.insert(this);
}

Dependencies::~Dependencies() {
  note_finish();
  const std::scoped_lock lock(process().mutex);
  process().first_results.erase(this);
}

void Dependencies::note_pass(const Pass& pass) {
  const std::scoped_lock lock(process().mutex);
  // A branch that leaves its original's pass is no new run in the folder: what was read is stale.
  if (pass_ && pass_->run != pass.run) {
    for (const Dependencies* reader : process().runs) {
      for (Input& input : reader->leeway_->inputs) input.is_read_here &= input.pass != *pass_;
    }
  }
  if (!pass_) open_ = ++process().restores;
  if (!folder_.empty()) pass_ = process().passes[folder_] = pass;
  process().digests.erase(folder_);
  process().ends.erase(folder_);
  for (Input& input : leeway_->inputs) {
    const fs::path folder = normal(folder_ / input.folder);
    process().read.insert(folder);
    process().readers[folder_].insert(folder);
    // A run that was worked out again with the same bits serves as well.
    if (input.results != 0 && process().digests[folder] == input.results &&
        process().passes.at(folder).run != input.pass.run)
      input.pass = process().passes.at(folder);
  }
}

void Dependencies::note_digest(std::uint64_t results) const {
  const std::scoped_lock lock(process().mutex);
  if (pass_) process().digests[folder_] = results;
}

void Dependencies::note_end(std::int64_t step) const {
  const std::scoped_lock lock(process().mutex);
  if (pass_) process().ends[folder_] = step;
}

void Dependencies::note_results(std::int64_t first_result) const {
  const std::scoped_lock lock(process().mutex);
  if (!pass_) return;
  process().with_results.insert(folder_);
  process().first_results[this] = {pass_->run, first_result};
}

void Dependencies::assume_open_runs() {
  std::vector<Input> inputs;
  {
    const std::scoped_lock lock(process().mutex);
    for (const auto& [run, pass] : process().first_results) {
      if (run->folder_ != folder_ && !folder_.empty())
        inputs.push_back({run->folder_.lexically_relative(folder_), pass});
    }
  }
  std::ranges::sort(inputs, {}, &Input::folder);
  // A garbage collector may have freed a run on some ranks only.
  auto bytes = checkpoint::to_bytes(inputs);
  comm_->broadcast(bytes, 0);
  leeway_->inputs = checkpoint::from_bytes<std::vector<Input>>(bytes, "inputs");
}

void Dependencies::note_finish() {
  const std::scoped_lock lock(process().mutex);
  process().runs.erase(this);
}

// A folder is named from the reader's own, so that the job's folders may be moved together.
void Dependencies::note_read(const std::string& array, std::optional<std::int64_t> frame,
                             std::int64_t step) const {
  if (!pass_) return;
  const std::scoped_lock lock(process().mutex);
  bool has_reader = false;
  for (const Dependencies* reader : process().runs) {
    if (reader->thread_ != std::this_thread::get_id()) continue;
    int likeness = MPI_UNEQUAL;
    MPI_Comm_compare(comm_->get(), reader->comm_->get(), &likeness);
    const std::string name = folder_.lexically_relative(reader->folder_);
    auto& inputs = reader->leeway_->inputs;
    if (likeness == MPI_UNEQUAL || reader->folder_ == folder_) continue;
    has_reader = true;
    // One that is yet to be restored may find that its store has read another.
    if (reader->pass_) process().read.insert(folder_);
    process().readers[reader->folder_].insert(folder_);
    auto& earlier = reader->leeway_->earlier_inputs;
    if ((!reader->pass_ || open_ < reader->open_) && std::ranges::count(earlier, name) == 0)
      earlier.push_back(name);
    const auto input = std::ranges::find(inputs, name, &Input::folder);
    if (!array.empty())
      reader->note_recall({name, array, step, true},
                          input != inputs.end() && input->pass == *pass_);
    if (input != inputs.end() && is_replaced(*input, *pass_)) continue;
    Input& own = input != inputs.end() ? *input : inputs.emplace_back(Input{name, *pass_});
    own.is_scratch |= own.pass.run != pass_->run;
    own.pass = *pass_;
    own.is_read_here = true;
    own.results = process().digests[folder_];
    if (!frame) continue;
    const FramesRead old = own.frames.value_or(FramesRead{step, *frame, *frame});
    own.frames = {step, *frame < old.latest ? INT64_MAX : old.first, *frame};
  }
  auto& early = process().read_early;
  if (has_reader || std::ranges::count(early, folder_) > 0) return;
  if (early.size() == kMostEarlyReads) early.erase(early.begin());
  early.push_back(folder_);
}

void Dependencies::note_recall(Recall recall, bool is_same_pass) const {
  auto& recalls = leeway_->recalls;
  const auto old = std::ranges::find_if(recalls, [&](const Recall& one) {
    return one.folder == recall.folder && one.array == recall.array;
  });
  if (old == recalls.end()) return recalls.push_back(std::move(recall));
  if (is_same_pass && is_overtaken(*old, folder_)) {
    // It stays in the record, so that a save before the refusal does not clear the next start.
    if (!old->is_read_here && !follows_) return;
    if (old->is_read_here) recall.step = kEveryVersion;
  }
  if (old->step == kEveryVersion) recall.step = kEveryVersion;
  *old = std::move(recall);
}

void Dependencies::note_problem(const std::optional<Outline>& outline,
                                std::span<const ClientData> bytes) const {
  const std::scoped_lock lock(process().mutex);
  std::erase(process().order, folder_);
  process().problems.erase(folder_);
  if (!outline || folder_.empty()) return;
  process().order.push_back(folder_);
  Problem& problem = process().problems[folder_] = {*outline, {}};
  for (const ClientData& item : bytes) problem.bytes.insert(item.name);
}

// The next shot has not used what was read of the last one for its output. An image that is summed
// between the steps is in `Bytes` that the forward run does not have.
void Dependencies::find_forerunners(std::span<const ClientData> bytes) {
  const std::scoped_lock lock(process().mutex);
  const auto add = [this](const fs::path& folder, bool was_read_early) {
    forerunners_.push_back({folder.lexically_relative(folder_),
                            process().problems.at(folder).outline, was_read_early,
                            digest_of_inputs(folder, folder_)});
  };
  const auto last = std::find_if(process().order.rbegin(), process().order.rend(), has_results);
  bool has_last = last == process().order.rend() || *last == folder_;
  std::erase_if(process().read_early, [&](const fs::path& folder) {
    const auto source = process().problems.find(folder);
    if (source == process().problems.end() || folder == folder_) return true;
    const auto is_shared = [&](const ClientData& item) {
      return source->second.bytes.contains(item.name);
    };
    if (std::ranges::all_of(bytes, is_shared)) return false;
    add(folder, true);
    has_last = has_last || folder == *last;
    return true;
  });
  if (!has_last) add(*last, false);
}

// A program may skip a forward run, so only one that comes just as that one did takes its place.
fs::path Dependencies::successor_of(const Forerunner& old) const {
  const auto is_here = [&](const auto& run) {
    return is_same_problem(run.second.outline, old.outline);
  };
  if (std::ranges::any_of(process().problems, is_here)) return {};
  for (const Forerunner& now : forerunners_) {
    const auto is_known = [&](const Forerunner& one) {
      return is_same_problem(one.outline, now.outline);
    };
    fs::path folder = normal(folder_ / now.folder);
    // A backward run may have the arrays of a forward run, and results that are final.
    if (now.outline.kind == old.outline.kind && !is_other_stage(folder, old.inputs, folder_) &&
        std::ranges::none_of(leeway_->forerunners, is_known) &&
        (old.was_read_early ? now.was_read_early : !process().read.contains(folder))) {
      return folder;
    }
  }
  return {};
}

std::string Dependencies::why_early_read_is_stale() const {
  const std::scoped_lock lock(process().mutex);
  for (const Forerunner& old : leeway_->forerunners) {
    const fs::path now = old.was_read_early ? successor_of(old) : "";
    if (now.empty()) continue;
    return fmt::format(
        "it may have used results of {} that were read before it was made, and this start has read "
        "another problem's from {}",
        normal(folder_ / old.folder).string(), now.string());
  }
  return "";
}

void Dependencies::note_arrays(
    std::shared_ptr<const std::map<std::string, std::int64_t>> steps) const {
  const std::scoped_lock lock(process().mutex);
  if (!folder_.empty()) process().array_steps[folder_] = std::move(steps);
}

void Dependencies::note_removals() {
  auto& inputs = leeway_->inputs;
  const auto is_removed = [this](const Input& input) {
    std::error_code unknown;
    return (input.is_read_here || input.is_scratch) &&
           !fs::exists(normal(folder_ / input.folder), unknown) && !unknown;
  };
  const bool any = comm_->rank() == 0 && std::ranges::any_of(inputs, is_removed);
  if (!comm_->any(any)) return;
  for (Input& input : inputs) input.is_scratch = true;
}

std::string Dependencies::why_stale(const Leeway& leeway) const {
  const std::scoped_lock lock(process().mutex);
  for (const Input& input : leeway.inputs) {
    const auto now = process().passes.find(normal(folder_ / input.folder));
    if (now != process().passes.end() && is_replaced(input, now->second))
      return "it has read results of " + now->first.string() + ", which was taken again";
  }
  return "";
}

bool Dependencies::may_have_changed() const {
  const bool may =
      std::ranges::any_of(leeway_->inputs, &Input::is_scratch) || !why_stale(*leeway_).empty();
  return comm_->any(may);
}

bool Dependencies::lacks_input() const {
  const auto is_skipped = [this](const Input& input) {
    const std::scoped_lock lock(process().mutex);
    return !input.is_scratch && std::ranges::count(leeway_->earlier_inputs, input.folder) > 0 &&
           !process().passes.contains(normal(folder_ / input.folder));
  };
  return comm_->any(std::ranges::any_of(leeway_->inputs, is_skipped));
}

std::string Dependencies::take_extended_input(bool reads_on) {
  const std::scoped_lock lock(process().mutex);
  std::string extended;
  for (Input& input : leeway_->inputs) {
    const fs::path folder = normal(folder_ / input.folder);
    const std::int64_t end = process().ends[folder];
    if (!input.frames || end <= input.frames->runs_step ||
        process().passes.at(folder) != input.pass)
      continue;
    input.frames->runs_step = end;
    if (!reads_on || input.frames->latest <= input.frames->first) extended = folder;
  }
  return extended;
}

bool Dependencies::is_foreign(const Input& input) const {
  const fs::path folder = normal(folder_ / input.folder);
  const auto has_it = [&](auto& run) { return run.first == folder || run.second == input.pass; };
  std::error_code ignored;
  return std::ranges::none_of(process().passes, has_it) && fs::exists(folder, ignored);
}

// An input that this start has not opened may just have been skipped. But then no run has results
// that nothing has read, but for a later stage's, which may be final.
std::string Dependencies::why_displaced() const {
  const std::scoped_lock lock(process().mutex);
  const auto& inputs = leeway_->inputs;
  // A scratch folder may have a new name in each start, but it has the same problem.
  for (const Forerunner& forerunner : leeway_->forerunners) {
    const auto input = std::ranges::find(inputs, forerunner.folder, &Input::folder);
    const fs::path then = normal(folder_ / forerunner.folder);
    std::error_code unknown;
    if (input == inputs.end() || input->is_scratch || process().passes.contains(then) ||
        fs::exists(then, unknown)) {
      continue;
    }
    if (const auto now = successor_of(forerunner); !now.empty()) {
      return fmt::format(
          "the store's steps have read results of {}, but this program has run another problem in "
          "its place, in {}. Give this run a new folder too",
          then.string(), now.string());
    }
  }
  const auto old = std::ranges::find_if(inputs, [this](const Input& input) {
    return !input.is_scratch && is_foreign(input) &&
           std::ranges::count(leeway_->earlier_inputs, input.folder) > 0;
  });
  if (old == inputs.end()) return "";
  const auto known = std::ranges::find(leeway_->forerunners, old->folder, &Forerunner::folder);
  // A reader with other arrays, such as a preview, may have the same inputs.
  const auto its_inputs = [&](const fs::path& folder) -> std::uint64_t {
    const auto now = process().problems.find(folder);
    const bool is_alike = known != leeway_->forerunners.end() && now != process().problems.end() &&
                          now->second.outline.kind == known->outline.kind;
    return is_alike ? known->inputs : 0;
  };
  auto offered = process().with_results;
  for (const auto& [folder, arrays] : process().array_steps) {
    if (!arrays->empty()) offered.insert(folder);
  }
  const auto unread = std::ranges::find_if(offered, [&](const fs::path& folder) {
    return folder != folder_ && !process().read.contains(folder) &&
           !is_other_stage(folder, its_inputs(folder), folder_);
  });
  if (unread == offered.end()) return "";
  return fmt::format(
      "the store's steps have read results of {0}, but this program has run {1} in its place. Give "
      "this run a new folder too. If both hold the same problem, remove {0}",
      normal(folder_ / old->folder).string(), unread->string());
}

std::string Dependencies::why_overtaken() const {
  if (follows_ || may_have_changed()) return "";
  const std::scoped_lock lock(process().mutex);
  for (const Recall& recall : leeway_->recalls) {
    if (recall.is_read_here || !is_overtaken(recall, folder_)) continue;
    return fmt::format(
        "the store's steps have read {} of {}, which that run has since replaced in further steps. "
        "Give this run a new folder. If it is meant to read one version after another, keep each "
        "under a name of its own",
        recall.array, normal(folder_ / recall.folder).string());
  }
  return "";
}

void Dependencies::follow_replaced_arrays() {
  const std::scoped_lock lock(process().mutex);
  follows_ = true;
  for (Recall& recall : leeway_->recalls)
    recall.step = std::max(recall.step, present_step(recall, folder_));
}

bool Dependencies::are_foreign(const Leeway& leeway) const {
  const std::scoped_lock lock(process().mutex);
  return !process().passes.empty() &&
         std::ranges::any_of(leeway.inputs, [this](const Input& one) { return is_foreign(one); });
}

}  // namespace sbx::run
