// What the stores of one run hold between them, for the operator's tools. It only reads, so it is
// safe beside a running job.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/holdings.hpp"
#include "store/survey.hpp"

namespace sbx::checkpoint {

inline constexpr const char* kNothingWhole =
    "no checkpoint can be read whole; give the stores of all machines";

class Catalog {
 public:
  /// One store's copy of a file.
  struct Copy {
    Path store;
    std::string name;
    bool is_archived = false;
    bool is_backup = false;   ///< It can be read, but is no further copy.
    bool is_rescued = false;  ///< A backup too. `store` is then the folder that has the file.
  };
  /// The copies of one file.
  struct Count {
    int on_machines = 0;
    int archived = 0;
    int in_backups = 0;

    void add(const Copy& copy) {
      int& outside_archive = copy.is_backup ? in_backups : on_machines;
      ++(copy.is_archived ? archived : outside_archive);
    }
    int total() const { return on_machines + archived + in_backups; }
  };
  struct Checkpoint {
    SetId id;
    /// Nothing if no copy is whole. Its sets include the parts whose lists can be read.
    std::optional<Manifest> manifest;
    Count manifest_copies;
    std::map<SetId, Count> list_copies;   ///< The good ones, for each part that needs a list.
    std::vector<Copy> damaged_manifests;  ///< And damaged lists.
  };
  struct Piece {
    Buffer file;  ///< Empty if no copy is good.
    Count good_copies;
    std::vector<Path> holders;  ///< The machines' stores among those.
    std::vector<Copy> damaged;
  };

  explicit Catalog(const StoredRun& run);
  /// Of `Survey::only`.
  explicit Catalog(const std::vector<Path>& paths, const Path& folder = {})
      : Catalog(Survey(paths).only(folder)) {}

  /// The run's.
  const Path& name() const { return name_; }
  const std::vector<Path>& stores() const { return stores_; }
  /// In the order that a restart on these stores would try them. One that only a mark tells of has
  /// no manifest.
  const std::vector<Checkpoint>& checkpoints() const { return checkpoints_; }
  const std::vector<Path>& machines() const { return machines_; }
  bool has_archive() const { return holdings_.archive.has_value(); }
  /// Whether there is no machine, no piece and no damage, and any archive still has its roster.
  bool is_unused() const {
    return machines_.empty() && pieces_.empty() && damaged_records_.empty() &&
           (!holdings_.archive || holdings_.archive->start);
  }
  /// The furthest checkpoint that an output folder's mark names.
  std::optional<SetId> marked() const;
  /// Rosters and marks.
  const std::vector<Copy>& damaged_records() const { return damaged_records_; }
  /// How many machines the run last had, if a roster says.
  std::optional<int> machine_count() const { return machine_count_; }
  /// Whether a job has added or deleted a manifest since the stores were listed.
  bool is_outdated() const;
  /// Whether to read from it. Unless the user named it, a restart's rules apply: it must be
  /// complete, and it throws `Exit::bad_input` if it is another job's and would replace the stores'
  /// own.
  bool is_usable(const Checkpoint& checkpoint, bool is_named) const;

  /// Going by names alone.
  Count count_copies(const PieceId& id) const;
  /// As a restart needs it, which is without its series.
  bool is_complete(const Checkpoint& checkpoint) const;
  enum class Copies : std::uint8_t { all, first_good };
  /// Reads and checks them.
  Piece read(const PieceSet& set, int saving_rank, Copies wanted = Copies::all) const;
  /// One item's part of a piece. Throws `Exit::halted` if that has no good copy.
  Buffer section(const PieceSet& set, std::size_t item, int saving_rank) const;

 private:
  void add_store(const Path& root, Role role, std::map<SetId, Checkpoint>& found);
  void add_files(const Copy& place, const Inventory& inventory, std::map<SetId, Checkpoint>& found);
  void add_parts(Checkpoint& checkpoint) const;
  /// Nothing if a running job has deleted it meanwhile. Empty if it cannot be read.
  std::optional<Buffer> read_file(const Copy& copy, std::int64_t most_bytes) const;

  std::unique_ptr<FileSystem> files_ = posix_file_system();
  Path name_;
  std::vector<Path> stores_;
  std::vector<Path> machines_;
  std::map<Path, std::vector<SetId>> manifests_;
  Incarnation last_start_;
  bool has_settled_ = false;  ///< The next start needs no earlier one's machines.
  std::optional<int> machine_count_;
  std::vector<Checkpoint> checkpoints_;
  std::map<PieceId, std::vector<Copy>> pieces_;
  std::map<SetId, std::vector<Copy>> lists_;
  std::vector<Copy> damaged_records_;
  Holdings holdings_;
};

}  // namespace sbx::checkpoint
