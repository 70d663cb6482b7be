// A private network for the nodes of `sbx run --rate`: a namespace for each, joined to a bridge by
// a link with a token bucket at both ends. It has no name and no route to the host's, so jobs never
// collide, and it goes with the last process that is in it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "launch/os/files.hpp"

namespace sbx::launch {

class CappedLinks {
 public:
  /// The rate is each node's, each way. This process moves to the bridge's namespace, and must have
  /// one thread. Throws `Exit::bad_input` where namespaces are not allowed.
  CappedLinks(int members, double bytes_per_s, std::filesystem::path scratch);

  /// HOST:PORT
  [[nodiscard]] static std::string address(int member);
  /// What `work` starts stays in that member's namespace.
  void enter(int member, const std::function<void()>& work) const;

 private:
  /// Runs iproute2's `ip` or `tc` on these lines.
  void configure(const std::string& tool, const std::string& lines) const;

  std::filesystem::path scratch_;
  Descriptor bridge_;
  std::vector<Descriptor> members_;
};

}  // namespace sbx::launch
