#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "launch/membership/knowledge.hpp"
#include "launch/os/files.hpp"

namespace sbx::launch {

inline constexpr const char* kVoteFileName = "node.votes";

/// The member's record, and what `sbx status` needs to explain it.
struct Votes {
  std::uint64_t serial = 0;
  MemberId member = 0;
  std::int32_t members = 0;
  std::uint64_t command = 0;  ///< A digest of the program and its arguments.
  std::string self{};
  std::string scratch{};
  Record record{};
  std::uint64_t list = 0;  ///< A digest of `--members`. The record's successors hold only for it.

  static auto fields(auto& votes) {
    return std::tie(votes.serial, votes.member, votes.members, votes.command, votes.self,
                    votes.scratch, votes.record, votes.list);
  }
};

/// The newest of a vote file's records that is whole. A damaged file is like an empty disk.
std::optional<Votes> parse_vote_file(std::span<const std::byte> bytes);

/// What is in a store's vote file, and whether a node is using it.
struct StoreVotes {
  std::optional<Votes> votes;
  bool node_alive = false;
};
StoreVotes inspect_votes(const std::filesystem::path& store);

/// A node's votes in its store. The file's two halves are overwritten in turn, so a torn write
/// leaves the last record, and a node can still vote on a full disk. It is locked while open.
class VoteFile {
 public:
  /// Throws `Exit::fenced` if another node has the store.
  explicit VoteFile(const std::filesystem::path& store);

  [[nodiscard]] const Votes& found() const { return found_; }
  /// Returns once the votes are durable, with false if they may not be.
  bool write(Votes votes);

 private:
  std::vector<std::filesystem::path> unsynced_;  ///< Folders.
  Descriptor file_;
  Votes found_;
  std::uint64_t serial_ = 0;
};

}  // namespace sbx::launch
