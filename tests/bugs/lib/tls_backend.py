"""A backend behind TLS for `Deployed`, whose replies a script writes by setting `reply` on it."""

import ssl
import subprocess

from lib.bills_shop import Handler


def prepare(home):
    words = (
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=b -keyout b.key -out b.pem"
    )
    more = "-addext basicConstraints=critical,CA:FALSE -addext subjectAltName=DNS:localhost"
    subprocess.run(["openssl", *words.split(), *more.split()], cwd=home, check=True, capture_output=True)


def pool(c):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(c.dir / "b.pem", c.dir / "b.key")
    c.backend.socket = tls.wrap_socket(c.backend.socket, server_side=True)
    c.backend.RequestHandlerClass, c.backend.reply, c.backend.seen = Handler, None, []
    return f'url = "https://localhost:{c.backend.server_port}"\nca_file = "b.pem"'
