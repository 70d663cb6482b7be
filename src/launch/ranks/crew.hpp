#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <optional>
#include <set>

#include "launch/net/address.hpp"
#include "launch/net/connection.hpp"
#include "launch/net/seal.hpp"
#include "launch/os/process.hpp"
#include "launch/ranks/orders.hpp"

namespace sbx::launch {

/// The environment in which Open MPI runs under a node. The user's own settings win: those of the
/// environment, and the parameters that `set_in_files` names.
Environment open_mpi_environment(const Interface& interface, const std::string& folder,
                                 const std::set<std::string>& set_in_files);

/// The local ranks of one incarnation, as the node sees them. Destroying it kills them.
class Crew {
 public:
  using Handler = std::function<void(FromShepherd)>;

  Crew(asio::io_context& io, const Assignment& assignment, Environment environment,
       Handler handler);
  Crew(const Crew&) = delete;
  Crew& operator=(const Crew&) = delete;
  ~Crew();

  void tell(const ToShepherd& message);
  [[nodiscard]] bool gone() const { return gone_; }

 private:
  void read(std::span<const std::byte> bytes);

  Handler handler_;
  std::string machine_;
  Sealer sealer_;
  Opener opener_;
  std::optional<Connection> connection_;
  bool reported_ = false;
  bool gone_ = false;
};

}  // namespace sbx::launch
