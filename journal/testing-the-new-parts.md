# Using differences, hedges, turns and top-ups together

A model that wrote none of this code looked for lost money and wrong answers on real processes. The machine had a load of 100 to 800, so no time was judged.

## Streams and jobs

A backend made each stream from its number: chat, vLLM's and llama.cpp's counts, completions, Anthropic and responses, in HTTP/1.1 and HTTP/2. They had tool calls, reasoning, escapes, CRLF, comments,
the backend's key, and events that were split or joined. Four in ten broke off, failed, passed their cap or had no usage. Each prompt's count named its call, so each charge could be traced.

Bytes were held against the backend's, and bills against its report. Estimates, masks and cuts have no such truth, so 3,000 streams first went through 94d91e5d, from before folding, and bytes and receipts had to equal those.
Four wallets paid: two relayed, one direct, and one of 1e89b94a. Hundreds of slow streams made the gateways gather and fold.

| Scene | Streams | Jobs | Outcome |
|---|--:|--:|---|
| One gateway with 1,005 slow streams. Relays killed and frozen | 886 | 721 | All equal |
| The relay's sweep, with 800 slow streams and the same faults | 998 | 547 | All equal |
| Relays, gateways and store nodes killed, frozen or stopped, and a server that says 429 | 3,609 | 3,179 | All equal. A killed gateway's slow streams were free |
| `max_calls = 12` beside that server. Relays and gateways frozen or stopped | 1,011 | 905 | All equal |
| A roll of every node from 1e89b94a, beside that server | 3,315 | 2,970 | Only earlier gateways passed a 429 on. All else was equal |
| Hedges: three gateways and two relays killed, or frozen for up to 25 s | 125 | 9,118 | No job ran twice. 118 ended as "may have run", for nothing. 15 chats ran again, and paid once |

In each, the wallets' histories, their balances and the audit agreed to the nano-dollar.

**A wrong guess.** The first comparison was with 1e89b94a, and 144 of 886 streams differed. Those were earlier fixes of estimates and caps.

## Paying in, and several providers

Four wallets made 35 top-ups and claimed 62 gifts. Their commands, billing and ledger nodes were killed, the key was rotated four times, and a tenth of the chain's answers were lost.
The chain, the ledger, the histories and what the commands printed all agreed. So did `spending` with three providers' audits, one of them of 1e89b94a, after 263 calls from Python.

## The recorder

Its chats travel as differences, and its frozen machines cause hedges, so it needed no new check.

| Run | Chats | Outcome |
|---|--:|---|
| `storm --homes` | 1,044 | All held |
| The same, from 1e89b94a | 1,417 | All held but for two answers, whose proxies the recorder had killed |
| `storm --scheme groth16,notes --more copies`, from 1e89b94a | 794 | All held |
| `single --homes`, with seven faults of relays, gateways and a region | 2,170 | One of 499 orders was refused |

## What was found

- **A proxy stops short of its money.** With $900, 977 of 1,300 streams started, 30 ms apart and reserving $0.10 each. The rest waited with $802 free, and 94d91e5d does the same. It is [mended](thousands-of-open-calls.md).
  A guess from reading: four purses of 256 lanes are full and hold all the money, so nothing can be split or drawn. With $300 it came at 970 in one run and not at all in another, so it has no script.
- **`wallet call` knew no pins,** nor models such as `acme/sim`. Only the proxy routed. That is mended.
- **A tool's call on MCP's older transport got a free 502,** 3.5 s after a gateway's isolation of 24 s had ended. Its session was at a healthy gateway. It was seen once, and is not traced.
- **The recorder** did not note that it kills the earlier release's proxies, and so called their last answers lost. It also changed the scheme too late to leave old credit for the importer.

## The changed tests

**The audit's check had been weakened, and is exact again.** [Its bug](bugs/one-fee-in-two-histories.md) has why. Three breaches are now planted in it, one of them a merge's fee.

| Change | As strict? |
|---|---|
| The 402's text, and the package's resumed answer | Yes |
| `lost-home-holds-calls-up` spares the region's relay | Yes, for the issue that remains |
| Two scripts lost their controls on Groth16 | Yes. Each has another check of its set-up |
| Tests of paying by Groth16 are gone | Their subject is. Only their names were held against the new ones |
| An import of a deposit that a restore lost | Weaker: the model's test has no heir. The stored wallet `lost-deposit` has one such case |
| `likeness` | Weaker: it no longer compares look-ups and built-in calls |
