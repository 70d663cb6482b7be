#include "launch/net/network.hpp"

#include <fmt/format.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include <fstream>
#include <optional>

#include "launch/net/address.hpp"
#include "launch/net/connection.hpp"
#include "launch/os/stuck_connections.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

using asio::ip::tcp;

/// Gossip is repeated anyway, so a link that falls this far behind drops messages.
constexpr std::size_t kMaxBacklog = 32;
/// Beyond this the oldest goes, so idle connections cannot lock a member out.
constexpr std::size_t kMaxStrangers = 256;
/// A new link waits behind these for the resolver.
constexpr int kNamesAtOnce = 128;

void set_option(tcp::socket& socket, int level, int name, int value) {
  setsockopt(socket.native_handle(), level, name, &value, sizeof value);
}

std::uint64_t digest_of(const std::string& address) {
  return base::checksum(wire::encode(address));
}

}  // namespace

struct Network::Outbound {
  explicit Outbound(asio::io_context& io) : dialling(io) {}

  tcp::socket dialling;
  std::optional<Connection> connection;
  Blob challenge;
  std::optional<Sealer> sealer;
  std::vector<Blob> waiting;
  Clock::time_point used = Clock::now();  ///< Not renewed until the link is up.
};

struct Network::Inbound {
  std::uint64_t number = 0;
  std::string remote;
  Opener opener;
  std::optional<MemberId> from{};
  std::uint64_t address = 0;  ///< As in `Hello`.
  std::optional<Connection> connection{};
  Clock::time_point used = Clock::now();
};

Network::Network(asio::io_context& io, const Settings& settings, Identity self,
                 const std::string& ip, const Key& secret, Handlers handlers)
    : io_(io),
      settings_(settings),
      self_(std::move(self)),
      ip_(asio::ip::make_address_v4(ip)),
      secret_(secret),
      handlers_(std::move(handlers)),
      acceptor_(io),
      resolver_(io),
      sweeper_(io) {
  try {
    acceptor_ = tcp::acceptor(io, {ip_, parse_address(self_.address).port});
  } catch (const std::system_error& error) {
    throw Error(Exit::bad_input,
                fmt::format("cannot listen on {}: {}", self_.address, error.code().message()));
  }
  sweep();
}

Network::~Network() = default;

void Network::send(MemberId to, const Message& message) {
  std::shared_ptr<Outbound> link = outbound_[to];
  const bool is_new = !link;
  if (is_new) link = outbound_[to] = std::make_shared<Outbound>(io_);
  if (!link->sealer) {
    if (link->waiting.size() == kMaxBacklog) link->waiting.erase(link->waiting.begin());
    link->waiting.push_back(wire::encode(message));
  } else if (link->connection->backlog() < kMaxBacklog) {
    link->used = Clock::now();
    link->connection->write(link->sealer->seal(wire::encode(message)));
  }
  if (is_new) connect(to, link);
}

void Network::send(const std::string& address, const Message& message) {
  const auto guest = std::ranges::find(guests_, address) - guests_.begin();
  if (guest == std::ssize(guests_)) guests_.push_back(address);
  send(static_cast<MemberId>(kNobody - 1 - guest), message);
}

const std::string& Network::address_of(MemberId to) const {
  return to >= 0 ? settings_.members[to] : guests_[kNobody - 1 - to];
}

void Network::readdress(std::vector<std::string>& members, const Successors& successors) {
  for (const auto& [place, generation, address] : successors.list()) {
    if (std::exchange(members[place], address) == address) continue;
    outbound_.erase(place);
    names_.erase(place);
    next_to_look_up_ = std::min(next_to_look_up_, place);
  }
}

