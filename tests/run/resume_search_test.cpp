// Random shots with traces, which resume on other ranks, with other last digits, or after an edit.
// SBX_SEARCH="FIRST COUNT" tries other seeds than the first 12.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <sstream>

#include "basin.hpp"
#include "dice.hpp"

namespace sbx::test {
namespace {

struct Start {
  Site site;
  int ranks = 3;
  std::int64_t last = 0;
};

using History = std::map<std::int64_t, Site>;

struct Client {
  bool single = false;
  Options options;
  std::vector<Start> starts;
  std::string edit;  ///< Before the last start. Empty if there is none.
};

Site draw_site(Dice& dice, bool single) {
  Site site{.side = dice.count(24, 80), .way = static_cast<Way>(dice.below(5))};
  if (dice.chance(0.6)) site.contrast = dice.scale(1, 1000);
  if (dice.chance(0.4)) site.damping = dice.scale(1e-4, 1e-2);
  site.size = dice.scale(1e-6, 1e6);
  site.from_rest = dice.chance(0.6);
  if (!site.from_rest && !single && dice.chance(0.3))
    site.background = site.size * dice.scale(1, 1e5);
  for (auto count = dice.chance(0.7) ? dice.count(1, 40) : 0; count > 0; --count)
    site.receivers.push_back(dice.below(site.side * site.side));
  if (dice.chance(0.3)) site.geophone_unit = dice.scale(1e-6, 1e3);
  return site;
}

std::string draw_edit(Dice& dice, Site& site) {
  const auto kind = dice.below(5);
  if (kind == 0) site.first_soft_cell = 1 + dice.scale(1e-6, 0.1);
  if (kind == 1) site.contrast *= 1 + dice.scale(1e-8, 0.1);
  if (kind == 2) site.damping += dice.scale(1e-9, 1e-4);
  if (kind == 3 || (kind == 4 && site.receivers.empty())) ++site.pulse_x;
  if (kind == 4 && !site.receivers.empty())
    site.receivers.back() = (site.receivers.back() + 1) % (site.side * site.side);
  return std::array{"one cell", "the patch", "the damping", "the pulse", "a receiver"}.at(kind);
}

Client draw(unsigned seed) {
  Dice dice(seed);
  Client client;
  client.single = dice.chance(0.5);
  const Site site = draw_site(dice, client.single);
  const auto steps = dice.count(150, 600);
  client.options = lossy_for(steps);
  client.options.tolerance = dice.scale(client.single ? 5e-4 : 2e-4, 1e-2);
  client.options.checkpoint.tolerance = client.options.tolerance;
  for (std::int64_t last = 0; last < steps;) {
    last = dice.chance(0.7) ? std::min(last + dice.count(60, 300), steps) : steps;
    Start& start = client.starts.emplace_back(Start{site, dice.chance(0.5) ? 2 : 3, last});
    start.site.other_order = dice.chance(0.3);
    start.site.other_digits = dice.chance(0.3);
  }
  if (client.starts.size() > 1 && dice.chance(0.4))
    client.edit = draw_edit(dice, client.starts.back().site);
  return client;
}

std::string describe(const Client& client) {
  const Site& site = client.starts.front().site;
  std::ostringstream text;
  text << (client.single ? "float" : "double") << ", side " << site.side << ", way "
       << static_cast<int>(site.way) << ", contrast " << site.contrast << ", damping "
       << site.damping << ", from rest " << site.from_rest << ", background " << site.background
       << ", receivers " << site.receivers.size() << ", tolerance " << client.options.tolerance
       << ", edit: " << client.edit;
  for (const Start& start : client.starts)
    text << "; " << start.ranks << " ranks to " << start.last;
  return text.str();
}

/// Returns whether it was accepted, and has left a checkpoint just before its result.
/// `history` has the site of each earlier start, by the first of its steps that still count.
template <class T>
bool take(const Client& client, const Start& start, History& history) {
  const Team team(start.ranks);
  const auto note_start = [&](std::int64_t first_step) {
    MPI_Bcast(&first_step, 1, MPI_INT64_T, 0, MPI_COMM_WORLD);
    history.erase(history.lower_bound(first_step), history.end());
    history[first_step] = start.site;
  };
  if (team.comm == MPI_COMM_NULL) {
    note_start(0);
    return true;
  }
  const bool is_last = &start == &client.starts.back();
  try {
    Basin<T> basin(saving_at(start.last - 1, client.options), start.site, team.comm);
    basin.run_to(start.last);
    note_start(basin.steps_begun_at);
    Basin<T> exact(exact_for(start.last), start.site, team.comm);
    exact.track_peak(history);
    exact.run_to(start.last);
    EXPECT_LE(basin.error_against(exact), client.options.tolerance) << "at step " << start.last;
    return true;
  } catch (const Error& error) {
    EXPECT_TRUE(is_last && !client.edit.empty()) << error.what();
    EXPECT_THAT(error.what(), testing::HasSubstr("another problem"));
    note_start(0);
    return false;
  }
}

TEST(ResumeSearch, NoSoundResumeIsRefusedAndNoneEndsOutsideItsLimits) {
  for (const unsigned seed : seeds(12)) {
    Client client = draw(seed);
    SCOPED_TRACE("seed " + std::to_string(seed) + ": " + describe(client));
    const Folder folder;
    client.options.checkpoint.folder = folder.path;
    History history;
    for (const Start& start : client.starts) {
      const bool accepted = client.single ? take<float>(client, start, history)
                                          : take<double>(client, start, history);
      if (total(accepted ? 0 : 1) > 0) break;
      if (seed % 2 == 0 && &start != &client.starts.back()) folder.lose_the_result();
    }
  }
}

}  // namespace
}  // namespace sbx::test
