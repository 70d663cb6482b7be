#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "launch/os/files.hpp"
#include "pulse/page.hpp"

namespace sbx::launch {

/// A new abstract socket of this type that listens, and its name. Any user can connect to it.
std::pair<std::string, Descriptor> listen_for_ranks(int type);

/// Finds the pages of this host's ranks: those that they hand over, and those in the folder.
class Pages {
 public:
  /// A page's file, by its device and inode.
  using Id = std::pair<dev_t, ino_t>;
  struct Copy {
    pid_t pid = 0;  ///< The owner's, as this process numbers it. 0: it is not known.
    pulse::Page page{};
  };

  explicit Pages(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// Takes pages from now on. Returns the value for `pulse::kSocketVariable`.
  std::string listen();
  /// All, as they are now.
  std::map<Id, Copy> read();

 private:
  struct Handed {
    pid_t pid = 0;
    std::shared_ptr<const void> memory;
  };

  void receive();
  void keep(const Descriptor& file, pid_t owner);

  std::filesystem::path folder_;
  Descriptor listener_;
  std::vector<Descriptor> links_;  ///< Their pages have yet to come.
  std::map<Id, Handed> handed_;
};

}  // namespace sbx::launch
