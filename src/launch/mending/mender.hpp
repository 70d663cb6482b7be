// Copies the pieces that a loss has left short, as soon as the nodes have voted. The ranks do so
// only late in a restart, and the next loss may come first. See
// journal/mending-before-the-ranks.md.
//
// No node knows who else holds its pieces. So each tells a *registrar*, which the piece's rank
// names, and a tree tells the registrars when all have been told. They then order the copies. A
// node talks to a few others, however many there are.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "launch/membership/knowledge.hpp"
#include "store/placement.hpp"
#include "store/rescue.hpp"

namespace sbx::launch {

using checkpoint::HeldPiece;
using checkpoint::RunPiece;

/// Heartbeats share the nodes' links, and wait for at most one of these for each reader.
inline constexpr std::int64_t kChunkBytes = 256 << 10;

/// Sent again until it is acknowledged.
struct CensusNote {
  struct Place {
    MemberId member = kNobody;
    std::string rack{};
    std::uint64_t team = 0;
    static auto fields(auto& s) { return std::tie(s.member, s.rack, s.team); }
  };
  enum class Kind : std::uint8_t { holdings, counted, complete, orders, ack, last = ack };
  struct Order {
    RunPiece piece;
    std::vector<MemberId> sources;
    bool is_urgent = false;
    static auto fields(auto& s) { return std::tie(s.piece, s.sources, s.is_urgent); }
  };

  Kind kind = Kind::ack;
  std::vector<HeldPiece> held{};
  std::vector<Order> orders{};
  MemberSet hung{};  ///< Their disks were not listed in time, so they are to take no copies.
  std::vector<Place> places{};  ///< They go up the tree when counted, and all come down again.
  std::uint64_t view = 0;
  std::int64_t number = 0;
  static auto fields(auto& s) {
    return std::tie(s.kind, s.held, s.orders, s.hung, s.places, s.view, s.number);
  }
};

struct ChunkAsk {
  RunPiece piece;
  std::int64_t offset = 0;
  static auto fields(auto& s) { return std::tie(s.piece, s.offset); }
};

struct Chunk {
  ChunkAsk ask;
  /// Nothing if the read failed. The last has fewer than `kChunkBytes`.
  std::optional<std::vector<std::byte>> bytes;
  static auto fields(auto& s) { return std::tie(s.ask, s.bytes); }
};

/// A state machine with no I/O. A member that dies stalls the census, until the next view's.
class Mender {
 public:
  /// None of these may call the mender before it returns.
  class Effects {
   public:
    virtual ~Effects() = default;
    virtual void send(MemberId to, const CensusNote& note) = 0;
    virtual void send(MemberId to, const ChunkAsk& ask) = 0;
    /// Calls `listed` later, unless the disk hangs.
    virtual void list(std::uint64_t view) = 0;
    /// Calls `written` later.
    virtual void write(const Chunk& chunk, bool is_last) = 0;
  };

  /// `rack` is empty if it is unknown.
  Mender(const Settings& settings, MemberId self, std::string rack, Effects& effects)
      : settings_(settings), self_(self), rack_(std::move(rack)), effects_(effects) {}

  /// Begins a census at each restart, and rests once the ranks have mended the copies themselves.
  /// Call it every heartbeat or so.
  void advance(Time now, const Knowledge& known);
  void listed(std::uint64_t view, const checkpoint::HeldPieces& held);
  void written(bool succeeded);
  void receive(MemberId from, const CensusNote& note);
  void receive(MemberId from, const Chunk& chunk);

 private:
  struct Unacknowledged {
    MemberId to = kNobody;
    CensusNote note;
    Time gap{};
    Time due{};
  };
  struct Record {
    std::set<MemberId> holders;
    std::set<MemberId> takers;
    int copies = 0;
    bool is_urgent = false;
  };
  /// All that lasts for one view.
  struct Census {
    std::uint64_t view = 0;
    /// Sorted. Idle members take no part: they may be dead, or hold checkpoints long since deleted.
    std::vector<MemberId> active;
    Time began{};
    bool has_listed = false;
    bool has_counted = false;
    bool is_complete = false;
    std::set<MemberId> counted_children{};
    MemberSet hung{};
    std::map<MemberId, CensusNote::Place> places{};
    std::map<std::int64_t, Unacknowledged> outbox{};
    std::map<RunPiece, Record> records{};  ///< Of the pieces whose registrar this is.
    std::set<RunPiece> taken{};
    /// With their sources, by whether they have only one, by urgency, and by piece.
    std::map<std::tuple<bool, bool, RunPiece>, std::vector<MemberId>> queue{};
  };
  /// It goes on through a new census, or a long one might never end.
  struct Transfer {
    ChunkAsk next;
    std::vector<MemberId> sources;
    int tries = 0;
    Time due{};
    bool is_writing = false;
    bool is_last = false;
  };

  static std::size_t place_of(const Census& census, MemberId member);
  std::vector<MemberId> children(const Census& census) const;
  /// Each machine's number, and its one rank, is its place among the active members.
  static checkpoint::Placement ring_of(const Census& census);
  /// By team, for those that are only a part of the job. Their ranks cannot reach the others'
  /// disks.
  static std::map<std::uint64_t, checkpoint::Placement> rings_of_teams(
      const Census& census, const checkpoint::Placement& ring);
  void post(Census& census, MemberId to, CensusNote note);
  void hear(Census& census, MemberId from, const CensusNote& note);
  /// Hears the notes to itself, and takes each step that is now due.
  void settle();
  void report_if_counted(Census& census);
  void order_copies(Census& census);
  void ask(Transfer& transfer);
  void try_next_source(Transfer& transfer);

  const Settings& settings_;
  MemberId self_;
  std::string rack_;
  Effects& effects_;
  Time now_{};
  std::pair<Round, JobId> followed_{};
  std::int64_t notes_ = 0;
  std::vector<CensusNote> to_self_;
  std::optional<Census> census_;
  std::optional<Transfer> transfer_;
};

}  // namespace sbx::launch
