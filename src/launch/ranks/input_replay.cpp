#include "launch/ranks/input_replay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <climits>

namespace sbx::launch {
namespace {

bool is_ready(int descriptor, short event) {
  constexpr int kTick_ms = 100;
  pollfd one{descriptor, event, 0};
  return poll(&one, 1, kTick_ms) > 0;
}

/// The next bytes of the input, which stay there. Nothing at its end.
std::optional<std::string> peek() {
  std::string bytes(PIPE_BUF, 0);
  const Pipe copy;
  ssize_t size = tee(STDIN_FILENO, copy.write_end.get(), bytes.size(), SPLICE_F_NONBLOCK);
  if (size > 0) size = read(copy.read_end.get(), bytes.data(), size);
  if (size < 0 && errno == EINVAL)  // It is a socket, as ssh may give.
    size = recv(STDIN_FILENO, bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) return std::nullopt;
  return bytes.substr(0, std::max<ssize_t>(size, 0));
}

}  // namespace

int InputReplay::renew() {
  if (isatty(STDIN_FILENO) != 0 || lseek(STDIN_FILENO, first_offset_, SEEK_SET) >= 0)
    return STDIN_FILENO;
  feeder_ = {};
  Pipe& pipe = pipe_.emplace();
  // With one page, it is ready for more only once it is empty.
  check(fcntl(pipe.write_end.get(), F_SETPIPE_SZ, PIPE_BUF), "size a pipe");
  feeder_ =
      std::jthread([this](const std::stop_token& stop, Descriptor sink) { feed(stop, sink.get()); },
                   std::move(pipe.write_end));
  return pipe.read_end.get();
}

// A shell's loop may read the same input, so only what the command has read is taken from it.
void InputReplay::feed(const std::stop_token& stop, int sink) {
  for (std::size_t given = 0; !stop.stop_requested();) {
    const bool is_new = given == heard_.size();
    if (is_new && !is_ready(STDIN_FILENO, POLLIN)) continue;
    auto part = is_new ? peek() : heard_.substr(given, PIPE_BUF);
    if (!part || !write_all(sink, std::as_bytes(std::span(*part)))) return;
    while (!stop.stop_requested() && !is_ready(sink, POLLOUT)) continue;
    int unread = 0;
    ioctl(sink, FIONREAD, &unread);
    auto taken = std::ssize(*part) - unread;
    if (is_new && taken > 0) taken = std::max<ssize_t>(read(STDIN_FILENO, part->data(), taken), 0);
    if (is_new) heard_.append(*part, 0, taken);
    given += taken;
  }
}

}  // namespace sbx::launch
