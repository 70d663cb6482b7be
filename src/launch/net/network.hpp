#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "launch/net/message.hpp"
#include "launch/os/stuck_connections.hpp"

namespace sbx::launch {

/// Carries messages between members, at most once each. A connection goes one way; it is made by
/// the first message and closed when idle.
class Network {
 public:
  struct Handlers {
    std::function<void(MemberId, Message)> receive;
    /// The member's host refused or closed a connection, so its node is probably gone.
    std::function<void(MemberId)> refused;
    std::function<void(const std::string&)> warn;
  };

  struct Identity {
    MemberId place = kNobody;
    std::string address;
    std::uint64_t job = 0;  ///< The `job_digest` of the settings as they were given.
  };

  Network(asio::io_context& io, const Settings& settings, Identity self, const std::string& ip,
          const Key& secret, Handlers handlers);
  ~Network();

  void send(MemberId to, const Message& message);
  /// To a node that may have no place.
  void send(const std::string& address, const Message& message);
  /// Writes the successors into `members`, which is the list of this network's settings.
  void readdress(std::vector<std::string>& members, const Successors& successors);
  /// The members on other hosts to which a connection other than the nodes' own is stuck or was
  /// `refused`. One whose name has not been looked up yet is found by a later call.
  [[nodiscard]] std::vector<MemberId> unreached(std::vector<RemoteEnd> refused);

 private:
  using Clock = std::chrono::steady_clock;
  struct Outbound;
  struct Inbound;
  /// What the name server has said of a member. It is asked once at a time, and once in a timeout.
  struct Name {
    std::optional<asio::ip::tcp::endpoint> endpoint;  ///< The last that it gave.
    std::optional<Clock::time_point> answered;
    bool is_asked = false;
  };

  [[nodiscard]] const std::string& address_of(MemberId to) const;
  void look_up_more_names();
  void look_up(MemberId to);
  void take_answer(MemberId to, const std::optional<asio::ip::tcp::endpoint>& endpoint);
  void connect(MemberId to, const std::shared_ptr<Outbound>& link);
  void dial(MemberId to, const std::shared_ptr<Outbound>& link);
  void answer_challenge(MemberId to, Outbound& link, std::span<const std::byte> bytes);
  void hang_up(MemberId to, std::error_code error);

  void accept();
  void admit(asio::ip::tcp::socket socket);
  void read(Inbound& link, std::span<const std::byte> bytes);

  void sweep();
  void warn_once(const std::string& cause, const std::string& who);

  asio::io_context& io_;
  const Settings& settings_;
  Identity self_;
  std::vector<std::string> guests_;  ///< Their links have the numbers below `kNobody`.
  asio::ip::address_v4 ip_;
  Key secret_;
  Handlers handlers_;
  asio::ip::tcp::acceptor acceptor_;
  asio::ip::tcp::resolver resolver_;
  asio::steady_timer sweeper_;
  std::map<MemberId, Name> names_;
  MemberId next_to_look_up_ = 0;
  std::map<MemberId, std::shared_ptr<Outbound>> outbound_;
  std::map<std::uint64_t, std::unique_ptr<Inbound>> inbound_;  ///< In order of arrival.
  std::set<std::uint64_t> strangers_;                          ///< Those not yet authenticated.
  std::uint64_t arrivals_ = 0;
  bool accepting_ = false;
  std::set<std::string> warned_;
};

}  // namespace sbx::launch
