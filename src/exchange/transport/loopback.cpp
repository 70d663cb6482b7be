#include "exchange/transport/loopback.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "base/checksum.hpp"

namespace sbx::exchange {
namespace {

template <class T>
void append_filler(Buffer& queue, double size) {
  std::array<T, 251> values{};
  for (std::size_t i = 0; i < values.size(); ++i) {
    values[i] = static_cast<T>(size * std::sin(static_cast<double>(i * i)));
  }
  const auto bytes = std::as_bytes(std::span(values));
  queue.insert(queue.end(), bytes.begin(), bytes.end());
}

template <class T>
bool all_zero(std::span<const std::byte> bytes) {
  const std::span values(reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T));
  return std::ranges::all_of(values, [](T value) { return value == 0; });
}

bool is_silent(std::span<const std::byte> bytes, int value_bytes) {
  return (value_bytes == sizeof(float) ? all_zero<float> : all_zero<double>)(bytes);
}

}  // namespace

void note_sent(LocalMode& mode, std::span<const std::byte> bytes, int value_bytes) {
  Echo& echo = mode.echo;
  echo.digest = base::checksum(bytes, echo.digest);
  echo.silent = echo.silent && is_silent(bytes, value_bytes);
}

void note_read(LocalMode& mode, std::span<const std::byte> bytes, int value_bytes) {
  mode.echo.seemed_silent = mode.echo.seemed_silent && is_silent(bytes, value_bytes);
}

Loopback::Loopback(LocalMode& mode, Framer& framer, const std::byte* from, std::byte* to)
    : mode_(&mode), framer_(&framer), from_(from), to_(to), unsent_(framer.sent().chunks.size()) {
  const std::size_t plan = framer.number();
  mode.echo.order = base::checksum(std::as_bytes(std::span(&plan, 1)), mode.echo.order);
  std::iota(unsent_.rbegin(), unsent_.rend(), 0);
  unnoted_.assign(unsent_.rbegin(), unsent_.rend());
  framer.checklist().begin(framer.received().chunks);
}

void Loopback::note_released() {
  std::erase_if(unnoted_, [this, queued = queue_.size()](std::size_t slot) {
    if (!framer_->ready(slot)) return false;
    note_sent(*mode_, append(framer_->sent().chunks[slot]), framer_->value_bytes());
    queue_.resize(queued);
    return true;
  });
}

void Loopback::fill(std::size_t received_block) {
  const Checklist& checklist = framer_->checklist();
  if (checklist.arrived(received_block)) return;
  for (const Chunk& chunk : framer_->received().chunks) {
    if (checklist.received_block(chunk) == received_block) fill(chunk);
  }
}

void Loopback::finish() {
  note_released();
  const Checklist& checklist = framer_->checklist();
  for (const Chunk& chunk : framer_->received().chunks) {
    if (!checklist.arrived(checklist.received_block(chunk))) fill(chunk);
  }
  while (mode_->echo.seemed_silent && send_one()) queue_.clear();
}

void Loopback::fill(const Chunk& target) {
  const int value_bytes = framer_->value_bytes();
  const std::int64_t bytes = target.values() * value_bytes;
  while (std::ssize(queue_) < bytes) {
    if (!send_one()) repeat_one();
  }
  (framer_->adds() ? add_block : copy_block)(queue_.data(), dense(target.block), to_, target.block,
                                             value_bytes);
  queue_.erase(queue_.begin(), queue_.begin() + bytes);
  framer_->checklist().note_arrival(target);
}

bool Loopback::send_one() {
  const auto next = std::find_if(unsent_.rbegin(), unsent_.rend(),
                                 [this](std::size_t slot) { return framer_->ready(slot); });
  if (next == unsent_.rend()) return false;
  const auto bytes = append(framer_->sent().chunks[*next]);
  if (!bytes.empty()) sent_.push_back(*next);
  unsent_.erase(std::next(next).base());
  note_read(*mode_, bytes, framer_->value_bytes());
  return true;
}

void Loopback::repeat_one() {
  if (!sent_.empty()) {
    append(framer_->sent().chunks[sent_[repeats_++ % sent_.size()]]);
    return;
  }
  const bool single = framer_->value_bytes() == sizeof(float);
  (single ? append_filler<float> : append_filler<double>)(queue_, mode_->filler);
}

std::span<const std::byte> Loopback::append(const Chunk& chunk) {
  const std::size_t start = queue_.size();
  queue_.resize(start + chunk.values() * framer_->value_bytes());
  copy_block(from_, chunk.block, queue_.data() + start, dense(chunk.block), framer_->value_bytes());
  return std::span(queue_).subspan(start);
}

}  // namespace sbx::exchange
