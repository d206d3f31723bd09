/* Preloaded into a node. Its syncs hang for as long as the file that HUNG_WHILE names exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int when_well(long call, int file) {
    while (access(getenv("HUNG_WHILE"), F_OK) == 0) {
        usleep(20000);
    }
    return (int)syscall(call, file);
}

int fsync(int file) { return when_well(SYS_fsync, file); }

int fdatasync(int file) { return when_well(SYS_fdatasync, file); }
