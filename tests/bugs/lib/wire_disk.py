"""Small disks that really fill up, in a mount namespace of the script's own."""

import contextlib
import os
import pathlib
import subprocess
import sys


def own_mounts():
    """Runs the script again in a mount namespace, so that nothing outlasts it."""
    if not os.environ.get("HAS_OWN_MOUNTS"):
        os.environ["HAS_OWN_MOUNTS"] = "1"
        os.execvp(
            "unshare", ["unshare", "-m", *([] if os.getuid() == 0 else ["-r"]), sys.executable, *sys.argv]
        )


class SmallDisk:
    all = []

    def __init__(self, path, megabytes):
        self.path = pathlib.Path(path)
        self.path.mkdir(parents=True, exist_ok=True)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "small", self.path], check=True
        )
        self.filler = self.path / "filler"
        SmallDisk.all.append(self)

    def fill(self, leaving=0):
        self.free()
        found = os.statvfs(self.path)
        with open(self.filler, "wb") as file, contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), 0, max(1, found.f_bavail * found.f_frsize - leaving))

    def free(self):
        self.filler.unlink(missing_ok=True)


@contextlib.contextmanager
def disks():
    try:
        yield
    finally:
        for disk in SmallDisk.all:
            subprocess.run(["umount", "-l", disk.path])
