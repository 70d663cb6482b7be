// Words that a rank leaves for the later starts of its job. The launchers keep them, so they
// outlast every machine that ran ranks. See journal/bugs/spares-ran-an-edited-run-file.md.
#pragma once

#include <cstdio>
#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <vector>

#include "pulse/job_files.hpp"

namespace sbx::pulse {

/// The notes that a start is given, with spaces between them.
inline constexpr const char* kNotesVariable = "SBX_JOB_NOTES";
/// Added to the roll's path, for the file to which the ranks add a line for each note.
inline constexpr const char* kNotesSuffix = ".notes";
/// In the exit code's place and before a note, from a rank that cannot reach that file.
inline constexpr std::string_view kNoteWords = "none yet: a note: ";
inline constexpr std::size_t kLongestNote = 64;

/// What earlier starts of this job have left.
inline std::vector<std::string> job_notes() {
  std::istringstream words(base::environment_text(kNotesVariable));
  return {std::istream_iterator<std::string>(words), {}};
}

/// `note` has no spaces. Does nothing under another launcher than sbx's.
inline void leave_job_note(const std::string& note) {
  if (std::ofstream(job_file(kNotesSuffix).get(), std::ios::app) << note + '\n' << std::flush)
    return;
  if (const std::string folder = base::environment_text(kFolderVariable); !folder.empty())
    std::fputs((exit_line_start(folder).append(kNoteWords) + note + '\n').c_str(), stderr);
}

}  // namespace sbx::pulse
