#include "base/file.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace sbx::base {

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

File::File(std::filesystem::path path, int flags)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, 0666)) {
  if (get() < 0) fail("open");
}

std::int64_t File::size() const {
  struct stat status {};
  if (::fstat(get(), &status) != 0) fail("measure");
  return status.st_size;
}

std::size_t File::read(std::int64_t offset, std::span<std::byte> bytes) const {
  std::size_t done = 0;
  while (done < bytes.size()) {
    const auto got = ::pread(get(), &bytes[done], bytes.size() - done, offset + done);
    if (got == 0) break;
    if (got < 0 && errno != EINTR) fail("read");
    if (got > 0) done += got;
  }
  return done;
}

void File::write(std::int64_t offset, std::span<const std::byte> bytes) const {
  for (std::size_t done = 0; done < bytes.size();) {
    const auto put = ::pwrite(get(), &bytes[done], bytes.size() - done, offset + done);
    if (put < 0 && errno != EINTR) fail("write");
    if (put > 0) done += put;
  }
}

void File::sync() const {
  if (::fsync(get()) != 0) fail("sync");
}

void File::fail(const char* verb, int code) const {
  throw std::system_error(code, std::generic_category(),
                          std::string("cannot ") + verb + " " + path_.string());
}

void sync_folder(const std::filesystem::path& folder) {
  const File file(folder, O_RDONLY | O_DIRECTORY);
  // EINVAL comes from network file systems whose folder changes are durable as they are made.
  if (::fsync(file.get()) != 0 && errno != EINVAL) file.fail("sync");
}

}  // namespace sbx::base
