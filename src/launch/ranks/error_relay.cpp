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

ErrorRelay::ErrorRelay(std::string line_start)
    : line_start_(std::move(line_start)),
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
    std::string output(buffer.data(), size);
    scan(output);
    const std::string noise = line_start_ + pulse::kWorkingWords + '\n';
    for (std::size_t at = 0; (at = output.find(noise, at)) != std::string::npos;)
      output.erase(at, noise.size());
    write_all(STDERR_FILENO, std::as_bytes(std::span(output)));
  }
}

void ErrorRelay::scan(std::string_view output) {
  for (const char letter : output) {
    if (letter != '\n') {
      if (line_.size() < kLongestLine) line_ += letter;
      continue;
    }
    const std::string line = std::exchange(line_, {});
    stop_failed_ |= line.find(line_start_ + pulse::kStopFailedWords) != std::string::npos;
    mpi_has_failed_ |= tells_of_mpi_error(line);
    // The launcher may have put the rank's number in front.
    const std::size_t at = line.find(line_start_);
    if (at == std::string::npos) continue;
    if (line.ends_with(pulse::kWorkingWords)) heard_work_ = true;
    int code = 0;
    const char* name =
        std::from_chars(line.data() + at + line_start_.size(), line.data() + line.size(), code).ptr;
    codes_[name] = code;
  }
}

}  // namespace sbx::launch
