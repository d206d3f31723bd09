# Paying in by stablecoin, and gifts

A model tried the product as a new provider and a new customer. Bills were exact, but a stranger who met a 402 could not find out how to pay, and could not try it free.
Routstr, x402 and Aperture let one pay at once. Lightning was left out, since no node of it could be tested here.

## A spike first

A billing service of 30 lines, with the real ledger, anvil and the official facilitator, funded exactly once through 12 kills. It also showed three traps.

| Trap | What happened | The rule now |
|---|---|---|
| Trusting `authorizationState` | A payer used the nonce on a transfer to himself, and got $5 for nothing | Only the `Transfer` that directly follows `AuthorizationUsed` in its receipt counts |
| Two billing nodes with one payee | One payment funded two codes: $10 for $5 | [The ledger takes each payment once](bugs/two-billing-nodes-fund-twice.md). At first, only a lock and the topology guarded against this |
| A repeated `/settle` | It reports a failure for a payment that succeeded | Its answer is only logged. The chain decides |

## The rule

Check the code, verify, **save the order**, settle, confirm on the chain, **save a random payment id**, deposit, forget the code. Working it through added these:

- A code is reserved from before the ledger is asked about it. Otherwise a second order passes the check, waits at the facilitator while the first is funded, and is then paid for nothing.
- Orders are indexed by commitment, since a code's text also holds an epoch that anyone can change.
- An order notes a confirmed block at which its nonce was unused, and reads only later logs. So an authorization that is copied from the chain funds nothing, even at a node that has lost its data.
- An order lapses by the time of a confirmed block, and only if a call at that very block shows its nonce unused. A lagging node answers a search of logs with nothing, but fails such a call.
- What arrives is what is funded. A wallet signs again with one nonce, perhaps for another amount, and either signature may be the one that is settled.
- A failed write stops the node, since only a restart can tell what was stored.

The rule is one async function over a trait, with no clock, socket or disk. A separate model of it was the other option, and would have tested a copy.
A seeded scheduler polls the real futures and drops them at any `await`, among lost answers, half-done writes, a lagging node, undone blocks, stolen offers and a facilitator that passes everything.
In 1,000 seeds it funded 7,415 and owed 46, with no breach. Six planted mistakes were each caught. The rarest took 1,491 seeds: forgetting a funded order at once, beside a lagging node. So the test runs 3,000.

## Files, and no database

The plan was redb, which the ledger has. But its free pages would keep a funded order's code beside its payer, against the fifth promise, and its lock would shut out `gift` and `owed`.
So each record is one file that is replaced. A funded one holds only a day, and goes after a week. Its name is a hash of payer and nonce with no key: a key would lie beside it, and the chain shows both anyway.

| A gift could be | Against it |
|---|---|
| A signed amount and date, with no state until it is claimed | A new key to keep and revoke, and a lost disk makes every claimed gift good again |
| **A random string whose hash is a file** | It must be made on the node's machine. A lost disk voids gifts, which is the safe way to fail |

The price of forgetting codes is that the node cannot repeat deposits after the ledger has lost every copy of them.

## The wallet

- It saves a code first, and derives the nonce from its secret, the deployment and that code. Signing again pays once, and nobody can match the chain with the tree.
- It takes the terms from the signed list and never reads a 402 for them. That also saves a round trip.
- It pins USDC's addresses and six decimals. If the provider could name either, `topup 5` could sign away any token that speaks EIP-3009, or a thousand times the sum.
- `billing` is in the signed list, and not in the copy that wallets store. The first idea was a field of `Provider`. A wallet of 0.4.0 would have stored that list without it, and after its upgrade accused the provider of signing two lists under one number.
- `k256` was tried first. It turns on features of `signature`, which every crate depends on, so libsecp256k1 signs. x402-rs works too, and adds over 100 crates.

A second model reviewed the nonce, the signing and the rule by reading, and found no fault.

## Automatic top-ups

A payment names its payer in public. In a simulation of 200 wallets with three sessions a day, paying as soon as the balance fell left a median of 9 sessions that could have caused it.
Deciding at midnight and paying at a random moment of that day left 587.

- A missed moment is skipped. Catching up would tie the payment to the start of `serve`, and so to the calls that follow it. `run` never pays, for the same reason.
- The balance at midnight is read from the history, so `serve` need not have run then.
- The cap counts signatures and not deposits, since a provider can settle one and deny it.
- Gateways can tell a deposit's first spend, and an app that had run dry would call right after it. So `serve` holds the deposit back for up to six hours. The hold is in memory and in `topups`, which left the wallet's state unchanged.

## Cost

A paid call gains no step: the gateway's new text is made once, and only for callers with no spend. On loopback, with roots every 500 ms, the stock client's top-up took about a second on an overloaded machine.
A thousand gifts took 2.7 s to make. A wallet of 0.4.0 read the new list, and showed the same fingerprint after its upgrade, when it claimed a gift over TLS.
USDC itself, a public chain and a hosted facilitator were not tried.

## What paying in shows

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

| Who | Learns |
|---|---|
| The billing node | The payer's account or the gift, the amount, the code, and beside them the wallet's IP address, or its proxy's, since no relay carries this request |
| Its disk | The same but the address, while an order is under way. For a week more, a hash of payer and nonce, with no code. A debt keeps its payer |
| The facilitator, and all who read the chain | Which account paid the provider how much, and when. The nonce names no code, but amount and time can point at a deposit, whose calls stay hidden |

A top-up by hand dates the calls that ran dry just before it, and those that begin just after. An automatic one shows only that the balance was low at midnight, and that `serve` ran at one random moment.
Its deposit's first spend waits up to six hours, unless another command of the wallet takes the money in.
The wallet signs only for the amount that you typed, to the payee of the signed list, in USDC or a token that you named. A provider can still take a payment and fund nothing.
