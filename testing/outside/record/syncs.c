/* LD_PRELOAD: every sync waits while the file $SYNC_FLAGS.hang exists. It is slow while .slow does,
   and one of data alone, as a log's is, does nothing while .lie does. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int flagged(const char *what) {
  const char *flags = getenv("SYNC_FLAGS");
  char path[4096];
  return flags && snprintf(path, sizeof path, "%s.%s", flags, what) > 0 && access(path, F_OK) == 0;
}

/* A slow sync's time is drawn, so syncs that overlap end in any order. */
static void wait_for_disk(void) {
  while (flagged("hang")) usleep(20000);
  if (flagged("slow")) usleep(2000 + random() % (random() % 8 ? 25000 : 90000));
}

int fsync(int fd) {
  wait_for_disk();
  return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
  wait_for_disk();
  return flagged("lie") ? 0 : syscall(SYS_fdatasync, fd);
}
