// Promise 1 for the sets that are written once and listed by many manifests: where their copies
// are, which of those still count, and how they get the others back.
#pragma once

#include "checkpoint/protocol/waves.hpp"

namespace sbx::checkpoint {

/// By machine: whether it has the list of a part of a series.
using ListHolders = std::vector<bool>;

/// A piece with no good copy is *lost*. The files of its set stay, since a machine that returns
/// may complete it. Run the tasks one at a time; only `scrub` and `mend_behind` go on beside them.
class Replicas {
 public:
  struct Held {
    PieceSet set;
    Quota quota{};
    ListHolders lists{};
    std::set<int> doubted{};  ///< Pieces whose copies must be read before they count again.
    std::set<int> lost{};
    std::set<int> unread{};  ///< Pieces whose copies count, and are to be read behind the steps.
    std::map<int, std::vector<int>> donors{};  ///< By piece, failed disks that may have it.
    bool is_behind = false;                    ///< Nobody has tried yet to make what it lacks.

    void doubt_all();
  };

  explicit Replicas(Cluster& cluster) : cluster_(&cluster) {}
  Replicas(const Replicas&) = delete;
  Replicas& operator=(const Replicas&) = delete;

  /// Makes the list of a part's pieces durable on a majority.
  Task<ListHolders> put_list(const PieceSet& set);
  /// A set whose holders are known to have it.
  void add(const Held& held);
  /// One that a start has given its least copies. If it `is_unread`, `mend_behind` reads them all.
  void inherit(const PieceSet& set, Quota quota, bool is_unread);
  /// Sets whose copies have only been counted by name. It gives each piece its least, or throws.
  Task<> adopt(std::vector<Held> sets);
  /// The next `mend` brings the part up to this, if it is known.
  void set_quota(const SetId& id, Quota quota);
  void forget_all_but(const std::vector<SetId>& ids);

  /// Whether it is known, and has no lost piece.
  bool is_whole(const SetId& id) const;
  /// Whether a piece has found no disk for a copy that is wanted, though there are machines enough.
  bool lacks_extra(const SetId& id) const;
  /// Of one copy, or 0 if it is not known.
  std::int64_t bytes_of(const SetId& id) const;
  /// With its present holders. It must be known.
  PieceSet find(const SetId& id) const;

  /// Loads it into what the participants expect, and replaces copies that prove damaged. Returns
  /// false if a piece that they need is lost.
  Task<bool> load(SetId id);

  /// Stops counting the copies on disks that no longer work, and gives each piece of these sets its
  /// least. It makes the other copies that they lack too, unless those have over `most_bytes`.
  /// Gives the reason if a piece that is not lost is still short.
  Task<std::optional<Error>> mend(std::vector<SetId> ids, std::int64_t most_bytes = INT64_MAX);
  /// Makes the copies that these sets lack, in the background. No wave begins while it `must_wait`.
  void mend_behind(std::vector<SetId> ids, std::function<bool()> must_wait);
  /// Ends once those copies are made, or cannot be. One task at a time may await it.
  Task<>& mended() { return behind_; }
  /// Whether it has replaced any copy in this start.
  bool has_made_copies() const { return has_made_copies_; }
  /// The cost of the copies that these sets lack, or that are unread.
  std::int64_t backlog_of(const std::vector<SetId>& ids) const;
  /// How long `mend_behind` will take, at the pace so far.
  double expected_mending_s() const;

  /// Deletes the copies of frames that are over their least, once it has read those that stay. If
  /// the cluster withholds extra copies, it deletes those of the other sets too.
  Task<> shed();

