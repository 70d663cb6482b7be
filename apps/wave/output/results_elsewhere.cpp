#include "output/results_elsewhere.hpp"

#include <fmt/format.h>

#include <fstream>
#include <map>
#include <set>
#include <span>
#include <sstream>
#include <tuple>

#include "file.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

/// Each file in it is named after the start that finished. It has that start's machine and job, or
/// nothing once it is withdrawn. So a machine that was away then cannot bring an old note back.
constexpr const char* kNotes = ".results-elsewhere";

struct Note {
  std::string machine;
  std::string job;
};

/// Of a folder, or of all machines' folders, with three lines for each.
class Notes {
 public:
  static std::string read(const fs::path& folder) {
    std::string text;
    std::error_code none;
    for (const auto& entry : fs::directory_iterator(folder, none)) {
      Note note;
      std::ifstream file(entry.path());
      std::getline(std::getline(file, note.machine), note.job);
      text += fmt::format("{}\n{}\n{}\n", entry.path().filename().string(), note.machine, note.job);
    }
    return text;
  }

  void add(std::istream& text) {
    std::string start;
    for (Note note; std::getline(text, start) && std::getline(text, note.machine) &&
                    std::getline(text, note.job);) {
      if (note.machine.empty() || !by_start.contains(start)) by_start[start] = note;
    }
  }

  std::map<std::string, Note> by_start;
};

/// The notes that stand for machines with no rank, on the root.
std::map<std::string, Note> notes_of_absent(const Team& team, const fs::path& folder) {
  const std::string own =
      team.is_first_on_machine() ? machine_name() + '\n' + Notes::read(folder) : "";
  Notes notes;
  std::set<std::string> present;
  for (const auto& bytes : team.gather(std::as_bytes(std::span(own)))) {
    std::istringstream text(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
    if (std::string machine; std::getline(text, machine)) present.insert(machine);
    notes.add(text);
  }
  std::erase_if(notes.by_start, [&](const auto& entry) {
    return entry.second.machine.empty() || present.contains(entry.second.machine);
  });
  return notes.by_start;
}

}  // namespace

void ResultsElsewhere::note(const OutputFolder* folder) const {
  const std::string start = team_.broadcast(folder != nullptr ? folder->start() : "");
  const std::string text = team_.broadcast(machine_name() + '\n' + variable("SBX_JOB") + '\n');
  if (team_.is_first_on_machine() && !OutputFolder::is_in_use_by(out_, start)) {
    try {
      fs::create_directories(out_ / kNotes);
      const auto file = File::create(out_ / kNotes / start);
      file.write(0, std::as_bytes(std::span(text)));
      file.sync();
      File::reopen(out_ / kNotes).sync();
    } catch (const std::exception& error) {
      // The job does not need this machine's folder, and the others have the same note.
      fmt::print(stderr, "sbx-wave: cannot note where the results are: {}\n", error.what());
    }
  }
  // The root's staging folder must outlast every look at it.
  std::ignore = team_.max(0);
}

void ResultsElsewhere::require_within_reach() const {
  const auto absent = notes_of_absent(team_, out_ / kNotes);
  team_.agree([&] {
    for (const auto& [start, note] : absent) {
      // A launcher's restart asks for the same results.
      if (!note.job.empty() && note.job == variable("SBX_JOB")) continue;
      throw sbx::Error(
          sbx::Exit::bad_input,
          fmt::format("the run's earlier results are in {} on {}, which has no ranks, and would "
                      "pass for the new ones there. Give a new --out, and set SBX_FOLDER=moved. If "
                      "that disk is gone, you may instead delete {} on each machine",
                      out_.string(), note.machine, (out_ / kNotes).string()));
    }
  });
}

void ResultsElsewhere::withdraw_notes() const {
  std::string standing;
  for (const auto& entry : notes_of_absent(team_, out_ / kNotes)) standing += entry.first + '\n';
  standing = team_.broadcast(standing);
  if (!team_.is_first_on_machine()) return;
  std::error_code ignored;
  for (const auto& entry : fs::directory_iterator(out_ / kNotes, ignored)) {
    if (standing.find(entry.path().filename().string()) == std::string::npos)
      fs::resize_file(entry.path(), 0, ignored);
  }
}

}  // namespace wave
