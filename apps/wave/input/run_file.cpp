#include "input/run_file.hpp"

#include <fmt/ranges.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>
#include <utility>

#include "file.hpp"
#include "input/parsed_file.hpp"
#include "model/copies.hpp"
#include "pulse/job_notes.hpp"
#include "sbx/version.hpp"

namespace wave {
namespace {

namespace fs = std::filesystem;

/// Stands in place of the files, for the rest of the job.
constexpr std::string_view kFinished = "finished";
/// In `--out` and the archive, for spares that take over after every machine with a copy is lost.
constexpr const char* kSharedCopy = ".inputs";

std::string read_copy(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return std::move(text).str();
}

/// An empty `suffix` gives an empty path.
auto in_job(const std::string& suffix) {
  return suffix.empty() ? sbx::base::PrivatePath("") : sbx::pulse::job_file(suffix);
}

/// A host that no launcher of sbx runs on has no place for it.
void write_copy(const std::string& path, std::string_view text) {
  if (path.empty()) return;
  const auto staged = fmt::format("{}.{}", path, getpid());
  std::error_code ignored;
  if (std::ofstream(staged) << text << std::flush) fs::rename(staged, path, ignored);
  fs::remove(staged, ignored);
}

/// An archive's disk may hang, which must not hold the job up. `work` may outlive the call.
template <class Work>
std::string with_patience(Work work) {
  constexpr std::chrono::seconds kPatience{2};
  std::packaged_task<std::string()> task(std::move(work));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  return result.wait_for(kPatience) == std::future_status::ready ? result.get() : "";
}

void require_same_overrides(const Team& team, const std::string& overrides) {
  const auto roots = team.broadcast(overrides);
  team.agree([&] {
    if (overrides == roots) return;
    throw bad_input(R"(--set gives "{}" on rank 0 but "{}" on rank {}; it must be the same on all)",
                    roots, overrides, team.rank());
  });
}

/// Only the root needs the file. But after a failure any machine may be the root, so a copy that
/// another rank can read must say the same.
std::string read_alike(const Team& team, const fs::path& path) {
  std::string text = team.from_root([&] { return read_run_file(path); });
  team.agree([&] {
    if (team.is_root() || access(path.c_str(), R_OK) != 0) return;
    if (say_the_same(text, read_run_file(path), path)) return;
    throw bad_input("{} differs between the machines of ranks 0 and {}; copy one file to all",
                    path.string(), team.rank());
  });
  return text;
}

std::vector<TableFile*> tables_of(Settings& settings) {
  std::vector<TableFile*> tables;
  if (settings.wavelet_file) tables.push_back(&settings.wavelet_file->table);
  if (settings.shots_file) tables.push_back(&*settings.shots_file);
  if (settings.receivers_file) tables.push_back(&*settings.receivers_file);
  return tables;
}

/// On the root. After a failure, any machine may have that.
std::string read_table_alike(const Team& team, const fs::path& path) {
  require_same_file(team, path);
  std::string bytes;
  team.agree([&] {
    if (!team.is_root()) return;
    const auto file = File::open(path);
    bytes = file.head(file.size());
  });
  return bytes;
}

std::string digest_of(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

/// The parsed form of the job's run file, as the root of an earlier start left it on this machine.
class KeptForm {
 public:
  /// With an empty `suffix`, nothing is kept.
  KeptForm(const std::string& suffix, std::string_view text)
      : path_(in_job(suffix.empty() ? "" : suffix + "-parsed")),
        key_(fmt::format("{} {} ", sbx::version(), digest_of(text))) {}

  /// Empty unless it is whole, and is that of the text.
  [[nodiscard]] std::string read() const {
    const std::string all = read_copy(path_.get());
    std::string parsed = all.substr(all.find('\n') + 1);
    return all.starts_with(head(parsed)) ? parsed : "";
  }
  void write(const std::string& parsed) const { write_copy(path_.get(), head(parsed) + parsed); }

 private:
  [[nodiscard]] std::string head(std::string_view parsed) const {
    return key_ + digest_of(parsed) + '\n';
  }

  sbx::base::PrivatePath path_;
  std::string key_;
};

/// What the launcher is told of a command: its files' digest, and at last `kFinished`.
std::string note_of(const std::string& command, std::string_view state) {
  return fmt::format("{}={}", command, state);
}

bool has_note(const std::string& start) {
  return std::ranges::any_of(sbx::pulse::job_notes(),
                             [&](const std::string& note) { return note.starts_with(start); });
}

struct Search {
  bool is_scripts = false;  ///< Within one start, only a script gives the command again.
  int holder = -1;          ///< A rank that has a copy.
};

/// Of all ranks' copies. `head` begins one that this start wrote. It also compares the overrides.
Search search(const Team& team, const std::string& copy, const std::string& head,
              const std::string& command, const std::string& overrides) {
  const bool has_finished = copy == kFinished || has_note(note_of(command, kFinished));
  // A double holds 53 bits.
  const auto given = static_cast<double>(XXH3_64bits(overrides.data(), overrides.size()) >> 11);
  std::array most{has_finished || copy.starts_with(head) ? 1.0 : 0.0,
                  copy.empty() ? -1.0 : team.rank(), given, -given};
  team.max_each(most);
  if (most[2] != -most[3]) require_same_overrides(team, overrides);
  return {most[0] > 0, static_cast<int>(most[1])};
}

/// Spares may find no copy. Then the files that they have read must be the job's.
void hold_to_first_files(const JobInputs& inputs) {
  const auto note = note_of(inputs.command, inputs.files);
  if (has_note(note_of(inputs.command, "")) && !has_note(note)) throw inputs_have_changed();
  sbx::pulse::leave_job_note(note);
}

}  // namespace

sbx::Error inputs_have_changed() {
  return bad_input(
      "the run file or a table has changed since this job began, and the machines that kept them "
      "are lost. Put them back, and give the command again");
}

// A copy has a line that names the job's command, one with the start that wrote it, and then a CBOR
// list of the run file and its tables.
RunFile::RunFile(const Team& team, const fs::path& path, const fs::path& out,
                 const std::vector<std::string>& overrides) {
  const auto assignments = fmt::format("{}", fmt::join(overrides, " "));
  const auto& command = command_ =
      digest_of(fmt::format("{}\n{}\n{}\n{}\n{}", variable("SBX_JOB"), fs::current_path().string(),
                            path.string(), out.string(), assignments));
  // The launcher keeps such files on this machine until the job ends.
  if (team.is_first_on_machine() && !variable("SBX_JOB_ROLL").empty()) {
    own_copy_ = '-' + command;
    if (team.is_root()) shared_copy_ = out / kSharedCopy;
  }
  auto copy = read_copy(in_job(own_copy_).get());
  const auto head = fmt::format("{}\n{}\n", command, variable("SBX_JOB_START"));
  Search found = search(team, copy, head, command, assignments);
  if (found.holder < 0) {
    copy = read_copy(shared_copy_);
    if (!copy.starts_with(command)) copy.clear();
    found = search(team, copy, head, command, assignments);
  }
  const bool is_scripts = found.is_scripts;
  int holder = is_scripts ? -1 : found.holder;

  std::string packed;
  std::vector<std::string> files;
  const auto note_files = [&] {
    if (!packed.empty()) settings_.job_inputs = {command, digest_of(packed)};
  };
  const auto tell_launcher = [&] {
    note_files();
    if (shared_copy_.empty()) return;
    if (is_scripts) return sbx::pulse::leave_job_note(note_of(command, kFinished));
    hold_to_first_files(settings_.job_inputs);
  };
  const auto parse = [&] {
    const std::string parsed = team.from_root([&] {
      if (holder >= 0) nlohmann::json::from_cbor(packed).get_to(files);
      const KeptForm kept(own_copy_, files.at(0));
      std::string form = holder >= 0 ? kept.read() : "";
      if (form.empty()) {
        kept.write(form = parse_whole(files.at(0), path, overrides, settings_));
      } else {
        settings_ = settings_of(form, path);
      }
      if (holder >= 0) tell_launcher();
      return form;
    });
    if (!team.is_root()) settings_ = settings_of(parsed, path);
    const auto& archive = settings_.options.checkpoint.archive;
    archived_copy_ = shared_copy_.empty() || archive.empty() ? "" : archive / kSharedCopy;
  };
  if (holder < 0) {
    files = {read_alike(team, path)};
    parse();
    // Only the run file says where the archive is.
    if (!archived_copy_.empty() && !is_scripts)
      copy = with_patience([archived = archived_copy_] { return read_copy(archived); });
    if (team.max(!is_scripts && copy.starts_with(command) && !copy.starts_with(head) ? 1 : 0) > 0)
      holder = 0;
  }
  if (holder >= 0) {
    packed = team.give_to_machines(copy.substr(copy.find('\n', command.size() + 1) + 1), holder);
    parse();
  }
  const auto tables = tables_of(settings_);
  if (holder < 0) {
    for (const TableFile* table : tables) files.push_back(read_table_alike(team, table->path));
    if (!shared_copy_.empty() && !is_scripts) nlohmann::json::to_cbor(files, packed);
    packed = team.give_to_machines(packed, 0);
    team.agree(tell_launcher);
  }
  for (std::size_t i = 0; team.is_root() && i < tables.size(); ++i)
    tables[i]->bytes = std::make_shared<const std::string>(std::move(files.at(i + 1)));
  note_files();
  copy = is_scripts ? std::string(kFinished) : head + packed;
  write_copy(in_job(own_copy_).get(), copy);
  if (!shared_copy_.empty()) to_share_ = std::move(copy);
}

void RunFile::note_begun() const {
  const auto copy = std::exchange(to_share_, {});
  if (copy.empty()) return;
  write_copy(shared_copy_, copy);
  if (archived_copy_.empty()) return;
  with_patience([archived = archived_copy_, copy] {
    write_copy(archived, copy);
    return std::string();
  });
}

void RunFile::note_finished() const {
  write_copy(in_job(own_copy_).get(), kFinished);
  if (!shared_copy_.empty()) sbx::pulse::leave_job_note(note_of(command_, kFinished));
  std::error_code ignored;
  fs::remove(shared_copy_, ignored);
  if (archived_copy_.empty()) return;
  with_patience([archived = archived_copy_] {
    std::remove(archived.c_str());
    return std::string();
  });
}

}  // namespace wave
