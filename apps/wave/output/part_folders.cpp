#include "output/part_folders.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "file.hpp"
#include "output/folder.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;
using Names = std::set<std::string>;

constexpr std::string_view kSuffix = ".parts";

std::string prefix_of(std::int64_t step) { return fmt::format("state_{}.", step); }

Names entries_of(const fs::path& folder, const std::string& prefix, std::string_view suffix) {
  Names names;
  if (!fs::exists(folder)) return names;
  for (const auto& entry : fs::directory_iterator(folder)) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) && name.ends_with(suffix)) names.insert(name);
  }
  return names;
}

/// The folders that the lists in `folder` name. A damaged list names none, and one that cannot
/// be read is an error.
Names listed_in(const fs::path& folder, const std::string& prefix) {
  Names names;
  for (const std::string& name : entries_of(folder, prefix, ".json")) {
    const auto file = File::reopen(folder / name);
    const auto list = nlohmann::json::parse(file.head(file.size()), nullptr, false);
    const nlohmann::json::json_pointer first("/parts/0/file");
    if (list.contains(first) && list[first].is_string())
      names.insert(fs::path(list[first].get<std::string>()).parent_path());
  }
  return names;
}

}  // namespace

PartFolders::PartFolders(const Team& team, fs::path out, const std::string& start,
                         std::function<void()> meanwhile)
    : team_(team),
      out_(std::move(out)),
      start_(team.broadcast(start)),
      meanwhile_(std::move(meanwhile)) {
  std::error_code absent;
  if (!team.is_first_on_machine()) return;
  for (const auto& entry : fs::directory_iterator(out_, absent)) {
    if (entry.path().extension() == kSuffix) known_.insert(entry.path().filename());
  }
}

fs::path PartFolders::new_name(std::int64_t step) {
  return *known_.insert(fmt::format("{}{}-{}{}", prefix_of(step), start_, ++names_given_, kSuffix))
              .first;
}

void PartFolders::tidy(std::int64_t step) const { tidy(prefix_of(step), true); }

// A list of another step may be on the disk of an earlier root.
void PartFolders::tidy_superseded() const { tidy("state_", false); }

void PartFolders::tidy(const std::string& prefix, bool may_delete) const {
  const fs::path aside = out_ / OutputFolder::kSuperseded;
  nlohmann::json lists;
  team_.agree(
      [&] {
        if (team_.is_root())
          lists = {may_delete ? listed_in(out_, prefix) : Names(), listed_in(aside, prefix)};
      },
      meanwhile_);
  lists = nlohmann::json::parse(team_.broadcast(lists.dump()));
  const auto current = lists.at(0).get<Names>();
  const auto superseded = lists.at(1).get<Names>();
  if (!may_delete && superseded.empty()) return;
  const auto tidy_here = [&] {
    std::error_code done_by_another;
    for (const std::string& name : entries_of(out_, prefix, kSuffix)) {
      if (superseded.contains(name)) {
        fs::create_directory(aside, done_by_another);
        fs::rename(out_ / name, aside / name, done_by_another);
      } else if (may_delete && known_.contains(name) && !current.contains(name)) {
        fs::remove_all(out_ / name, done_by_another);
      }
    }
    // A list that takes another's name in superseded/ replaces it, as a whole snapshot does.
    for (const std::string& name : entries_of(aside, prefix, kSuffix)) {
      const auto same_step = superseded.lower_bound(name.substr(0, name.find('.') + 1));
      if (!superseded.contains(name) && same_step != superseded.end() &&
          same_step->starts_with(name.substr(0, name.find('.') + 1))) {
        fs::remove_all(aside / name, done_by_another);
      }
    }
  };
  // The root goes first, so that on a shared disk the others find nothing to do.
  for (const bool is_turn : {team_.is_root(), team_.is_first_on_machine()})
    team_.agree([&] { is_turn ? tidy_here() : void(); }, meanwhile_);
}

}  // namespace wave
