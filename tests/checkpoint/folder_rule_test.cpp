#include "checkpoint/protocol/folder_rule.hpp"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace sbx::checkpoint {
namespace {

using enum FolderUse;

constexpr std::array kWords{FolderWord::none, FolderWord::moved, FolderWord::copied,
                            FolderWord::fresh};

struct Row {
  const char* folder;
  FolderFacts facts;
  std::array<FolderUse, kWords.size()> uses;
};

TEST(FolderRule, FollowsTheTable) {
  const std::array<Row, 13> rows{{
      {"marked, at another path", {.has_mark = true}, {refuse, take, branch, refuse}},
      {"a copy in its original's place",
       {.has_mark = true, .is_at_saved_path = true},
       {branch, branch, branch, branch}},
      {"new, for the next job",
       {.is_named = true, .is_next_job = true},
       {refuse, take, branch, start_anew}},
      {"new, with another request", {.is_named = true}, {refuse, branch, branch, start_anew}},
      {"new, after the run's end",
       {.is_finished = true, .is_named = true},
       {start_anew, branch, branch, start_anew}},
      {"new, with the run's archive",
       {.is_archived = true, .is_finished = true, .is_named = true},
       {refuse, branch, branch, refuse}},
      {"new, for other results",
       {.is_named = true, .can_serve = false},
       {refuse, refuse, refuse, start_anew}},
      {"new, in a team",
       {.may_have_twin = true, .is_named = true, .is_next_job = true},
       {start_anew, take, branch, start_anew}},
      {"emptied",
       {.is_at_saved_path = true, .is_next_job = true},
       {take, take, branch, start_anew}},
      {"emptied after the run's end",
       {.is_at_saved_path = true, .is_finished = true, .is_named = true},
       {branch, branch, branch, start_anew}},
      {"a scratch folder",
       {.is_at_saved_path = true, .is_finished = true},
       {start_anew, start_anew, branch, start_anew}},
      {"a name that another problem had",
       {.is_at_saved_path = true, .has_other_fingerprint = true},
       {start_anew, start_anew, start_anew, start_anew}},
      {"a spare's own",
       {.is_at_saved_path = true, .has_lost_mark = true, .is_finished = true},
       {take, take, take, take}},
  }};
  for (const Row& row : rows) {
    for (std::size_t i = 0; i < kWords.size(); ++i)
      EXPECT_EQ(decide_folder(kWords[i], row.facts), row.uses[i]) << row.folder << ", word " << i;
  }
}

FolderFacts facts_of(unsigned bits) {
  const auto next = [&] { return (std::exchange(bits, bits / 2) & 1U) != 0; };
  return {next(), next(), next(), next(), next(), next(),
          next(), next(), next(), next(), next(), next()};
}

TEST(FolderRule, NeverAsksARestartNorGivesAResultAway) {
  for (unsigned bits = 0; bits < 1U << 12U; ++bits) {
    const FolderFacts run = facts_of(bits);
    if (run.has_other_fingerprint || (run.is_next_job && run.is_finished)) continue;
    for (const FolderWord word : kWords) {
      const FolderUse use = decide_folder(word, run);
      EXPECT_FALSE(run.is_restart && run.can_serve && use == refuse) << bits;
      EXPECT_FALSE(run.is_finished && !run.has_mark && !run.has_lost_mark && use == take) << bits;
      EXPECT_FALSE(run.has_mark && use == start_anew) << bits;
    }
  }
}

}  // namespace
}  // namespace sbx::checkpoint