std::vector<MemberId> Network::unreached(std::vector<RemoteEnd> refused) {
  std::ifstream table("/proc/net/tcp");
  std::set<MemberId> members;
  bool has_unknown_end = false;
  std::ranges::copy(stuck_connections(table), std::back_inserter(refused));
  for (const RemoteEnd& end : refused) {
    bool is_known = false;
    for (const auto& [member, name] : names_) {
      if (member < 0 || !name.endpoint) continue;
      const tcp::endpoint& node = *name.endpoint;
      const auto ip = node.address().to_v4();
      is_known |= ip.to_uint() == end.ip;
      if (ip.to_uint() == end.ip && ip != ip_ && node.port() != end.port) members.insert(member);
    }
    has_unknown_end |= !is_known;
  }
  if (has_unknown_end) look_up_more_names();
  return {members.begin(), members.end()};
}

void Network::look_up_more_names() {
  const MemberId end = std::min(next_to_look_up_ + kNamesAtOnce, settings_.size());
  for (; next_to_look_up_ < end; ++next_to_look_up_) look_up(next_to_look_up_);
}

void Network::look_up(MemberId to) {
  Name& name = names_[to];
  if (name.is_asked || (name.answered && Clock::now() - *name.answered < settings_.timeout)) return;
  name.is_asked = true;
  const Address address = parse_address(address_of(to));
  resolver_.async_resolve(
      tcp::v4(), address.host, std::to_string(address.port),
      [this, to, asked = address_of(to)](std::error_code error, const auto& results) {
        if (error == asio::error::operation_aborted || asked != address_of(to)) return;
        take_answer(to, error ? std::nullopt : std::optional<tcp::endpoint>(*results.begin()));
      });
}

// However late it comes, an answer is kept for the next link.
void Network::take_answer(MemberId to, const std::optional<tcp::endpoint>& endpoint) {
  Name& name = names_[to];
  name.is_asked = false;
  name.answered = Clock::now();
  if (!endpoint) return warn_once("cannot resolve a member's name", address_of(to));
  if (ip_.is_loopback() && !endpoint->address().is_loopback()) {
    warn_once("--self is a loopback address here, but other members are not; see /etc/hosts",
              self_.address);
  }
  const auto link = outbound_.find(to);
  if (std::exchange(name.endpoint, endpoint) == endpoint || link == outbound_.end() ||
      link->second->sealer)
    return;
  auto fresh = std::make_shared<Outbound>(io_);
  fresh->waiting = std::move(link->second->waiting);
  link->second = fresh;
  dial(to, fresh);
}

void Network::connect(MemberId to, const std::shared_ptr<Outbound>& link) {
  names_[to].endpoint ? dial(to, link) : look_up(to);
}

void Network::dial(MemberId to, const std::shared_ptr<Outbound>& link) {
  tcp::socket& socket = link->dialling;
  std::error_code error;
  if (socket.open(tcp::v4(), error)) return hang_up(to, error);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);
  // Otherwise TCP backs off during a long cut, and takes minutes to notice that it has healed.
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(settings_.timeout.count()));
  // The port that this takes may be the one that a node on this host is about to listen on.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  if (socket.bind({ip_, 0}, error)) return hang_up(to, error);

  socket.async_connect(
      names_[to].endpoint.value_or(tcp::endpoint()),
      [this, to, weak = std::weak_ptr(link)](std::error_code e) {
        Outbound* connected = weak.lock().get();
        if (connected == nullptr) return;
        if (e) return hang_up(to, e);
        connected->connection.emplace(
            std::move(connected->dialling),
            [this, to, connected](auto bytes) { answer_challenge(to, *connected, bytes); },
            [this, to](std::error_code why) { hang_up(to, why); });
      });
}

void Network::answer_challenge(MemberId to, Outbound& link, std::span<const std::byte> bytes) {
  Key challenge;
  link.challenge.insert(link.challenge.end(), bytes.begin(), bytes.end());
  if (link.challenge.size() < challenge.size()) return;
  if (link.challenge.size() > challenge.size()) return hang_up(to, {});

  std::ranges::copy(link.challenge, challenge.begin());
  link.sealer.emplace(session_key(secret_, challenge, address_of(to)));
  link.connection->write(link.sealer->seal(wire::encode(
      Hello{.from = self_.place, .job = self_.job, .address = digest_of(self_.address)})));
  for (const Blob& message : std::exchange(link.waiting, {})) {
    link.connection->write(link.sealer->seal(message));
  }
}

