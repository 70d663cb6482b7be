#include "launch/ranks/crew.hpp"

#include <algorithm>
#include <array>
#include <asio/local/connect_pair.hpp>
#include <asio/local/stream_protocol.hpp>

#include "launch/wire.hpp"

namespace sbx::launch {

Environment open_mpi_environment(const Interface& interface, const std::string& folder,
                                 const std::set<std::string>& set_in_files) {
  Environment environment = current_environment();
  // If srun or mpirun started this node, the ranks must not find that launcher's server.
  std::erase_if(environment, [](const auto& entry) {
    return entry.first.starts_with("PMIX_") && !entry.first.starts_with("PMIX_MCA_");
  });
  // A parameter may be named with its project in front, and some have a synonym.
  const auto is_set = [&](const std::string& name) {
    static const std::multimap<std::string, std::string> kSynonyms{
        {"btl_vader_backing_directory", "btl_sm_backing_directory"},
        {"opal_event_include", "event_external_include"},
        {"opal_event_include", "event_libevent2022_event_include"}};
    std::vector<std::string> names{name};
    for (auto [other, end] = kSynonyms.equal_range(name); other != end; ++other)
      names.push_back(other->second);
    return std::ranges::any_of(names, [&](const std::string& each) {
      return std::ranges::any_of(
          std::array{each, "opal_" + each, "ompi_" + each}, [&](const auto& spelling) {
            return set_in_files.contains(spelling) || environment.contains("OMPI_MCA_" + spelling);
          });
    });
  };
  Environment defaults{
      {"btl_vader_backing_directory", folder},
      {"osc_sm_backing_directory", folder},
      {"osc_rdma_backing_directory", folder},
      {"mpi_yield_when_idle", "1"},
      // Open MPI's is poll(), which visits every peer's socket on each turn of every wait.
      {"opal_event_include", "epoll"},
  };
  // Open MPI turns TCP off if it has both lists.
  const bool may_include = !is_set("btl_tcp_if_exclude");
  if (may_include) defaults["btl_tcp_if_include"] = interface.name;
  for (const auto& [name, value] : defaults) {
    if (!is_set(name)) environment["OMPI_MCA_" + name] = value;
  }
  // Members on loopback share a host, so the network that a file chooses between hosts is not
  // theirs, and looking for one only takes time.
  if (interface.loopback) {
    environment.insert({{"OMPI_MCA_pml", "ob1"}, {"OMPI_MCA_btl", "self,vader,tcp"}});
    if (may_include) environment.emplace("OMPI_MCA_btl_tcp_if_include", interface.name);
  }
  // These choose the launcher, which is this node.
  environment.insert(
      {{"PMIX_MCA_gds", "hash"}, {"OMPI_MCA_schizo", "ompi"}, {"OMPI_MCA_ess", "pmi"}});
  // The node answers no request for one rank's address, so the fence must bring them all.
  environment["OMPI_MCA_pmix_base_async_modex"] = "0";
  environment["OMPI_MCA_pmix_base_collect_data"] = "1";
  return environment;
}

Crew::Crew(asio::io_context& io, const Assignment& assignment, Environment environment,
           Handler handler)
    : handler_(std::move(handler)), machine_(assignment.machine) {
  asio::local::stream_protocol::socket ours(io);
  asio::local::stream_protocol::socket theirs(io);
  asio::local::connect_pair(ours, theirs);
  Child shepherd = own_subcommand({"shepherd"});
  shepherd.environment = std::move(environment);
  shepherd.descriptors = {{kShepherdSocket, theirs.native_handle()}};
  // It must outlive this node to clean up, so it only needs waking, in case it is paused.
  shepherd.death_signal = SIGCONT;
  spawn(shepherd);

  connection_.emplace(
      std::move(ours), [this](auto bytes) { read(bytes); },
      [this](std::error_code /*why*/) {
        gone_ = true;
        if (reported_) return;
        handler_(Report{.trouble = Trouble::interference,
                        .cause = "the shepherd of the ranks on " + machine_ + " died"});
      });
  tell(assignment);
}

Crew::~Crew() { kill_descendants(); }

void Crew::tell(const ToShepherd& message) {
  if (!gone_) connection_->write(sealer_.seal(wire::encode(message)));
}

void Crew::read(std::span<const std::byte> bytes) {
  opener_.feed(bytes);
  while (const auto frame = opener_.next()) {
    auto message = wire::decode<FromShepherd>(*frame, "message from the shepherd");
    reported_ |= std::holds_alternative<Report>(message);
    handler_(std::move(message));
  }
}

}  // namespace sbx::launch
