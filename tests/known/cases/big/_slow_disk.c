/* A disk of SLOW_BYTES_PER_S behind a large page cache, for the files whose path has SLOW_PATH. A
   write returns at once. A sync returns when the disk, which works all the while, has taken what
   was written. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static double busy_until_s;

static double now_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

static int is_slow(int descriptor) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, getenv("SLOW_PATH")) != NULL;
}

ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  if (is_slow(descriptor)) {
    if (busy_until_s < now_s()) busy_until_s = now_s();
    busy_until_s += count / atof(getenv("SLOW_BYTES_PER_S"));
  }
  return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
}

static int sync_by(long call, int descriptor) {
  while (is_slow(descriptor) && now_s() < busy_until_s) usleep(10000);
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return sync_by(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_by(SYS_fdatasync, descriptor); }
