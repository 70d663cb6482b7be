#include "base/folder.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace sbx::base {

void sync_folder(const std::filesystem::path& folder) {
  const int descriptor = ::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const int code = descriptor < 0 || ::fsync(descriptor) != 0 ? errno : 0;
  if (descriptor >= 0) ::close(descriptor);
  // EINVAL comes from network file systems whose folder changes are durable as they are made.
  if (code == 0 || code == EINVAL) return;
  throw std::system_error(code, std::generic_category(), "cannot sync " + folder.string());
}

}  // namespace sbx::base