  /// Begins to read the next few of these sets again, in turn, and leaves what it finds to `mend`.
  /// It reads about as much as has been added since the last call, or more after damage.
  void scrub(std::vector<SetId> ids);
  /// Ends that early, and `mend_behind` too.
  Task<> rest();
  /// Reads every copy of these sets now, and leaves what it finds to `mend`. Returns how many it
  /// has read, which are fewer if it `gives_up` after some.
  Task<std::size_t> reread(std::vector<SetId> ids, std::function<bool()> gives_up = {});
  /// The same, but by `mend_behind`.
  void reread_behind(const std::set<SetId>& ids);
  bool has_unread(const std::set<SetId>& ids) const;
  /// Whether a copy has proved missing or damaged since the news was last taken.
  bool has_news_of_loss() const { return has_lost_copy_; }
  bool take_news_of_loss() { return std::exchange(has_lost_copy_, false); }

 private:
  struct Entry {
    Held held;   ///< Without its set.
    Buffer set;  ///< Encoded, which takes a sixth of the memory.
    bool has_list = false;
    std::int64_t bytes = 0;  ///< Of one copy.
    double cost = 0;         ///< Of reading it again, in bytes on each rank.
    int fewest = 0;          ///< The holders of the piece that has the fewest, but is not lost.
    int most = 0;
    std::vector<int> exposed;  ///< Those of a piece that lie too close together, if any.
    std::int64_t backlog = 0;  ///< The cost of the copies that it lacks, or that are unread.
    std::int64_t version = 0;
  };
  /// Which copies a repair makes.
  enum class Scope : std::uint8_t { least, all };

  static std::size_t index_in(const std::vector<Held>& sets, const Need& need);

  void remember(const Held& held);
  Held recall(const SetId& id) const;
  /// Whether a save cannot count before the set has been repaired.
  bool is_urgent(const Entry& entry) const;
  bool is_short(const Entry& entry) const;
  bool lacks_majority(const ListHolders& lists) const;
  /// Asks the suspects that hold copies and are not yet `asked`, and notes those that fail.
  Task<> call_roll(std::set<int>& asked);
  /// Repairs those of the sets that need it.
  Task<std::optional<Error>> repair_in_batches(std::vector<SetId> ids, Scope scope);
  Task<std::optional<Error>> repair(std::vector<Held> sets, Scope scope);
  std::vector<Need> find_needs(std::vector<Held>& sets) const;
  /// Reads the copies, and takes out and returns the needs that have no good one.
  Task<std::vector<Need>> find_sources(std::vector<Need>& needs);
  Task<> replace_copies(std::vector<Held>& sets, std::vector<Need> needs);
  Task<> examine(std::span<const SetId> ids);
  Task<> scrub_in_turn(std::vector<SetId> ids, double budget);
  Task<> end_scrub();

  /// For the next wave: the short ones with the fewest copies, unless they are `spent`.
  std::vector<SetId> choose_sets(const std::set<SetId>& spent) const;
  Task<> mend_in_waves(std::function<bool()> must_wait);
  /// Returns how many copies it has made. Sets for which it can do nothing become `spent`.
  Task<std::int64_t> mend_wave(std::vector<SetId> ids, Waves& waves, std::set<SetId>& spent);
  Task<> end_waves();

  Cluster* cluster_;
  std::map<SetId, Entry> entries_;
  std::set<SetId> in_repair_;
  std::set<int> holding_;  ///< Machines that may hold a copy that counts.
  std::set<int> failed_;   ///< Those whose copies are yet to be replaced.
  std::set<int> unfit_;    ///< Those that have failed, and have taken no new piece since.
  std::int64_t replaced_ = 0;
  double added_cost_ = 0;
  double growth_ = 1;
  bool has_made_copies_ = false;
  bool met_damage_ = false;
  bool has_lost_copy_ = false;
  SetId scrubbed_;  ///< The last.
  bool resting_ = false;
  Task<> scrub_;
  std::vector<SetId> behind_ids_;
  std::int64_t backlog_ = 0;  ///< Of those, as the last wave began.
  double bytes_s_ = 0;
  bool ends_waves_ = false;
  Task<> behind_;
};

}  // namespace sbx::checkpoint
