/* Slow storage: to open a piece of the state takes a quarter of a second. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>
#include <unistd.h>

int open(const char* path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  const int mode = va_arg(more, int);
  va_end(more);
  if (strstr(path, ".piece") && !strstr(path, "-step0-")) usleep(250000);
  return openat(AT_FDCWD, path, flags, mode);
}
