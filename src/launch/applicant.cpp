#include "launch/applicant.hpp"

#include <fmt/format.h>

#include <asio/signal_set.hpp>
#include <random>

#include "launch/net/address.hpp"
#include "launch/net/network.hpp"
#include "launch/os/process.hpp"
#include "launch/store_service.hpp"
#include "launch/vintage.hpp"
#include "launch/vote_file.hpp"
#include "sbx/error.hpp"

namespace sbx::launch {
namespace {

/// A member offers only its neighbours' places, so a large job takes many knocks.
constexpr std::size_t kKnocksPerHeartbeat = 8;

}  // namespace

Place remembered_place(const NodeOptions& options) {
  const std::vector<std::string>& listed = options.settings.members;
  const Votes votes = VoteFile(options.store).found();
  Place place;
  if (votes.list == list_digest(listed) && votes.members == options.settings.size())
    place.successors = votes.record.successors;
  const auto in_list =
      static_cast<MemberId>(std::ranges::find(listed, options.address) - listed.begin());
  if (place.successors.of(votes.member).address == options.address) {
    place.member = votes.member;
  } else if (in_list < options.settings.size() && !place.successors.contains(in_list)) {
    place.member = in_list;
  }
  return place;
}

Place apply_for_place(const NodeOptions& options, Successors known) {
  const std::vector<std::string>& listed = options.settings.members;
  Settings settings = options.settings;  // With the address of each place's holder.
  settings.members = known.addresses(listed);
  VoteFile file(options.store);
  // Its votes were a place's, and it has none now. If the write fails, the members tell it again.
  file.write({.member = kNobody,
              .members = settings.size(),
              .self = options.address,
              .record = {.promised = std::max<Round>(file.found().record.promised, 1),
                         .successors = known},
              .list = list_digest(listed)});
  const Knock knock{options.address, vintage_of(options.store) != kNoPieces};
  std::random_device random;
  std::optional<MemberId> place;
  Time heard = monotonic_now();
  bool has_said = false;
  asio::io_context io{1};
  asio::signal_set signals{io, SIGINT, SIGTERM, SIGUSR1};
  bool is_signalled = false;
  signals.async_wait([&](std::error_code cancelled, int /*number*/) { is_signalled = !cancelled; });
  std::optional<Network> network;
  StoreService service(
      io, std::filesystem::absolute(options.store),
      {[&](MemberId to, const Message& message) { network->send(to, message); }, {}});
  const auto receive = [&](MemberId from, const Message& message) {
    if (const auto* ask = std::get_if<pulse::FileAsk>(&message)) service.receive(from, *ask);
    const auto* offer = std::get_if<Offer>(&message);
    if (offer == nullptr || place) return;
    heard = monotonic_now();
    place = offer->take(known, options.address, random());
    network->readdress(settings.members, known);
    if (!place && !std::exchange(has_said, true))
      tell_user("in touch with the job; waiting for the place of a member that is gone");
  };
  network.emplace(io, settings,
                  Network::Identity{kNobody, options.address, job_digest(options.settings)},
                  find_interface(parse_address(options.address).host).ip,
                  derive({}, {std::as_bytes(std::span(options.secret))}),
                  Network::Handlers{receive, [](MemberId) {},
                                    [](const std::string& text) { tell_user(text); }});
  for (std::size_t next = random(); !place;) {
    if (is_signalled) throw Error(Exit::halted, "stopped while waiting for a place in the job");
    if (monotonic_now() - heard > settings.patience) {
      throw Error(Exit::halted,
                  fmt::format("this node has no place in the job, and no member has answered for "
                              "{:.0f} s. If the job has not ended, give --join a live member. If "
                              "the disks were wiped, write this node into --members on all",
                              seconds(settings.patience)));
    }
    const std::vector<std::string>& members = settings.members;
    if (!options.contact.empty() && std::ranges::count(members, options.contact) == 0)
      network->send(options.contact, knock);
    for (std::size_t i = 0; i < std::min(kKnocksPerHeartbeat, members.size()); ++i) {
      const std::string& member = members[next++ % members.size()];
      if (member != options.address) network->send(member, knock);
    }
    io.run_for(settings.heartbeat());
  }
  tell_user(fmt::format("taking the place that --members gives to {}", listed[*place]));
  return {place, std::move(known), true};
}

}  // namespace sbx::launch
