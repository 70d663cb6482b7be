// What machines find when they compare their stores with the archives, and what that adds up to.
// Exit code 75 lets the disks be wiped, so it needs every doubt settled.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

namespace sbx::base {

/// A finish, unlike a stop, passes over a killed run that needs machines outside the job.
enum class TestFor : std::uint8_t { stop, finish };

/// One machine's finding on one run.
struct RunFinding {
  struct Start {
    std::int64_t number = 0;
    std::uint64_t id = 0;
    auto operator<=>(const Start&) const = default;
    static auto fields(auto& s) { return std::tie(s.number, s.id); }
  };

  std::uint64_t run = 0;
  Start start{};                             ///< The last that the machine has seen.
  std::array<std::int64_t, 3> checkpoint{};  ///< The archived one, or else the one that is not.
  bool lacks_own_files = false;              ///< Otherwise only other machines' files are lacking.
  std::string lack{};                        ///< For the user. Empty if it is archived.
  bool knows_archive = true;                 ///< If not, it has no `lack`, and is never sent.

  auto key() const { return std::tie(run, start, checkpoint, lacks_own_files); }
  /// A later start may have another archive, and a machine that looks later sees more files.
  bool settles(const RunFinding& doubt) const {
    return lack.empty() && run == doubt.run && checkpoint >= doubt.checkpoint &&
           (doubt.lacks_own_files || !knows_archive ? start > doubt.start : start >= doubt.start);
  }

  bool operator==(const RunFinding&) const = default;
  static auto fields(auto& s) {
    return std::tie(s.run, s.start, s.checkpoint, s.lacks_own_files, s.lack);
  }
};

struct StoreFindings {
  std::vector<RunFinding> runs{};
  bool names_archive = false;
  bool is_unreadable = false;
  std::int32_t least_machines = INT32_MAX;  ///< Of any run with an archive.
  double whole_reading_s = 0;  ///< What a stop would take to read this machine's share.
  std::string passed_over{};   ///< For the user: a lack that is not this job's to mend.
};

/// Which kinds of run some stores hold.
struct StoredKinds {
  bool with_archive = false;
  bool without_archive = false;
};

/// Of all machines, in batches of `kMost`. They may be merged in any order, and any number of
/// times.
struct ArchiveDoubts {
  static constexpr std::size_t kMost = 256;

  std::vector<RunFinding> runs{};  ///< By key. One that is settled stays, with no `lack`.
  bool names_archive = false;
  std::int32_t least_machines = INT32_MAX;
  std::uint64_t first_run = 0;  ///< Earlier batches have settled all doubts of the runs before it.

  void add(const RunFinding& doubt) {
    if (doubt.run < first_run) return;
    const auto place = std::ranges::lower_bound(runs, doubt.key(), {}, &RunFinding::key);
    if (place != runs.end() && place->key() == doubt.key()) {
      place->lack = std::min(place->lack, doubt.lack);
    } else {
      runs.insert(place, doubt);
      runs.resize(std::min(runs.size(), kMost));
    }
  }
  void add(const StoreFindings& found, const std::string& machine) {
    names_archive |= found.names_archive;
    least_machines = std::min(least_machines, found.least_machines);
    for (RunFinding doubt : found.runs) {
      if (doubt.lack.empty()) continue;
      doubt.lack = "on " + machine + ", " + doubt.lack;
      add(doubt);
    }
  }
  void merge(const ArchiveDoubts& other) {
    names_archive |= other.names_archive;
    least_machines = std::min(least_machines, other.least_machines);
    if (other.first_run > first_run) runs.clear();
    first_run = std::max(first_run, other.first_run);
    if (other.first_run < first_run) return;
    for (const RunFinding& doubt : other.runs) add(doubt);
  }
  void settle_by(const StoreFindings& found) {
    for (RunFinding& doubt : runs) {
      const auto settles = [&](const RunFinding& own) { return own.settles(doubt); };
      if (std::ranges::any_of(found.runs, settles)) doubt.lack.clear();
    }
  }

  /// Once every machine has added its findings: if a full batch is settled, begins the next.
  bool begin_next_batch() {
    const auto is_open = [](const RunFinding& doubt) { return !doubt.lack.empty(); };
    if (runs.size() < kMost || runs.back().run == first_run || std::ranges::any_of(runs, is_open))
      return false;
    first_run = runs.back().run;
    runs.clear();
    return true;
  }

  /// Empty if the disks may be wiped. Fewer `unreadable` stores than `copies` can hide no run.
  std::string verdict(int unreadable, int copies) const {
    for (const RunFinding& doubt : runs) {
      if (!doubt.lack.empty()) return doubt.lack;
    }
    if (runs.size() == kMost) return "too many runs were not archived to confirm them all";
    return names_archive && unreadable >= std::max(copies, 1)
               ? std::to_string(unreadable) + " of the stores cannot be read"
               : "";
  }

  bool operator==(const ArchiveDoubts&) const = default;
  static auto fields(auto& s) {
    return std::tie(s.runs, s.names_archive, s.least_machines, s.first_run);
  }
};

/// For a machine that can ask no other.
inline std::string verdict_alone(const StoreFindings& found, const std::string& machine) {
  ArchiveDoubts doubts{.names_archive = true};
  doubts.add(found, machine);
  return doubts.verdict(found.is_unreadable ? 1 : 0, 1);
}

}  // namespace sbx::base
