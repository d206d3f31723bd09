// Preloaded into every node. While $SLOW_DISKS holds a file named after the process id, each sync takes 100 ms more.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/%d", getenv("SLOW_DISKS"), getpid());
    if (access(flag, F_OK) == 0) {
        usleep(100000);
    }
    return syscall(SYS_fdatasync, file);
}
