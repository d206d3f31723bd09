# Adoption, tried from the manual alone

A model followed the guides of 0.5.0 as a new customer and a new provider, on real processes. It had read none of the product's source when it tried gifts, USDC, the wheel, providers, turns, the web wallet and the runbook.
It had read the wallet's commands and the manifests' code before the rest. It also used the outside tests' scripts, to start anvil and the facilitator and to build the wheel. [An earlier trial](newcomer.md) was of the old manual.
The machine was busy and the trial had two cores, so the times are rough, and each is one run.

## What was tried

| Guide | With | Outcome |
|---|---|---|
| The README's first screen, and `demo` | A release build, in place of `cargo install` | As printed: $0.000067, and $19.99992 left |
| Gifts | `dev --billing`, a provisioned billing node, and a pod | Each paid once. Capitals and stray spaces pass, and a cut one is named. A gift made by root belongs to the node's user |
| USDC | anvil with a block every 2 s, three confirmations, the official facilitator | 11 s for a top-up. A killed wallet and a frozen facilitator each paid once on a repeat |
| A payment that is owed | Funding its code by hand while the chain confirmed it | The wallet, `owed` and the gauge all told of the $3. The chain's $23 were the $20 deposited and that debt |
| Automatic top-ups | The stored moment moved to a few seconds ahead | It paid, and the monthly cap stopped the second. A faked clock would not do, since billing rightly refuses that signature |
| Cards | The example checkout and its mock | `topup` printed the link, and ended when it was paid |
| The wheel | maturin around a ready binary, a fresh environment, no `quietmeter` on the path | Three lines paid with both vendors' SDKs. The whole program took 1.4 s |
| Several providers | The simulated model, and SmolLM2-135M on llama.cpp | Pins, `NAME/MODEL` and `spending` were right. `renew` was not: see below |
| Fair turns | That llama.cpp with two slots, and a wallet with 16 open calls | A light caller's 0.4 s became 5.8 to 6.4 s, in three calls. With `max_calls` and an address of its own, six took 0.9 to 1.7 s |
| The web wallet | Chromium 156 and Firefox 153, from `dev` and from a static host | The same in both: no money, a bad gift, a gift, a chat, a frozen relay, a provider that was down, and the other browser's words. Each trouble was named, and the page recovered. A message that failed must be sent again |
| The npm package | `npm pack`, and the manual's example | 402, and after funding an answer with its cost |
| The rehearsal and the runbook | `ops/rehearsal.toml` | A lost disk, new prices, replacing a store and a ledger node, payouts, allowances, a stolen gateway, a restore, `reopen`, a power cut and a rebuilt directory all worked. The wallet's balance matched the audit to the nano-dollar after the restore |
| nginx as a balancer and as a relay | The two printed blocks, and nginx 1.22 | A paid call, after one more line |
| Kubernetes | [The same set-up as before](kubernetes.md), with four shards and one gateway | A gift, paid calls, and for the first time a billing node and a whole rotation. No pod restarted |

## What stopped or misled

| What happened | Mended in |
|---|---|
| `renew` [renewed one provider of several](bugs/renew-passes-over-other-providers.md), and `init`'s hint led to another wallet's words | The product |
| The manual said to choose StatefulSets by `quietmeter/region`, and `kubectl` found none, since only pods had that label | The product |
| Nothing raised an alert for a payment that is owed | The alerts |
| `init --help` asked for gateways, where the manual asks for a relay. `owed --returned 12` said "Invalid string length" | The messages |
| An automatic top-up whose moment `serve` missed was skipped in silence. That is meant, as it is that `run` and Python never top up, but a laptop's owner would run dry | The page |
| `topup 4` after an interrupted `topup 3` deposited $3. It says why, but the manual had not | The page |
| With both wallets on one machine, fair turns did not help: the light caller waited 8.7 to 11.2 s, which is longer than without them. They are one address | The page |
| `gift --cluster` works only for `dev`, and a billing node needs `tls`. The errors said so, and the guide did not. Nor did it name `dev --stablecoin` or `--max-calls` | The page |
| `rotate --now` lost the ledger half-way, and said to try again, where the runbook said to run it once. It had begun the next epoch under the key that was already planned, and `status` was then healthy. So the repeat matters | The page |
| The printed nginx relay refused every wallet with `ProtocolVersion`. Wallets speak only TLS 1.3, which that nginx leaves off unless told. Debian's main file turns it on, and so did the test | The page |
| `balance` speaks of a spot check to a user with one device | The page. The note is true, and a restored snapshot needs it |

## Files as people save them

Prices, two topologies, the backend's key, proxy tokens, a private key, words, a code and a voucher were each written again in 10 to 29 ways: other line ends, stray spaces, other scripts, pasted fences, and values in quotes or capitals.
None was misread. Each gave the clean file's result, or an error with the line, setting or word. Only one form of the backend's key was followed to a backend, with a byte-order mark, spaces and CRLF. It arrived clean.
A byte-order mark passes. UTF-16 and Latin-1 prices are refused with their cause, and so are `"4,5"`, `"€4"` and curly quotes. A no-break space gets a poor message, but the right column.

## The scripts' first lines

About ninety scripts in `tests/bugs` quoted sentences of the old manual. Where today's has such a sentence they quote that, and otherwise they say it in their own name, with the page for the subject.
About seventy cited promises by the numbers of a list that this repository never held, and [the one that it holds](promises.md) has other promises under them. Those numbers are gone.

## Not tried

A real chain or Stripe, a whole `maturin build` or `cargo install`, the Containerfile, systemd, Tor, the Rust example, a top-up left to its own moment, and 1,024 shards on Kubernetes.
