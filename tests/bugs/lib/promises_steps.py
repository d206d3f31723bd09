"""The everyday steps of operators and users, none of which may fail a call or lose an answer."""

import contextlib

from lib.promises_checks import ALWAYS
from lib.promises_homes import REGIONS


@contextlib.contextmanager
def maintenance(run):
    name = run.dice.choice(run.w.stores)
    with run.fault("steps: maintenance", grace=ALWAYS):
        run.operate("node", "maintain", name), run.operate("moves", "pause")
        yield
        run.operate("node", "maintain", name, "--off"), run.operate("moves", "resume")


@contextlib.contextmanager
def new_certificates(run):
    with run.fault("steps: new certificates", grace=ALWAYS):
        with run.w.editing:
            run.operate("provision", "--renew")
        yield


@contextlib.contextmanager
def backup(run):
    with run.fault("steps: backup", grace=ALWAYS):
        run.operate("backup", run.w.root / f"ledger-{next(run.names)}.backup")
        yield


@contextlib.contextmanager
def closed_home(run):
    with run.fault("steps: closed home", grace=10):
        run.w.cli("home", "close", run.dice.choice(REGIONS), timeout=20)
        yield


@contextlib.contextmanager
def upkeep(run):
    """Beside a running proxy, and other devices' calls."""
    with run.fault("steps: upkeep", grace=ALWAYS):
        wallet = run.dice.choice([it for it in run.accounts.wallets.values() if it.name != "holder"])
        for words in run.dice.sample([["gather"], ["renew"], ["balance", "--catch-up"]], 3):
            wallet(*words, timeout=10)
        yield


def steps(run):
    """A node that is being replaced cannot be kept in maintenance."""
    return [
        new_certificates,
        backup,
        upkeep,
        *[maintenance] * ("members" not in run.more),
        *[closed_home] * run.options.homes,
    ]


def plans(run):
    """As in the recorder's catalogue."""
    for step in steps(run):
        yield f"steps: {step.__name__.replace('_', ' ')}", 5, lambda step=step: step(run)
    for how in "drain", "freeze", "kill":
        kind, names = f"wallet: {how}", list(run.accounts.wallets)
        yield kind, 8, lambda kind=kind, how=how: run.stop(kind, how, names, grace=ALWAYS)
