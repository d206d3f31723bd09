"""A volume under a node of a `dev` cluster that fails for a while."""

import signal
import subprocess

from lib.store_faults import end, healthy

VOLUME = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int is(const char *state) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("VOLUME_STATES"), state);
    return access(path, F_OK) == 0;
}
static int is_away(const char *path) { return path && !strncmp(path, getenv("VOLUME"), strlen(getenv("VOLUME"))) && is("away"); }
#define NEXT(name) ((long (*)())dlsym(RTLD_NEXT, name))
int fdatasync(int file) {
    if (is("away") || is("failing")) return errno = EIO, -1;
    if (is("failing-once")) {
        char path[4096];
        snprintf(path, sizeof path, "%s/failing-once", getenv("VOLUME_STATES"));
        if (!unlink(path)) return errno = EIO, -1;
    }
    return NEXT("fdatasync")(file);
}
int open64(const char *path, int flags, int mode) { return is_away(path) ? errno = EIO, -1 : NEXT("open64")(path, flags, mode); }
void *opendir(const char *path) { return is_away(path) ? errno = EIO, NULL : (void *)NEXT("opendir")(path); }
"""


def on_volume(c, node):
    """Restarts a node. A file in the returned directory then makes its syncs fail with EIO: `failing-once` one of them, and `failing` all.
    With `away` nothing in its directory can be opened either, as when a network volume drops out."""
    states = c.root / f"volume-{node['name']}"
    states.mkdir()
    subprocess.run(
        ["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", states / "volume.so", "-ldl"],
        input=VOLUME.encode(),
        check=True,
    )
    end(node, signal.SIGTERM)
    node["argv"] = [
        "env",
        f"LD_PRELOAD={states}/volume.so",
        f"VOLUME_STATES={states}",
        f"VOLUME={node['data_dir']}",
        *node["argv"],
    ]
    c.revive(node)
    healthy(c)
    return states, c.root / f"child-{len(c.children) - 1}.log"
