"""Node's own HTTP/2 server as a backend, alone or behind nginx, and paid streams beside a disturbance."""

import contextlib
import http.client
import threading
import time
import types

from lib.front_backend import in_front_of
from lib.rig import Cluster, chat, post, until

SERVER = """
const [kind, port] = process.argv.slice(1);
require(kind).createServer((request, reply) => {
  request.on("error", () => {}).resume();
  if (request.method == "GET") return setTimeout(() => reply.end('{"data":[]}'), 100);
  console.log("call");
  reply.writeHead(200, {"content-type": "text/event-stream", "x-accel-buffering": "no"});
  let left = 150;
  const timer = setInterval(() => {
    if (left--) return reply.write('data: {"choices":[{"index":0,"delta":{"content":"tok "}}]}\\n\\n');
    clearInterval(timer);
    reply.end('data: {"choices":[],"usage":{"prompt_tokens":5,"completion_tokens":150}}\\n\\ndata: [DONE]\\n\\n');
  }, 100);
}).on("sessionError", cause => console.log(cause.message)).listen(+port, "127.0.0.1");
"""


@contextlib.contextmanager
def shop_before(port):
    """A cluster of one gateway, whose backend is to listen at `port` in HTTP/2."""
    c = Cluster("--gateways", "1", "--threads", "2")
    with in_front_of(c, types.SimpleNamespace(url=f"h2c://127.0.0.1:{port}")):
        yield c


def whole_beside(proxy, log, disturb):
    """How many of four running streams end well, when `disturb` is called meanwhile."""
    replies, begun = [], log.read_text().count("call")

    def one():
        with contextlib.suppress(OSError, http.client.HTTPException):
            replies.append(post(proxy, chat("x", stream=True))[2])

    threads = [threading.Thread(target=one) for _ in range(4)]
    [it.start() for it in threads]
    until(lambda: log.read_text().count("call") >= begun + 4, 30, "the streams did not begin")
    time.sleep(0.5)
    disturb()
    [it.join() for it in threads]
    return sum(b"[DONE]" in reply for reply in replies)
