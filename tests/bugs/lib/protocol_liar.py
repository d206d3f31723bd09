"""A provider's front that passes everything on to a gateway, notes spends and look-ups, and can give one
false refusal.
"""

import base64
import http.client
import http.server
import json
import re
import threading
import urllib.parse


class Liar(http.server.ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self, gateway):
        super().__init__(("127.0.0.1", 0), Pass)
        self.gateway, self.url = urllib.parse.urlsplit(gateway).netloc, f"http://127.0.0.1:{self.server_port}"
        self.calls, self.looks, self.lies = [], [], []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Pass(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, status, headers, body):
        self.send_response(status)
        for name, value in headers:
            if name.lower() not in (
                "content-length",
                "transfer-encoding",
                "connection",
                "trailer",
                "date",
                "server",
            ):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if look := re.search(r"/refunds/([0-9a-f]{64})", self.path):
            self.server.looks.append(look[1])
        spend = self.headers.get("Authorization", "").removeprefix("Quietmeter ")
        if spend and not self.path.startswith("/quietmeter/"):
            self.server.calls.append(base64.urlsafe_b64decode(spend + "==")[17:49].hex())
            if self.server.lies:
                code, status = self.server.lies.pop()
                error = {"error": {"code": code, "message": "no", "retryable": False}}
                return self.reply(status, [("Content-Type", "application/json")], json.dumps(error).encode())
        link = http.client.HTTPConnection(self.server.gateway, timeout=60)
        link.request(
            self.command,
            self.path,
            body,
            {k: v for k, v in self.headers.items() if k.lower() not in ("te", "connection")},
        )
        reply = link.getresponse()
        self.reply(reply.status, reply.getheaders(), reply.read())
        link.close()

    do_POST = do_GET
