// The control protocol: frames from a stranger, and then any messages at all from members that
// know the secret, which a node must refuse or survive.
#include <cstdlib>

#include "launch/membership/membership.hpp"
#include "launch/net/message.hpp"
#include "sbx/error.hpp"

namespace {

namespace launch = sbx::launch;

constexpr int kMembers = 5;

/// Whatever a node does with a message, it must not act on a view that it could not seat.
struct Probe final : launch::Effects {
  void send(launch::MemberId to, const launch::Gossip& /*gossip*/) override {
    if (to < 0 || to >= kMembers) std::abort();
  }
  void sync(const launch::Record& /*record*/) override { syncing = true; }
  void start_ranks(const launch::View& view) override {
    fence.emplace(view.id(), launch::Seating(settings, view), 0);
    fence->enter({});
  }
  void stop_ranks(bool /*gently*/) override { fence.reset(); }
  void say(const std::string& /*news*/) override {}
  void leave(const launch::Ending& /*ending*/) override {}

  launch::Settings settings{
      .members = {"a", "b", "c", "d", "e"}, .ranks = 8, .spares = 1, .limits = {}};
  std::optional<launch::PmixExchange> fence;
  bool syncing = false;
};

void open_forged(std::span<const std::byte> bytes) try {
  launch::Opener opener(launch::Key{std::byte{1}}, launch::kMaxHelloBytes);
  opener.feed(bytes);
  if (opener.next()) std::abort();
} catch (const sbx::Error&) {
}

void deliver(sbx::base::ByteReader& in, launch::Membership& member, Probe& probe) {
  const launch::MemberId from = in.get<std::uint8_t>() % kMembers;
  // The decoder finds the message's end, which spares the fuzzer from matching a length.
  sbx::base::ByteReader ahead = in;
  launch::Message unchecked;
  launch::wire::Serial::read(ahead, unchecked);
  const auto message =
      launch::decode_message(in.get_bytes(in.rest().size() - ahead.rest().size()), kMembers);
  if (const auto* gossip = std::get_if<launch::Gossip>(&message)) {
    member.receive(from, *gossip);
  } else if (const auto* part = std::get_if<launch::PmixPart>(&message); part && probe.fence) {
    probe.fence->receive(from, *part);
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const auto bytes = std::as_bytes(std::span(data, size));
  open_forged(bytes);

  Probe probe;
  launch::Membership member(probe.settings, {.life = 1}, probe);
  launch::Time now{0};
  sbx::base::ByteReader in(bytes, "input");
  try {
    while (true) {
      for (int turns = in.get<std::uint8_t>() % 16; turns > 0; --turns) {
        member.advance(now += launch::Time{400});
        if (std::exchange(probe.syncing, false)) member.synced({});
        member.observe({.in_run = true, .awaited = {turns}});
      }
      deliver(in, member, probe);
    }
  } catch (const sbx::Error&) {
    return 0;
  }
}
