#include "survey.hpp"

#include <cstdio>
#include <nlohmann/json.hpp>
#include <optional>

#include "output/folder.hpp"

namespace wave {
namespace {

constexpr const char* kList = "survey.json";

/// The summary is written last, and is set aside before any other file changes.
bool has_results(const std::filesystem::path& folder, const std::string& request) {
  const Receipts receipts(folder);
  return receipts.has(OutputFolder::kSummary, request) && receipts.are_untouched() &&
         exists(folder / "energy.csv") && exists(folder / "slice.npy") &&
         !exists(folder / OutputFolder::kNote);
}

}  // namespace

void run_survey(const Team& team, const Acquisition& acquisition, const Setup& setup,
                const std::filesystem::path& out, const Shoot& shoot) {
  const Stopwatch since_start;
  OldSummary old_list(out, kList);
  std::optional<OutputFolder> folder;
  team.agree([&] {
    if (!team.is_root()) return;
    folder.emplace(out);
    folder->mark_unfinished();
    folder->set_aside([](const std::string& name) { return name == kList; });
  });
  old_list.set_aside();

  const auto& shots = acquisition.shots();
  auto list = nlohmann::json::array();
  for (const auto shot : shots) {
    const auto settings = acquisition.settings(shot);
    const auto name = folder_of_shot(shot);
    const bool is_there = team.is_root() && has_results(out / name, request(settings, setup));
    const bool skipped = team.max(is_there ? 1 : 0) > 0;
    list.push_back({{"shot", shot},
                    {"folder", name},
                    {"receivers", settings.problem.receivers.size()},
                    {"skipped", skipped}});
    if (team.is_root()) {
      fmt::print("shot {}, {} of {}{}\n", shot, list.size(), shots.size(),
                 skipped ? ", is finished already" : "");
      std::fflush(stdout);
    }
    if (!skipped) shoot(settings, out / name, Stopwatch());
  }
  team.agree([&] {
    if (!team.is_root()) return;
    // Only now, since a start that its first shot refuses must not end a job that is running.
    folder->write(kList, nlohmann::json{{"shots", list}}.dump(2) + '\n');
    folder->fence_earlier_starts();
    folder->mark_finished();
    fmt::print("finished {} shots in {:.2f} s; the results are in {} on {}\n", shots.size(),
               since_start.seconds(), out.string(), machine_name());
  });
}

}  // namespace wave
