"""A cluster deployed by the steps of docs/operate/cluster.md, with certificates and nginx, on loopback."""

import os
import shutil
import socket
import subprocess

from lib.ledger_ops import figure, heal, must
from lib.rig import Cluster, binary, free_port, need, until

DIED = "set-up: "


def openssl(*args):
    subprocess.run(["openssl", *map(str, args)], check=True, capture_output=True)


NEW_KEY = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]


def authority(home, name):
    openssl(
        "req",
        "-x509",
        *NEW_KEY,
        "-subj",
        f"/CN={name}",
        "-days",
        900,
        "-keyout",
        home / f"{name}.key",
        "-out",
        home / f"{name}.pem",
    )
    return home / f"{name}.pem"


def certificate(home, name, issuer=None, names="DNS:localhost,IP:127.0.0.1"):
    """Writes NAME.pem and NAME.key. Without an issuer it signs itself."""
    signer = (
        [
            "-CA",
            home / f"{issuer}.pem",
            "-CAkey",
            home / f"{issuer}.key",
            "-addext",
            "basicConstraints=CA:FALSE",
        ]
        if issuer
        else []
    )
    openssl(
        "req",
        "-x509",
        *NEW_KEY,
        "-subj",
        f"/CN={name}",
        "-days",
        90,
        *signer,
        "-addext",
        f"subjectAltName={names}",
        "-keyout",
        home / f"{name}.key",
        "-out",
        home / f"{name}.pem",
    )


class Deployed(Cluster):
    """`prepare` is given the directory, to put certificates in. `extra` maps a role to more lines for its nodes."""

    def __init__(self, extra=None, prepare=lambda home: None, top="", backend=None, relay=True):
        super().__init__()
        self.extra, self.prepare, self.top, self.own_backend, self.has_relay = (
            extra or {},
            prepare,
            top,
            backend,
            relay,
        )

    def start(self):
        try:
            return self.deploy()
        except BaseException:
            self.__exit__()
            raise

    def deploy(self):
        self.dir.mkdir()
        self.prepare(self.dir)
        shutil.copy("crates/meter/sample-prices.toml", self.dir / "prices.toml")
        (self.dir / "backend.key").write_text("any-key-will-do")
        backend = self.own_backend(self) if self.own_backend else f'url = "{self.backend.url}"'
        text, self.nodes = (
            f'version = 1\nprices = "prices.toml"\n[backend]\n{backend}\nkey_file = "backend.key"\n{self.top}\n',
            [],
        )
        for role, regions in [
            ("ledger", "abc"),
            ("store", "abc"),
            ("gateway", "aa"),
            ("relay", "a" * self.has_relay),
        ]:
            for i, region in enumerate(regions):
                name, port, admin, extra = f"{role}-{i}", free_port(), free_port(), self.extra.get(role, "")
                extra += f'\nbilling = "127.0.0.1:{free_port()}"' * (role == "ledger") + "\nthreads = 1" * (
                    role in ("gateway", "relay")
                )
                text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nregion = "{region}"\naddress = "127.0.0.1:{port}"\nadmin = "127.0.0.1:{admin}"\n{extra}\n'
                data = str(self.root / "data" / name)
                self.nodes.append(
                    {
                        "name": name,
                        "role": role,
                        "port": port,
                        "url": f"http{'s' * ('tls' in extra)}://127.0.0.1:{port}",
                        "admin_url": f"http://127.0.0.1:{admin}",
                        "data_dir": data,
                        "argv": [binary(), "run", "--bundle", str(self.dir / "nodes" / name), "--data", data],
                    }
                )
        (self.dir / "topology.toml").write_text(text)
        must(self, "provision", timeout=120)
        for n in self.nodes:
            self.revive(n)
        must(self, "found", timeout=90)
        heal(self)
        self.gateways = [n["url"] for n in self.role("gateway")]
        return self

    def restart(self, n):
        """As docs/operate/cluster.md says: SIGTERM, and start it again."""
        child = next(it for it in self.children if it.pid == n["pid"])
        child.terminate()
        child.wait(30)
        self.revive(n)
        until(lambda: figure(n, "quietmeter_ready") == 1, 40, f"set-up: {n['name']} did not come back")

    def log_of(self, n):
        return (self.root / f"child-{[it.pid for it in self.children].index(n['pid'])}.log").read_text()

    def nginx(self, name, http, port):
        need(shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin"), "install nginx")
        home = self.root / name
        home.mkdir()
        paths = "".join(
            f"{kind}_temp_path {home}/{kind};"
            for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        )
        (home / "nginx.conf").write_text(
            f"daemon off; {'user root;' * (os.getuid() == 0)} pid {home}/pid; error_log {home}/error.log info; events {{ worker_connections 8000; }} http {{ access_log off; {paths}\n{http} }}"
        )
        log = self.spawn(
            [
                shutil.which("nginx", path=os.environ["PATH"] + ":/usr/sbin"),
                "-e",
                f"{home}/error.log",
                "-p",
                str(home),
                "-c",
                str(home / "nginx.conf"),
            ]
        )
        child = self.children[-1]

        def listening():
            need(child.poll() is None, f"set-up: nginx ended: {log.read_text()}")
            with socket.socket() as client:
                return client.connect_ex(("127.0.0.1", port)) == 0

        until(listening, 15, "set-up: nginx did not start")
        return child
