/* Preloaded into sbx-wave. It logs each write to a path that matches the pattern DISK_FILES, as a
   line with the path, the offset and the length. The first sync of such a file outlasts a turn if
   DISK_IS_SLOW is set. The process is killed before sync number DISK_LAST_SYNC. */
#include <fcntl.h>
#include <fnmatch.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static time_t began;
__attribute__((constructor)) static void begin(void) { began = time(NULL); }

static int is_watched(int fd, char path[static 4096]) {
  char link[64];
  snprintf(link, sizeof link, "/proc/thread-self/fd/%d", fd);
  const ssize_t length = readlink(link, path, 4095);
  path[length > 0 ? length : 0] = 0;
  return fnmatch(getenv("DISK_FILES"), path, 0) == 0 && strstr(path, ".note") == NULL;
}

ssize_t pwrite(int fd, const void* buf, size_t n, off_t offset) {
  char path[4096];
  if (is_watched(fd, path)) {
    const int log = open(getenv("DISK_LOG"), O_WRONLY | O_CREAT | O_APPEND, 0600);
    dprintf(log, "%s %lld %zu\n", path, (long long)offset, n);
    close(log);
  }
  return syscall(SYS_pwrite64, fd, buf, n, offset);
}

int fsync(int fd) {
  static int syncs;
  char path[4096];
  if (is_watched(fd, path)) {
    if (++syncs == 1 && getenv("DISK_IS_SLOW") != NULL) {
      for (unsigned left = 3 + (time(NULL) - began) / 4; left > 0;) left = sleep(left);
    }
    if (syncs == atoi(getenv("DISK_LAST_SYNC"))) raise(SIGKILL);
  }
  return (int)syscall(SYS_fsync, fd);
}
