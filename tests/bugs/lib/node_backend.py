"""A backend in Node.js, which speaks HTTP/1.1 or HTTP/2 with the same handler."""

import contextlib
import shutil
import subprocess
import time

from lib.known_common import control
from lib.rig import post


@contextlib.contextmanager
def node_backend(scheme, handler):
    """Gives the URL of a server whose `handler` is the source of a function of `req` and `res`."""
    control(shutil.which("node"), "install Node.js")
    module = {"http": "http", "h2c": "http2"}[scheme]
    source = f"""const server = require("{module}").createServer({handler});
        server.listen(0, "127.0.0.1", () => console.log(`${{server.address().port}}`));"""
    with subprocess.Popen(["node", "-e", source], stdout=subprocess.PIPE, text=True) as server:
        try:
            yield f"{scheme}://127.0.0.1:{int(server.stdout.readline())}"
        finally:
            server.kill()


def upload(wallet, path, size, patience=25):
    """The status and the length of the reply, or None if the app heard nothing for so long."""
    began, kind = time.time(), {"Content-Type": "application/octet-stream"}
    try:
        status, _, body = post(wallet.proxy, b"\1" * size, kind, path, timeout=patience)
        got = status, len(body)
    except TimeoutError:
        got = None
    print(f"{size} bytes to {path}: {got} after {time.time() - began:.1f} s")
    return got
