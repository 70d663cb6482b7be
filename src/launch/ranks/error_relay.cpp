#include "launch/ranks/error_relay.hpp"

#include <poll.h>

#include <array>
#include <charconv>

#include "launch/os/process.hpp"
#include "pulse/page.hpp"

namespace sbx::launch {
namespace {

constexpr int kTick_ms = 100;
constexpr std::size_t kLongestLine = 4096;

}  // namespace

ErrorRelay::ErrorRelay(std::string line_start, JobNotes& notes)
    : line_start_(std::move(line_start)),
      notes_(notes),
      thread_([this](const std::stop_token& stop) { relay(stop); }) {}

int ErrorRelay::finish() {
  pipe_.write_end = Descriptor();
  thread_ = {};
  int code = 0;
  for (const auto& rank : codes_) code = weightier(code, rank.second);
  return code;
}

/// A child of the launcher may keep the pipe open, so its end is not waited for. One read takes all
/// that a pipe can hold.
void ErrorRelay::relay(const std::stop_token& stop) {
  std::array<char, 65536> buffer{};
  for (bool last = false; !last;) {
    last = stop.stop_requested();
    pollfd source{pipe_.read_end.get(), POLLIN, 0};
    if (poll(&source, 1, last ? 0 : kTick_ms) <= 0) continue;
    const ssize_t size = read(source.fd, buffer.data(), buffer.size());
    if (size <= 0) return;
    const std::string output = scan({buffer.data(), static_cast<std::size_t>(size)});
    write_all(STDERR_FILENO, std::as_bytes(std::span(output)));
  }
}

// A line that came in two reads is passed on, since its first part has been.
std::string ErrorRelay::scan(std::string_view output) {
  std::string shown;
  for (const char letter : output) {
    shown += letter;
    if (letter != '\n') {
      // sbx's words come last in a line, which a progress bar may have made very long.
      if (line_.size() == 2 * kLongestLine) {
        mpi_has_failed_ |= tells_of_mpi_error(line_);
        line_.erase(0, kLongestLine);
      }
      line_ += letter;
      continue;
    }
    const std::string line = std::exchange(line_, {});
    if (take(line) && shown.size() > line.size()) shown.resize(shown.size() - line.size() - 1);
  }
  return shown;
}

bool ErrorRelay::take(const std::string& line) {
  mpi_has_failed_ |= tells_of_mpi_error(line);
  // The launcher may have put the rank's number in front.
  const std::size_t at = line.find(line_start_);
  if (at == std::string::npos) return false;
  const std::string_view words = std::string_view(line).substr(at + line_start_.size());
  stop_failed_ |= words.starts_with(pulse::kStopFailedWords);
  if (words.starts_with(pulse::kRankBegan)) {
    words_.erase(pulse::kRankFinished);
    has_ranks_ = true;
  }
  if (words.starts_with(pulse::kStoreElsewhereWords)) has_store_to_test_ = true;
  for (const char* word :
       {pulse::kRankBegan, pulse::kRankFinished, pulse::kOtherFinished, pulse::kRankUnderHydra,
        pulse::kUnnamedElsewhereWords, pulse::kArchivesNamedWords}) {
    if (words.starts_with(word)) words_.insert(word);
  }
  if (words.starts_with(pulse::kNoteWords))
    notes_.add(std::array{std::string(words.substr(pulse::kNoteWords.size()))});
  if (words.starts_with(pulse::kLeftMpiWords)) ++outside_mpi_;
  if (words.starts_with(pulse::kExitsWords)) --outside_mpi_;
  if (words.starts_with(pulse::kWorkingWords)) heard_work_ = true;
  if (words.starts_with(pulse::kWorksOutsideWords)) heard_work_outside_ = true;
  if (words.starts_with(pulse::kTeamOpensWords)) ++open_teams_;
  if (words.starts_with(pulse::kTeamClosesWords)) --open_teams_;
  if (words.starts_with(pulse::kAwaitsTestWords)) awaits_test_ = true;
  if (words.starts_with(pulse::kPassedTestWords)) has_passed_test_ = true;
  int code = 0;
  const auto [name, error] = std::from_chars(words.data(), words.data() + words.size(), code);
  if (error != std::errc{}) return true;
  codes_[name] = code;
  return false;
}

}  // namespace sbx::launch
