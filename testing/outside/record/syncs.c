/*
 * LD_PRELOAD: every sync waits while the file $SYNC_FLAGS.hang exists, and is slow while .slow does.
 * While .lie does, a write log's sync does nothing.
 */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int flagged(const char *what) {
  const char *flags = getenv("SYNC_FLAGS");
  char path[4096];
  return flags && snprintf(path, sizeof path, "%s.%s", flags, what) > 0 && access(path, F_OK) == 0;
}

static int is_write_log(int fd) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/writes/0");
}

/* A slow sync's time is drawn, so syncs that overlap end in any order. */
static int sync_by(long call, int fd) {
  while (flagged("hang")) usleep(20000);
  if (flagged("slow")) usleep(2000 + random() % (random() % 8 ? 25000 : 90000));
  return flagged("lie") && is_write_log(fd) ? 0 : syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
