#include "exchange/coding/recorder.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <utility>
#include <vector>

#include "base/environment.hpp"
#include "exchange/layout/chunks.hpp"
#include "sbx/error.hpp"

namespace sbx::exchange {
namespace {

std::uint64_t count_from(const char* variable, std::uint64_t least) {
  const std::string text = base::environment_text(variable);
  if (text.find_first_not_of("0123456789") != std::string::npos)
    throw Error(Exit::bad_input, fmt::format("{} is '{}'; give a whole number", variable, text));
  return std::max<std::uint64_t>(std::strtoull(text.c_str(), nullptr, 10), least);
}

const char* coding_of(const Frame& frame) {
  if (!frame.coded) return "raw";
  return frame.bound_rms == 0 ? "lossless" : "lossy";
}

}  // namespace

std::unique_ptr<Recorder> Recorder::from_environment(int rank) {
  const std::string folder = base::environment_text("SBX_HISTORY");
  if (folder.empty()) return nullptr;
  return std::make_unique<Recorder>(folder, rank,
                                    Detail{.window = count_from("SBX_HISTORY_WINDOW", 1),
                                           .values_every = count_from("SBX_HISTORY_VALUES", 0),
                                           .sample = count_from("SBX_HISTORY_SAMPLE", 1)});
}

Recorder::Recorder(std::filesystem::path folder, int rank, const Detail& detail)
    : folder_(std::move(folder)), rank_(rank), detail_(detail) {}

Recorder::~Recorder() {
  try {
    close_windows();
  } catch (const std::exception& error) {
    std::fprintf(stderr, "sbx: %s\n", error.what());
  }
}

void Recorder::chunk(const Identity& identity, const Frame& frame, const std::byte* array,
                     const Block& block, int value_bytes) {
  if (detail_.values_every == 0 || identity.sequence % detail_.values_every != 0) return;
  if (identity.digest() % detail_.sample != 0) return;
  open_files(identity.incarnation);
  std::vector<std::byte> values(volume(block.extent) * value_bytes);
  copy_block(array, block, values.data(), dense(block), value_bytes);
  const std::int64_t offset = values_.tellp();
  values_.write(reinterpret_cast<const char*>(values.data()), std::ssize(values)).flush();
  write_line(fmt::format(
      R"({{"event":"{}","incarnation":{},"plan":{},"sequence":{},"sender":{},"receiver":{},)"
      R"("chunk":{},"coding":"{}","bound_rms":{},"checksum":{},"extent":[{}],"value_bytes":{},)"
      R"("offset":{}}})",
      identity.sender == rank_ ? "sent" : "delivered", identity.incarnation, identity.plan,
      identity.sequence, identity.sender, identity.receiver, identity.chunk, coding_of(frame),
      frame.bound_rms, frame.checksum, fmt::join(block.extent, ","), value_bytes, offset));
}

void Recorder::exchange(const Identity& identity, const Tally& sent, const Tally& delivered) {
  open_files(identity.incarnation);
  last_sequences_[identity.plan] = identity.sequence;
  // A checksum covers its frame's sequence number, so a sum hides no swap between exchanges.
  Window& window = windows_[identity.plan];
  window.last = identity;
  window.sent.add(sent);
  window.delivered.add(delivered);
  if (++window.exchanges < detail_.window) return;
  write_window(window);
  windows_.erase(identity.plan);
}

void Recorder::withdraw(std::uint64_t plan) {
  write_line(fmt::format(R"({{"event":"withdrawn","incarnation":{},"plan":{},"sequence":{}}})",
                         incarnation_, plan, last_sequences_.at(plan)));
}

void Recorder::write_window(const Window& window) {
  const auto& [last, exchanges, sent, delivered] = window;
  std::array<std::uint64_t, Tally::kGroups> net{};
  std::ranges::transform(sent.digests, delivered.digests, net.begin(), std::minus());
  const auto sum = [](const auto& parts) { return std::reduce(parts.begin(), parts.end()); };
  write_line(fmt::format(
      R"({{"event":"finished","incarnation":{},"plan":{},"sequence":{},"exchanges":{},"rank":{},)"
      R"("sent":{},"sent_digest":{},"delivered":{},"delivered_digest":{},"net":[{}]}})",
      last.incarnation, last.plan, last.sequence, exchanges, rank_, sent.frames, sum(sent.digests),
      delivered.frames, sum(delivered.digests), fmt::join(net, ",")));
}

void Recorder::close_windows() {
  for (const auto& [plan, window] : std::exchange(windows_, {})) write_window(window);
}

void Recorder::open_files(std::uint64_t incarnation) {
  if (lines_.is_open() && incarnation == incarnation_) return;
  close_windows();
  incarnation_ = incarnation;
  std::error_code reported_by_the_write;
  std::filesystem::create_directories(folder_, reported_by_the_write);
  const auto stem = fmt::format("incarnation{}-rank{}-pid{}", incarnation, rank_, getpid());
  lines_ = std::ofstream(folder_ / (stem + ".jsonl"), std::ios::app);
  if (detail_.values_every > 0) {
    values_ = std::ofstream(folder_ / (stem + ".values"), std::ios::app | std::ios::ate);
  }
}

void Recorder::write_line(const std::string& line) {
  // Flushed, so that a killed rank's record is whole up to its death.
  lines_ << line << '\n' << std::flush;
  if (lines_ && values_) return;
  throw Error(Exit::halted,
              fmt::format("cannot write to {}, which SBX_HISTORY names", folder_.string()));
}

}  // namespace sbx::exchange
