// What a checkpoint says of the runs that were stepped in turn with its own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

namespace sbx::checkpoint {

struct Link {
  std::uint64_t run = 0;  ///< The other's `Manifest::name_in_cuts`.
  /// Checkpoints of the two belong together if they give each other the same mark. No link is 0.
  std::uint64_t mark = 0;
  bool is_open = false;  ///< Neither may resume without the other.
  bool has_alternated =
      false;  ///< False for runs that 0.4 saved together as one followed the other.
  /// Rises whenever this run goes back to step 0, once they have alternated. The one that gives the
  /// other a lower number has steps of a pass that the other has given up.
  std::int64_t pass = 0;

  static auto fields(auto& s) {
    return std::tie(s.run, s.mark, s.is_open, s.has_alternated, s.pass);
  }
};

struct Cut {
  std::vector<Link> links;
  /// The run that is stepped first after a cut that was guessed, or 0 for a declared one.
  std::uint64_t next = 0;
  std::int64_t longest_wait = 0;  ///< No longer used.
  /// Whether it has been stepped in turn with a run that could not be saved at the same cuts.
  bool is_torn = false;
  std::vector<std::uint64_t> partner_folders{};  ///< Of format 6, and no longer used.

  [[nodiscard]] Link link_to(std::uint64_t run) const {
    const auto found = std::ranges::find(links, run, &Link::run);
    return found == links.end() ? Link{run} : *found;
  }
  /// The pass never falls.
  void set(Link link) {
    link.pass = std::max(link.pass, link_to(link.run).pass);
    const auto found = std::ranges::find(links, link.run, &Link::run);
    (found == links.end() ? links.emplace_back() : *found) = link;
  }
  [[nodiscard]] bool is_empty() const { return links.empty() && !is_torn; }

  static auto fields(auto& s) { return std::tie(s.links, s.next, s.longest_wait, s.is_torn); }
};

}  // namespace sbx::checkpoint
