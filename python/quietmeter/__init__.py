"""Makes an OpenAI or Anthropic client pay from a Quietmeter wallet.

    client = openai.OpenAI(**quietmeter.connect())

The wallet runs as a process of its own, on loopback. Its threads would not survive a fork in this one.
"""

from __future__ import annotations

import os
import select
import shutil
import subprocess
import threading
from collections.abc import Sequence
from importlib import metadata
from pathlib import Path
from typing import NamedTuple, TypedDict

__all__ = ["Connection", "WalletError", "connect"]

# The shell ends at once, so the proxy is no child that the app would have to wait for.
_DETACHED = ["/bin/sh", "-c", 'exec 3<&0; "$@" <&3 3<&- &', "sh"]


class Connection(TypedDict):
    """The arguments for a client of either vendor, synchronous or not."""

    base_url: str
    api_key: str


class WalletError(RuntimeError):
    """The wallet's proxy did not start."""


class _Proxy(NamedTuple):
    connection: Connection
    # It runs until every process that has this pipe has ended, and forked workers have it too.
    lifeline: int
    output: int

    def has_ended(self) -> bool:
        watch = select.poll()
        watch.register(self.output, select.POLLIN)
        return bool(watch.poll(0))


_proxies: dict[tuple[str, ...], _Proxy] = {}
# Starting the proxy can itself fork and run these hooks, as it does under gevent.
_lock = threading.RLock()
os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release)


def connect(
    provider: str | None = None,
    *,
    dir: str | os.PathLike[str] | None = None,
    max_call: float | str | None = None,
    max_day: float | str | None = None,
    options: Sequence[str] = (),
) -> Connection:
    """Starts the wallet's proxy, unless one with these arguments is running. It ends with the program.

    `provider` is a name from `quietmeter wallet add`, and `dir` the wallet's directory. The caps are in
    dollars. `options` are any further ones of `quietmeter wallet serve`.
    """
    if isinstance(options, str):
        raise TypeError('options is a list, such as ["--share-cache"]')
    folder = None if dir is None else Path(dir).expanduser().absolute()
    settings = {"provider": provider, "dir": folder, "max-call": max_call, "max-day": max_day}
    named = [f"--{name}={_spelled(value)}" for name, value in settings.items() if value is not None]
    arguments = ("wallet", "serve", "--attached", *named, *options)
    with _lock:
        if arguments in _proxies and _proxies[arguments].has_ended():
            _, *pipes = _proxies.pop(arguments)
            for pipe in pipes:
                os.close(pipe)
        if arguments not in _proxies:
            _proxies[arguments] = _start([_program(), *arguments])
        _go_round_http_proxies()
        return _proxies[arguments].connection.copy()


def _spelled(value: object) -> str:
    """A small float would get an exponent."""
    return f"{value:.9f}" if isinstance(value, float) else str(value)


def _program() -> str:
    """The one that came with this package, whether or not its environment is active."""
    try:
        files = metadata.files("quietmeter") or []
    except metadata.PackageNotFoundError:
        files = []
    folders = [Path(it.locate()).parent for it in files if it.name == "quietmeter"]
    # `pip install --target` records another place than it uses.
    folders.append(Path(__file__).parent.parent / "bin")
    found = shutil.which("quietmeter", path=os.pathsep.join(map(str, folders))) or shutil.which("quietmeter")
    if found is None:
        raise WalletError("the program `quietmeter` is missing: install the wheel again")
    return found


def _start(command: list[str]) -> _Proxy:
    (its_input, lifeline), (output, its_output) = os.pipe(), os.pipe()
    try:
        try:
            # In a session of its own, it is spared a Ctrl-C that the app survives.
            subprocess.run([*_DETACHED, *command], stdin=its_input, stdout=its_output, start_new_session=True)
        finally:
            os.close(its_input)
            os.close(its_output)
        with open(output, closefd=False) as lines:
            words = lines.readline().split()
        if len(words) != 3 or words[0] != "ready":
            # Its stderr is the app's, which a notebook does not show. With no input it ends in any case.
            again = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
            raise WalletError(again.stderr.strip().removeprefix("error: ") or "the wallet did not start")
    except BaseException:
        os.close(lifeline)
        os.close(output)
        raise
    return _Proxy({"base_url": words[1], "api_key": words[2]}, lifeline, output)


def _go_round_http_proxies() -> None:
    """A client would send its prompts to the proxy in HTTP_PROXY, even those for this machine."""
    for name, other in [("no_proxy", "NO_PROXY"), ("NO_PROXY", "no_proxy")]:
        hosts = os.environ.get(name) or os.environ.get(other) or ""
        if hosts != "*" and "127.0.0.1" not in hosts.split(","):
            os.environ[name] = f"{hosts},127.0.0.1".lstrip(",")
