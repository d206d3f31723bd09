"""The books of accounts that several wallets spend, the rules of allowances, and a planted breach of each."""

from lib.promises_world import BASE_FEE

# The most that a grant, a rotation or a take-back costs an allowance in the fees of its owner's visits.
VISIT = 500 * BASE_FEE
ADDS_UP = "an account's devices and holders add up"
SETTLED = "an account ends with nothing pending, elsewhere or allowed"
AGREE = "idle devices count one balance"
WITHDRAWN = "what devices withdrew is what was redeemed"
ONCE = "a grant or top-up counts once"
WITHIN = "holders spend no more than their allowance"
TAKEN = "take-back ends an allowance"
RETURNS = "take-back returns all but what holders and visits spent"
STOPS = "no holder pays after take-back"


def spent(history):
    return sum(entry["amount"] for entry in history if entry["kind"] in ("call", "fee"))


def visits(check):
    """An allowance pays for its owner's visits, which no history lists as fees."""
    r = check.r
    granted = [amount for it in r["allowances"] for amount in it["grants"]]
    # At a rotation each is also taken back and granted again.
    signs = dict(allowed=1, taken_back=-1)
    lent = sum(it["amount"] * signs.get(it["kind"], 0) for it in r["histories"]["owner"])
    fees = lent - sum(spent(r["histories"].get(it["holder"], [])) for it in r["allowances"])
    periods = 8 * check.epochs[-1] // r["options"]["lifetime"]
    most = VISIT * (len(granted) + len(r["allowances"]) + len(r["switches"]) + periods)
    check.require(
        RETURNS, 0 <= fees <= most and not fees % (BASE_FEE // 4), f"{fees} is missing of {granted}"
    )
    return fees


def holders_dust(check):
    """The dust that holders list. Nobody was charged for it, and their owner's balance does not count it as expired."""
    entries = [entry for it in check.r["allowances"] for entry in check.r["histories"].get(it["holder"], [])]
    return 0 if check.is_aging else sum(it["amount"] for it in entries if it["kind"] == "expired")


def books(check):
    """Returns what the provider must have charged these accounts."""
    r, gone = check.r, 0
    for account, names in r["accounts"].items():
        figures = r["account_balances"][account]
        is_clear = not any(figures.get(part) for part in ("pending", "elsewhere", "allowed", "unresolved"))
        check.require(
            SETTLED,
            figures["passed"] and figures.get("collected", figures.get("current")) and is_clear,
            f"{account}: {figures}",
        )
        if "balance" not in figures:
            continue
        deposited = sum(check.deposited[name] for name in names)
        missing = deposited - sum(figures[part] for part in ("balance", "pending", "expired", "withdrawn"))
        charges = {name: spent(r["histories"][name]) for name in names}
        charges["visits"] = visits(check) if account == "owner" else 0
        off = missing - sum(charges.values())
        gone += missing - (holders_dust(check) if account == "owner" else 0)
        check.require(
            ADDS_UP, not off, f"{account} is off by {off}: {deposited} less {charges} is not {figures}"
        )
        redeemed = sum(check.redeemed[name] for name in names)
        check.require(WITHDRAWN, figures["withdrawn"] == redeemed, f"{figures}, redeemed {redeemed}")
        check.require_little_expired(account, figures)
    if device := r["account_balances"].get("device"):
        owner = r["account_balances"]["owner"]
        check.require(AGREE, device.get("balance") == owner.get("balance"), f"{device} against {owner}")
    return gone


def allowances(check):
    r = check.r
    for it in r["allowances"]:
        granted, used = sum(it["grants"]), spent(r["histories"].get(it["holder"], []))
        detail = f"{it | dict(said=it['said'][-3:])}"
        check.require(
            ONCE, it["is_granted"] and [row["allowed"] for row in it["listed"]] == [granted], detail
        )
        check.require(WITHIN, used <= granted, f"{used} of {detail}")
        check.require(TAKEN, it["ended"], detail)
        for call in (call for call in r["calls"] if call["wallet"] == it["holder"]):
            if call["sent"] > (it["ended"] or 1e9):
                check.require(STOPS, not check.runs[call["tag"]], f"at {call['sent']:.1f} s: {detail}")


def plants(r, base):
    def figures(name, **new):
        return {"account_balances": r["account_balances"] | {name: r["account_balances"][name] | new}}

    def allowance(**new):
        return {"allowances": [r["allowances"][0] | new, *r["allowances"][1:]]}

    for account in r["accounts"]:
        yield ADDS_UP, figures(account, balance=r["account_balances"][account].get("balance", 0) - 1)
        yield SETTLED, figures(account, pending=1)
        yield WITHDRAWN, figures(account, withdrawn=1)
    if r["allowances"]:
        standing = r["allowances"][0]
        yield AGREE, figures("device", balance=1)
        yield ONCE, allowance(listed=standing["listed"] * 2)
        yield ONCE, allowance(grants=standing["grants"][:-1])
        yield WITHIN, allowance(grants=[1])
        for amount in 1, 10**14:
            history = [*r["histories"]["owner"], dict(kind="allowed", amount=amount)]
            yield RETURNS, {"histories": r["histories"] | dict(owner=history)}
        yield TAKEN, allowance(ended=None)
        yield STOPS, allowance(ended=-1)