void Network::hang_up(MemberId to, std::error_code error) {
  const bool was_up = outbound_.contains(to) && outbound_[to]->sealer;
  outbound_.erase(to);
  // The member may have come back with another address.
  if (error || !was_up) look_up(to);
  if (error == asio::error::connection_refused || error == asio::error::connection_reset ||
      error == asio::error::eof) {
    handlers_.refused(to);
  }
}

void Network::accept() {
  accepting_ = true;
  acceptor_.async_accept([this](std::error_code error, tcp::socket socket) {
    accepting_ = false;
    if (error) return;  // Out of descriptors. The sweep frees some, and tries again.
    admit(std::move(socket));
    accept();
  });
}

void Network::admit(tcp::socket socket) {
  if (strangers_.size() == kMaxStrangers) {
    inbound_.erase(strangers_.extract(strangers_.begin()).value());
  }
  const std::uint64_t number = arrivals_++;
  const Key challenge = random_key();
  std::error_code gone;
  auto link = std::make_unique<Inbound>();
  link->number = number;
  link->remote = socket.remote_endpoint(gone).address().to_string();
  link->opener = Opener(session_key(secret_, challenge, self_.address), kMaxHelloBytes);
  const auto drop = [this, number](std::error_code /*why*/) {
    strangers_.erase(number);
    inbound_.erase(number);
  };
  const auto on_data = [this, drop, accepted = link.get()](std::span<const std::byte> bytes) {
    try {
      read(*accepted, bytes);
    } catch (const Error& error) {
      warn_once(error.what(), accepted->remote);
      drop({});
    }
  };
  link->connection.emplace(std::move(socket), on_data, drop);
  link->connection->write({challenge.begin(), challenge.end()});
  strangers_.insert(number);
  inbound_[number] = std::move(link);
}

void Network::read(Inbound& link, std::span<const std::byte> bytes) {
  link.opener.feed(bytes);
  while (const auto frame = link.opener.next()) {
    link.used = Clock::now();
    if (link.from) {
      Message message = decode_message(*frame, settings_.size());
      // Gossip and offers say themselves who holds the sender's place.
      const bool is_heard = *link.from == kNobody
                                ? std::holds_alternative<Knock>(message) ||
                                      std::holds_alternative<pulse::FileAnswer>(message)
                                : std::holds_alternative<Gossip>(message) ||
                                      std::holds_alternative<Offer>(message) ||
                                      link.address == digest_of(address_of(*link.from));
      if (is_heard) handlers_.receive(*link.from, std::move(message));
      continue;
    }
    const auto hello = wire::decode<Hello>(*frame, "greeting");
    if (hello.version != kProtocolVersion || hello.job != self_.job || hello.from < kNobody ||
        hello.from >= settings_.size()) {
      throw Error(Exit::bad_input,
                  "ignoring a node with other --members, --ranks or --spares, or another version");
    }
    link.from = hello.from;
    link.address = hello.address;
    strangers_.erase(link.number);
  }
}

void Network::sweep() {
  const auto now = Clock::now();
  std::vector<MemberId> idle;
  for (const auto& [member, link] : outbound_) {
    if (now - link->used > settings_.timeout) idle.push_back(member);
  }
  for (const MemberId member : idle) hang_up(member, {});
  // A sender closes its own idle links, so these belong to strangers and to the dead.
  std::erase_if(inbound_, [&](const auto& entry) {
    const Inbound& link = *entry.second;
    const bool expired =
        now - link.used > (link.from ? 20 * settings_.timeout : settings_.first_contact());
    if (expired) strangers_.erase(link.number);
    return expired;
  });
  if (!accepting_) accept();
  sweeper_.expires_after(settings_.heartbeat());
  sweeper_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) sweep();
  });
}

void Network::warn_once(const std::string& cause, const std::string& who) {
  if (warned_.insert(cause).second) handlers_.warn(fmt::format("{} ({})", cause, who));
}

}  // namespace sbx::launch
