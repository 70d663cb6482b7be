#include "launch/ranks/input_replay.hpp"

#include <poll.h>

#include <array>
#include <cerrno>
#include <climits>

namespace sbx::launch {
namespace {

bool is_ready(int descriptor, short event) {
  constexpr int kTick_ms = 100;
  pollfd one{descriptor, event, 0};
  return poll(&one, 1, kTick_ms) > 0;
}

}  // namespace

int InputReplay::renew() {
  if (isatty(STDIN_FILENO) != 0 || lseek(STDIN_FILENO, first_offset_, SEEK_SET) >= 0)
    return STDIN_FILENO;
  feeder_ = {};
  Pipe& pipe = pipe_.emplace();
  feeder_ =
      std::jthread([this](const std::stop_token& stop, Descriptor sink) { feed(stop, sink.get()); },
                   std::move(pipe.write_end));
  return pipe.read_end.get();
}

// A pipe that is ready takes PIPE_BUF bytes without blocking.
void InputReplay::feed(const std::stop_token& stop, int sink) {
  std::array<char, PIPE_BUF> buffer{};
  for (std::size_t given = 0; !stop.stop_requested() && !(has_ended_ && given == heard_.size());) {
    if (given < heard_.size()) {
      if (!is_ready(sink, POLLOUT)) continue;
      const auto part = std::string_view(heard_).substr(given, PIPE_BUF);
      if (write_all(sink, std::as_bytes(std::span(part)))) given += part.size();
    } else if (is_ready(STDIN_FILENO, POLLIN)) {
      const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
      if (size > 0) heard_.append(buffer.data(), size);
      has_ended_ = size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR);
    }
  }
}

}  // namespace sbx::launch
