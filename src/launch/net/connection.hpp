#pragma once

#include <array>
#include <asio/generic/stream_protocol.hpp>
#include <asio/write.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

namespace sbx::launch {

/// A connected socket that reads all the time and queues its writes. It closes when it is
/// destroyed, which its handlers may do, and calls no handler after that.
class Connection {
 public:
  using Socket = asio::generic::stream_protocol::socket;
  using OnData = std::function<void(std::span<const std::byte>)>;
  using OnClose = std::function<void(std::error_code)>;

  Connection(Socket socket, OnData on_data, OnClose on_close)
      : state_(
            std::make_shared<State>(std::move(socket), std::move(on_data), std::move(on_close))) {
    read(state_);
  }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() {
    std::error_code ignored;
    state_->socket.close(ignored);
  }

  void write(std::vector<std::byte> bytes) {
    state_->queue.push_back(std::move(bytes));
    if (state_->queue.size() == 1) flush(state_);
  }
  [[nodiscard]] std::size_t backlog() const { return state_->queue.size(); }

 private:
  struct State {
    State(Socket connected, OnData data_handler, OnClose close_handler)
        : socket(std::move(connected)),
          on_data(std::move(data_handler)),
          on_close(std::move(close_handler)) {}

    Socket socket;
    OnData on_data;
    OnClose on_close;
    std::array<std::byte, 16384> buffer{};
    std::deque<std::vector<std::byte>> queue;
  };

  static void read(const std::shared_ptr<State>& state) {
    state->socket.async_read_some(asio::buffer(state->buffer),
                                  [state](std::error_code error, std::size_t size) {
                                    if (!state->socket.is_open()) return;
                                    if (error) return state->on_close(error);
                                    state->on_data(std::span(state->buffer).first(size));
                                    read(state);
                                  });
  }

  /// A failed write fails the read too, which reports it.
  static void flush(const std::shared_ptr<State>& state) {
    asio::async_write(state->socket, asio::buffer(state->queue.front()),
                      [state](std::error_code error, std::size_t /*size*/) {
                        state->queue.pop_front();
                        if (error) state->queue.clear();
                        if (!state->queue.empty()) flush(state);
                      });
  }

  std::shared_ptr<State> state_;
};

}  // namespace sbx::launch
