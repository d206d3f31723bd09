"""A client of the ledger's billing API, which docs/sell/billing.md specifies."""

import tomllib
from pathlib import Path
from typing import Any

import requests

# To connect, and to answer. A deposit is answered once a root holds it.
TIMEOUT_SECONDS = (3, 15)


class Unavailable(Exception):
    """No ledger node answered. The request may or may not have taken effect."""


class Ledger:
    def __init__(self, cluster: Path) -> None:
        """Needs only `topology.toml` and `billing/` from the cluster's directory."""
        nodes = tomllib.loads((cluster / "topology.toml").read_text("utf-8-sig"))["nodes"]
        self.addresses: list[str] = [node["billing"] for node in nodes if "billing" in node]
        if not self.addresses:
            raise ValueError(f"no ledger node in {cluster / 'topology.toml'} has a `billing` address")
        self.credentials = cluster / "billing"

    def check(self, code: str) -> Any:
        """The result's `status` is `usable` if the code can be funded."""
        return self.post("/v1/codes/check", {"code": code})

    def deposit(self, deposit: dict[str, Any]) -> Any:
        return self.deposit_all([deposit])[0]

    def deposit_all(self, deposits: list[dict[str, Any]]) -> Any:
        return self.post("/v1/deposits", {"deposits": deposits})["results"]

    def post(self, path: str, body: dict[str, Any]) -> Any:
        """Any node takes any request, and sending one twice is safe, so this tries each in turn."""
        addresses, failures = self.addresses, []
        for address in addresses:
            try:
                with requests.Session() as session:
                    session.trust_env = False
                    session.cert = str(self.credentials / "identity.pem")
                    session.verify = str(self.credentials / "authority.pem")
                    reply = session.post(f"https://{address}{path}", json=body, timeout=TIMEOUT_SECONDS)
                if reply.ok:
                    self.addresses = sorted(addresses, key=lambda other: other != address)
                    return reply.json()
                failures.append(f"{address}: {reply.text.strip()}")
            except requests.RequestException as error:
                failures.append(f"{address}: {error}")
        raise Unavailable("; ".join(failures))
