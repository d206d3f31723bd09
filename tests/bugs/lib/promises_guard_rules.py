"""The rules of caps, of voids and of what may be seen or kept, and a planted breach of each."""

from __future__ import annotations

import functools
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from lib.promises_world import DOLLAR, TOKEN, spend_of

if TYPE_CHECKING:
    from lib.promises_checks import Check

Record = dict[str, Any]
# Of the wallet `capped`. Half of its apps' calls give the proxy token that has a cap.
MAX_CALL, TOKEN_CAP = DOLLAR // 5, DOLLAR // 2
CAPPED, UNCAPPED = "a-token-with-a-cap", "a-token-with-no-cap"
CALL_CAP = "a call's cap holds"
TOKENS_CAP = "a token's cap holds"
NEVER_BOTH = "a voucher is paid or voided, never both"
TIER = "a reserve is a public tier"
NO_PAYEE = "no node stores a payee"
NO_PROMPT = "no wallet stores a prompt"
NO_FILES = "a relay keeps no files"


def caps(check: Check) -> None:
    calls = [it for it in check.r["calls"] if "token" in it]
    for it in (it for it in calls if it["request"]["max_tokens"] * TOKEN > MAX_CALL):
        check.require(CALL_CAP, not check.runs[it["tag"]], f"{it['tag']} at {it['sent']:.1f} s")
    if own := [it for it in calls if it["token"] == CAPPED]:
        spent = sum(amount for it in own for _, amount in check.paid.get(it["tag"], []))
        check.count["(refusals at a token's cap)"] = sum("caller's cap" in str(it["note"]) for it in own)
        check.require(TOKENS_CAP, spent <= TOKEN_CAP, spent)


def voids(check: Check) -> None:
    """The books show that a voided voucher's money came back, and that a paid one's did not."""
    for it in (it for it in check.r["vouchers"] if it.get("voids")):
        is_paid = any(verdict["status"] != "refused" for verdict in it["verdicts"])
        said = {verdict.get("reason", verdict["status"]) for verdict in it["voids"]}
        allowed = {"too_late"} if is_paid else {"voided", "lapsed"}
        check.count["(vouchers that were voided)"] += "voided" in said
        check.require(NEVER_BOTH, said <= allowed | ({"may_have_expired"} if check.is_aging else set()), it)


def traces(check: Check) -> None:
    r = check.r
    for header in {it["spend"] for it in r["spends"] if it["kind"] != "forged"} if r["tiers"] else ():
        check.require(TIER, spend_of(header).reserve in r["tiers"], spend_of(header))
    payees = [it["payee"].encode() for it in r["vouchers"][:10]]
    for name, data in r["files"].items():
        check.require(NO_FILES, not name.startswith("data/relay"), name)
        if payees and name.split("/")[-1].removesuffix(".log") not in r["users"]:
            check.require(NO_PAYEE, not holds_any(data, tuple(payees)), name)
    prompts = {it["tag"] for it in r["calls"] + r["spends"]}
    for name, tags in r["tags_in_wallets"]:
        check.count["(wallets' files with an order's path, as a control)"] += bool(tags)
        check.require(NO_PROMPT, not tags & prompts, f"{name} holds {sorted(tags & prompts)[:3]}")


@functools.cache
def holds_any(data: bytes, texts: tuple[bytes, ...]) -> bool:
    return any(text in data for text in texts)


def plants(r: Record, base: Check) -> Iterator[tuple[str, Record]]:
    signed = next(it for it in r["spends"] if it["kind"] != "forged" and it["tag"])
    yield NO_FILES, {"files": {"data/relay-0/planted": b""}}
    yield NO_PROMPT, {"tags_in_wallets": [("planted", {signed["tag"]})]}
    if r["tiers"]:
        yield TIER, {"tiers": [it for it in r["tiers"] if it != spend_of(signed["spend"]).reserve]}
    if r["vouchers"]:
        first, voided = r["vouchers"][0], dict(status="voided")
        yield NO_PAYEE, {"files": {"data/ledger-0/planted": first["payee"].encode()}}
        paid = dict(status="redeemed", nano_dollars=0, payee="", sent=0, ended=0)
        for verdicts, void in ([paid], voided), ([], dict(status="refused", reason="too_late")):
            yield NEVER_BOTH, {"vouchers": [first | dict(verdicts=verdicts, voids=[void])]}
    if paid := [it for it in r["calls"] if base.paid.get(it["tag"])]:
        dear = paid[0] | dict(token=UNCAPPED, request=paid[0]["request"] | dict(max_tokens=201))
        yield CALL_CAP, {"calls": [*r["calls"], dear]}
        yield TOKENS_CAP, {"calls": r["calls"] + [paid[0] | dict(token=CAPPED)] * (TOKEN_CAP // TOKEN)}
