#include "output/part_folders.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "file.hpp"
#include "output/folder.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;
using Names = std::set<std::string>;

constexpr std::string_view kSuffix = ".parts";
constexpr const char* kBoxes = "boxes";
constexpr const char* kWhole = "whole";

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

std::string checksum_of(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

/// A line of JSON, and then its checksum.
std::string to_text(const Tiling& tiling) {
  nlohmann::json all{{"folder", tiling.folder}};
  for (const Box& box : tiling.boxes) all["boxes"].push_back({box.origin, box.extent});
  const std::string line = all.dump();
  return line + '\n' + checksum_of(line);
}

Tiling tiling_in(const std::string& text) {
  const auto all = nlohmann::json::parse(text.substr(0, text.find('\n')));
  Tiling tiling{all.at("folder"), {}};
  for (const auto& box : all.at("boxes")) tiling.boxes.push_back({box.at(0), box.at(1)});
  return tiling;
}

/// Nothing if the file is missing or damaged.
std::string read_tiling(const fs::path& path) try {
  const auto file = File::open(path);
  std::string text = file.head(file.size());
  const std::string line = text.substr(0, text.find('\n'));
  return text == line + '\n' + checksum_of(line) ? text : "";
} catch (const sbx::Error& error) {
  if (error.exit() != sbx::Exit::bad_input) throw;
  return "";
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
  for (const auto& entry : fs::directory_iterator(out_ / Draft::kFolder, absent))
    known_.insert(entry.path().filename());
}

fs::path PartFolders::progress_of(const std::string& folder) const {
  return out_ / Draft::kFolder / folder;
}

void PartFolders::note_whole(const std::string& folder) const {
  if (fs::exists(progress_of(folder) / kWhole)) return;
  File::go_on(progress_of(folder) / kWhole).sync();
  File::reopen(progress_of(folder)).sync();
}

// A folder of 0.7 has nothing in .progress.
bool PartFolders::is_unfinished(const std::string& name) const {
  return fs::exists(progress_of(name)) && !fs::exists(progress_of(name) / kWhole);
}

void PartFolders::drop_all_but(std::span<const std::string> texts) const {
  if (!team_.is_first_on_machine()) return;
  std::error_code done_by_another;
  for (const std::string& name : known_) {
    const auto has = [&](const std::string& text) { return name.find(text) != std::string::npos; };
    if (std::ranges::any_of(texts, has) || !is_unfinished(name)) continue;
    if (name.ends_with(kSuffix)) fs::remove_all(out_ / name, done_by_another);
    fs::remove_all(progress_of(name), done_by_another);
  }
}

std::string PartFolders::find_tiling(const std::string& prefix) const {
  std::string text;
  team_.agree(
      [&] {
        for (auto name = known_.lower_bound(prefix);
             team_.is_first_on_machine() && text.empty() && name != known_.end() &&
             name->starts_with(prefix);
             ++name) {
          text = read_tiling(progress_of(*name) / kBoxes);
        }
      },
      meanwhile_);
  const auto first = static_cast<int>(-team_.max(text.empty() ? -team_.size() : -team_.rank()));
  return first < team_.size() ? team_.broadcast(std::move(text), first) : "";
}

Tiling PartFolders::open(std::int64_t step, const std::string& origin, bool is_new,
                         std::vector<Box> boxes) {
  const std::string prefix =
      prefix_of(step) + team_.broadcast(Draft::key_of(origin.empty() ? start_ : origin));
  const std::string found = is_new ? "" : find_tiling(prefix);
  Tiling tiling = found.empty()
                      ? Tiling{fmt::format("{}-{}-{}{}", prefix, start_, ++names_given_, kSuffix),
                               std::move(boxes)}
                      : tiling_in(found);
  known_.insert(tiling.folder);
  // Before the writing, or the parts of steps that were taken again would fill the disk.
  tidy(prefix_of(step), tiling.folder);
  // Every machine has the boxes, since any may be the next first one.
  const auto note_boxes = [&] {
    const fs::path progress = progress_of(tiling.folder);
    fs::create_directories(progress);
    fs::create_directories(out_ / tiling.folder);
    if (!read_tiling(progress / kBoxes).empty()) return;
    const std::string text = to_text(tiling);
    const auto file = File::create(progress / kBoxes);
    file.write(0, std::as_bytes(std::span(text)));
    file.sync();
  };
  on_each_disk(note_boxes);
  return tiling;
}

// The root goes first, so that on a shared disk the others find nothing to do.
void PartFolders::on_each_disk(const std::function<void()>& work) const {
  for (const bool is_turn : {team_.is_root(), team_.is_first_on_machine() && !team_.is_root()})
    team_.agree([&] { is_turn ? work() : void(); }, meanwhile_);
}

void PartFolders::tidy(std::int64_t step) const { tidy(prefix_of(step), ""); }

void PartFolders::tidy_all() const {
  std::error_code has_more;
  if (team_.is_root()) fs::remove(out_ / Draft::kFolder, has_more);
  const bool has_any =
      !known_.empty() || (team_.is_root() && fs::exists(out_ / OutputFolder::kSuperseded));
  if (team_.max(has_any ? 1 : 0) > 0) tidy("", "");
}

void PartFolders::tidy(const std::string& prefix, const std::string& in_use) const {
  const std::string lists = prefix.empty() ? "state_" : prefix;
  Listed listed;
  std::string here;
  team_.agree(
      [&] {
        if (team_.is_root()) {
          listed = {listed_in(out_, lists), listed_in(out_ / OutputFolder::kSuperseded, lists), {}};
        } else if (team_.is_first_on_machine() && !known_.empty() &&
                   !OutputFolder::is_in_use_by(out_, start_)) {
          here = nlohmann::json(listed_in(out_, lists)).dump();
        }
      },
      meanwhile_);
  for (const auto& bytes : team_.gather(std::as_bytes(std::span(here)))) {
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (!text.empty()) listed.by_earlier_roots.merge(nlohmann::json::parse(text).get<Names>());
  }
  const auto all = nlohmann::json::parse(team_.broadcast(
      nlohmann::json::array({listed.current, listed.superseded, listed.by_earlier_roots}).dump()));
  listed = {all.at(0), all.at(1), all.at(2)};
  listed.current.insert(in_use);
  on_each_disk([&] { tidy_here(prefix, listed); });
}

void PartFolders::tidy_here(const std::string& prefix, const Listed& listed) const {
  const fs::path aside = out_ / OutputFolder::kSuperseded;
  const Names& superseded = listed.superseded;
  if (known_.empty() && superseded.empty()) return;
  std::error_code done_by_another;
  Names names = entries_of(out_, prefix, kSuffix);
  names.merge(entries_of(out_ / Draft::kFolder, prefix, ""));
  for (const std::string& name : names) {
    if (listed.current.contains(name)) continue;
    if (superseded.contains(name)) {
      fs::create_directory(aside, done_by_another);
      fs::rename(out_ / name, aside / name, done_by_another);
    } else if (!known_.contains(name) || listed.by_earlier_roots.contains(name) ||
               (prefix.empty() && !is_unfinished(name))) {
      continue;  // Unless its step is written anew, a list on an absent machine may name it.
    } else if (name.ends_with(kSuffix)) {
      fs::remove_all(out_ / name, done_by_another);
    }
    fs::remove_all(progress_of(name), done_by_another);
  }
  if (prefix.empty()) fs::remove(out_ / Draft::kFolder, done_by_another);
  // A list that takes another's name in superseded/ replaces it, as a whole snapshot does.
  for (const std::string& name : entries_of(aside, prefix, kSuffix)) {
    const std::string step = name.substr(0, name.find('.') + 1);
    const auto same_step = superseded.lower_bound(step);
    if (!superseded.contains(name) && same_step != superseded.end() && same_step->starts_with(step))
      fs::remove_all(aside / name, done_by_another);
  }
}

}  // namespace wave
