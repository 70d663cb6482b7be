// Two nodes' networks on loopback, with a name server of the test's own.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <thread>

#include "launch/net/network.hpp"

namespace {

std::atomic<const char*> peers_ip = nullptr;
std::atomic<std::chrono::milliseconds> answer_after;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* /*host*/, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  const char* ip = peers_ip;
  std::this_thread::sleep_for(answer_after.load());
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(ip, port, hints,
                                                                                   found);
}

namespace sbx::launch {
namespace {

class Names : public testing::Test {
 protected:
  Names() {
    for (auto& port : ports_) {
      // Until the test ends, no other process is given this port.
      port.open(asio::ip::tcp::v4());
      port.bind({asio::ip::address_v4::any(), 0});
      port.set_option(asio::socket_base::reuse_address(true));
      settings_.members.push_back("peer.test:" + std::to_string(port.local_endpoint().port()));
    }
    settings_.timeout = Time{200};
    sender_ = node(0, "127.0.0.1");
    peer_ = node(1, "127.0.0.3");
  }

  std::unique_ptr<Network> node(MemberId place, const char* ip) {
    return std::make_unique<Network>(
        io_, settings_, Network::Identity{place, settings_.members[place]}, ip, Key{},
        Network::Handlers{[this](MemberId, const Message&) { has_arrived_ = true; },
                          [this](MemberId) { was_refused_ = true; }, [](const std::string&) {}});
  }

  /// The limit only bounds a failing test.
  bool sends_until(const bool& happened) {
    for (int tries = 0; tries < 3000 && !happened; ++tries) {
      sender_->send(1, pulse::FileAnswer{});
      io_.run_for(Time{10});
    }
    return happened;
  }

  asio::io_context io_;
  std::array<asio::ip::tcp::socket, 2> ports_{asio::ip::tcp::socket(io_),
                                              asio::ip::tcp::socket(io_)};
  Settings settings_;
  std::unique_ptr<Network> sender_;
  std::unique_ptr<Network> peer_;
  bool has_arrived_ = false;
  bool was_refused_ = false;
};

TEST_F(Names, AMemberIsFoundAtItsNewAddress) {
  answer_after = Time{0};
  peers_ip = "127.0.0.2";
  ASSERT_TRUE(sends_until(was_refused_));
  peers_ip = "127.0.0.3";
  EXPECT_TRUE(sends_until(has_arrived_));
}

TEST_F(Names, AnAnswerThatOutlastsItsLinkServesTheNext) {
  answer_after = 3 * settings_.timeout;
  peers_ip = "127.0.0.3";
  EXPECT_TRUE(sends_until(has_arrived_));
}

}  // namespace
}  // namespace sbx::launch
