/* Reading the file BAD_INODE of BAD_DEVICE gives EIO. It can still be replaced or deleted. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_ino == strtoull(getenv("BAD_INODE"), NULL, 10) &&
      status.st_dev == strtoull(getenv("BAD_DEVICE"), NULL, 10)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, bytes, count, offset);
}
