"""Breaches to plant in copies of a record, which show that the checks of promises_checks.py can fail."""

from lib.promises_checks import CAP, LANE_FEE, price
from lib.promises_world import BASE_FEE, DOLLAR, UNRUN, grouped, spend_of, ticket_of, with_refund


def plants(r, base):
    """Each is the promise that must notice it, and the fields to replace."""

    def more(field, *items):
        return {field: r[field] + list(items)}

    def edit(field, old, **new):
        return {field: [item | new if item is old else item for item in r[field]]}

    newest = {
        nullifier: max(spend_of(it["spend"]).epoch for it in tries)
        for nullifier, tries in grouped(r["spends"], lambda it: spend_of(it["spend"]).nullifier).items()
    }
    served = next(
        it
        for it in reversed(r["spends"])
        if it["wallet"] == "signer"
        and it["whole"]
        and it["ticket"]
        and spend_of(it["spend"]).epoch == newest[spend_of(it["spend"]).nullifier]
        and spend_of(it["spend"]).reserve - ticket_of(it["ticket"]).refund > BASE_FEE
    )
    run, altered, mine = (
        base.runs[served["tag"]][0],
        with_refund(served["ticket"], ticket_of(served["ticket"]).refund ^ 1),
        lambda it: spend_of(it["spend"]).nullifier == spend_of(served["spend"]).nullifier,
    )
    later = served | dict(
        kind="replay",
        sent=served["ended"] + 1,
        ended=served["ended"] + 2,
        ticket=None,
        whole=False,
        headers={},
    )
    racer = served | dict(kind="race", sent=-100, ended=-99)
    stale = later | dict(status=400, code="stale_root")
    first = min(it["sent"] for it in r["spends"] if it["tag"] == served["tag"])
    fault = dict(
        kind="planted",
        grace=None,
        late=set(),
        edges=set(),
        down=set(),
        start=first - 1,
        held=first - 1,
        lifted=run["at"] + 0.01,
        end=run["at"] + 0.01,
    )
    deposit, seen = (
        next(it for it in r["deposits"] if it["answered"] and it["results"][0]["status"] != "refused"),
        next(it for it in r["seen"] if it["node"].startswith("gateway")),
    )

    def wallet(**new):
        return {"balances": r["balances"] | {"signer": r["balances"]["signer"] | new}}

    def history(name, *entries):
        return {"histories": r["histories"] | {name: r["histories"][name] + list(entries)}}

    def as_unrun(text):
        return with_refund(text, spend_of(served["spend"]).reserve - UNRUN)

    yield from [
        ("a spend runs once", more("runs", run | dict(number=999999))),
        (
            "only true proofs run",
            more("runs", run | dict(tag="tag" + "0" * 16, number=999999)) | dict(hanging=[]),
        ),
        (
            "no majority, no run",
            more("faults", fault | dict(edges={(store, run["gateway"]) for store in r["stores"][1:]})),
        ),
        (
            "refusals say whether to retry",
            more("spends", later | dict(status=503, code="shard_unavailable", retryable=False)),
        ),
        (
            "refuses in 3 s",
            more(
                "spends",
                later | dict(status=503, code="shard_unavailable", gateway="other", ended=later["sent"] + 5),
            ),
        ),
        (
            "an accepted spend is never called unspent",
            more("spends", later | dict(status=404, code="not_spent")),
        ),
        ("the last 64 roots", more("roots", (63, "planted", "stale_root"))),
        ("no fresh root is called stale", more("spends", stale | dict(held=[(0, b"", 0, 0, 0)]))),
        (
            "no fresh root is called stale, by a later head",
            more("spends", stale | dict(gateway="planted"))
            | more("seen", seen | dict(node="planted", sent=2e9, height=0, epoch=0)),
        ),
        (
            "a root is everywhere in 3 s",
            more("seen", seen | dict(node="relay-9", sent=deposit["answered"] + 3.1, size=0)),
        ),
        (
            "a deposit is where billing was told",
            edit("deposits", deposit, results=[dict(status="funded", index=10**6)]),
        ),
        ("a code is funded once", edit("deposits", deposit, other=dict(status="funded"))),
        ("a gateway shows 64 roots", more("seen", seen | dict(roots=65))),
        (
            "deposits go on beside one failed ledger node",
            edit("deposits", deposit, offered=-100, answered=-80),
        ),
        (
            "one racer wins",
            {"spends": [it for it in r["spends"] if not mine(it)] + [racer] * 3}
            | more("runs", run)
            | dict(closings=[]),
        ),
        ("a base fee has a call", history("sleeper", *[dict(kind="call", amount=BASE_FEE)] * 1000)),
        ("one root for each height", {"heads": r["heads"] | {1: {1, 2}}}),
        ("heads never go back", more("seen", seen | dict(height=0, roots=1))),
        (
            "a spend has one refund ticket",
            more("spends", later | dict(status=409, code="already_spent", ticket=altered)),
        ),
        (
            "a refund is obtainable",
            {"spends": [it for it in r["spends"] if not (mine(it) and it["kind"] == "look-up")]},
        ),
        ("a ticket is signed", edit("spends", served, ticket=altered)),
        (
            "an orphan is refunded in 10 s",
            {
                "lulls": [],
                "faults": [fault | dict(how="kill", down={run["gateway"]}, start=run["at"] + 0.001, end=1e8)],
            }
            | more("spends", later | dict(status=409, code="in_progress", sent=run["at"] + 11)),
        ),
        ("a whole answer keeps its charge", edit("runs", run, tokens=run["tokens"] + 1)),
        ("charges stay within deposits", history("signer", dict(kind="call", amount=10**15))),
        *(
            ("the audit is exact", {"audit": audit | dict(charged=audit["charged"] + off)})
            for audit in [r["audit"] or dict(charged=0)]
            for off in (1, -1, -BASE_FEE - LANE_FEE)
        ),
        ("an audit passes, and never falls", more("audits", r["audits"][-1] | dict(charged=-1))),
        ("a ticket charges what was metered", edit("runs", run, number=run["number"] - 1)),
        ("a charge is one run's usage", history("sleeper", dict(kind="call", amount=price(run)))),
        (
            "a spend that is charged as unrun did not run",
            {
                "spends": [
                    it | dict(ticket=as_unrun(it["ticket"])) if mine(it) and it["ticket"] else it
                    for it in r["spends"]
                ]
            },
        ),
        (
            "a call that is charged as unrun did not run",
            {
                "histories": r["histories"]
                | {"signer": [it | dict(amount=UNRUN) for it in r["histories"]["signer"]]}
            },
        ),
        (
            "only a caller that left is charged as unrun",
            history("sleeper", *[dict(kind="call", amount=UNRUN)] * 1000),
        ),
        ("the answer is the backend's", edit("spends", served, text="other")),
        ("a cut answer never looks whole", edit("spends", served, whole=False, clean=True)),
        ("nothing is stored", {"files": {"data/store-0/planted": b"x" + r["addresses"][1].encode()}}),
        ("the backend learns nothing", edit("runs", run, headers={"x-forwarded-for"})),
        ("no wallet goes round its relays", {"bypasses": 1}),
        ("a wallet adds up", wallet(balance=1)),
        ("nothing stays pending", wallet(pending=1)),
        (
            "a built-in call costs its fee",
            history("signer", dict(kind="fee", amount=2250 - 250 * (not base.has_notes))),
        ),
        ("a request is charged once", history("signer", dict(kind="call", amount=price(run)))),
        ("calls end", {"hanging": [-1]}),
        ("a day's cap holds", history("capped", dict(kind="call", amount=CAP + BASE_FEE))),
        ("no process exits by itself", more("deaths", "planted")),
        ("no process panics", {"files": {"logs/ann.log": b"panicked"}}),
        ("withdrawn is what was redeemed", wallet(withdrawn=1)),
        ("no credit is left behind", wallet(expired=DOLLAR)),
        ("the words recover the balance", more("recoveries", dict(wallet="signer", balance={}))),
    ]
    if r["calls"]:
        call = next(
            it
            for it in r["calls"]
            if it["whole"]
            and base.paid.get(it["tag"])
            and it["wallet"] == "ann"
            and "quietmeter-cost" in it["headers"]
        )
        ran, lull = base.runs[call["tag"]][0], r["lulls"][0]
        before_any_fault = dict(sent=-100, ended=-99)
        left = edit("calls", call, hung_up=True, **before_any_fault)

        def prices(change):
            return {"options": r["options"] | dict(more="prices" * change)}

        yield from [
            (
                "a request runs again only after a full refund",
                more("runs", ran | dict(number=999999)) | edit("calls", call, **before_any_fault),
            ),
            (
                "an answered request never runs again",
                more("runs", ran | dict(number=999999, at=call["ended"] + 1)),
            ),
            (
                "a call that may be retried is free and over",
                edit("calls", call, headers={"x-should-retry": "true"}),
            ),
            ("the app is told the cost", edit("calls", call, headers={"quietmeter-cost": "1"})),
            ("a stopped call pays for its work", left | edit("runs", ran, sent=1000)),
            ("hanging up stops the call", left | edit("runs", ran, model="live") | prices(change=False)),
            (
                "a call whose price is in doubt is read on",
                left | edit("runs", ran, model="live", sent=0, ended=-98) | prices(change=True),
            ),
            (
                "each token of a chat that is charged arrives",
                edit("calls", call, text="", **before_any_fault),
            ),
            (
                "a funded wallet is not told that it lacks funds",
                edit("calls", call, code="insufficient_funds"),
            ),
            (
                "a new deposit pays at once",
                edit("calls", call, status=402, note="", is_fresh=True, **before_any_fault),
            ),
            (
                "a paid answer outlives its relay and its connections",
                edit("calls", call, whole=False, hung_up=False, **before_any_fault)
                | more(
                    "faults", fault | dict(kind="relay: kill", start=-101, held=-101, lifted=-98, end=-98)
                ),
            ),
            ("no honest fault looks like a cheat", edit("calls", call, code="provider_inconsistent")),
            ("wallets pay again", more("lulls", lull | dict(unpaid={"planted"}))),
            ("no call is refused", edit("calls", call, status=503, note="", **before_any_fault)),
            ("the cluster heals by itself", more("lulls", lull | dict(healthy=None, after="planted"))),
            ("a receipt gives the cost", edit("calls", call, receipt=dict(cost=1))),
            (
                "a call that is said to have run did run",
                more(
                    "calls",
                    call
                    | dict(
                        tag="tag" + "1" * 16,
                        status=502,
                        whole=False,
                        code="answer_lost",
                        note="was charged",
                        headers={},
                        receipt=None,
                    ),
                ),
            ),
            (
                "no call is sold for old credit",
                {"switches": r["switches"] + [10**9], "keys": r["keys"] * 2}
                | more("spends", later | dict(gateway="planted"))
                | more("seen", seen | dict(node="planted", generation=999, at=0)),
            ),
        ]
    # The recorder has judged these on the spot, so this shows only that its verdicts are heeded.
    for promise in {probe[0] for probe in r["probes"]}:
        yield promise, more("probes", (promise, False, "planted"))
    if base.is_aging:
        yield "no epoch is hurried", more("seen", *[seen | dict(node="planted", epoch=10**6)] * 20)
    else:
        yield "a backup catches up", more("backups", dict(wallet="signer", balance=dict(balance=1)))
    if paid := next(
        (verdict for it in r["vouchers"] for verdict in it["verdicts"] if verdict["status"] == "redeemed"),
        None,
    ):
        yield (
            "nothing is redeemed while payouts are off",
            more("faults", fault | dict(kind="payouts off", held=paid["sent"] - 1, lifted=paid["ended"] + 1)),
        )
    if voucher := next(
        (it for it in r["vouchers"] if it["verdicts"] and it["verdicts"][0]["status"] != "refused"), None
    ):
        yield from [
            ("a withdrawal gives one voucher", edit("vouchers", voucher, texts=[(0, "a"), (1, "b")])),
            (
                "a voucher is redeemed once",
                edit("vouchers", voucher, verdicts=[voucher["verdicts"][0] | dict(status="redeemed")] * 2),
            ),
            (
                "a voucher is paid or lapses",
                edit(
                    "vouchers",
                    voucher,
                    verdicts=voucher["verdicts"] + [dict(status="refused", reason="lapsed")],
                ),
            ),
        ]
