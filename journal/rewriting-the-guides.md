# Rewriting the guides

**The problem.** The guides, the threat model and the pages of figures had 37,600 words by `wc -w`, and a newcomer could not follow them. They were tables of exceptions with no example, in terms that they did not explain.
[The last attempt](guides.md) kept every fact in place and squeezed the sentences, which made that worse. The aim was 15,300 words.

| Option | Outcome |
|---|---|
| Squeeze the old pages again | Rejected. It is how they came to be so |
| Write each page anew, around what its reader has come to do | Chosen. A fact stays if the reader would act on it, or lose money by not knowing it |
| Generate the tables of settings from the code | Not built. The settings' comments are written for the code's readers, and a table shows no working file |
| Two commented files that have every setting, and that a test parses | Chosen. They have 2,200 words, which the count below leaves out |
| Put each alert's remedy into `ops/alerts.yml` | Rejected. It would only move the words, and `status` names sections of the runbook |
| Leave `quietmeter` and `--cluster DIR` out of the runbook's commands | Tried, and undone. It saved 80 words, and they could be neither pasted nor checked by `--test manual` |

The pages now have about 14,800 words. The commands were run against a trial cluster, and the runbook's lost disk, stolen gateway, restore and reopening against the rehearsal.

## What went where

The old pages are at b57ee147.

| What | Went to |
|---|---|
| Each setting of the price file and of the topology | `examples/prices.toml` and `ops/settings.toml` |
| Trying the checkout, and going live with it | `examples/checkout/README.md`, whose links and commands are now checked too |
| Options of `call`, `sign`, `serve`, `topup`, `take-back`, `relay` and `home` | `--help`, which already had them |
| The package's methods, and the rarer figures of `balance --json` | The comments of their types, which already had them |
| The states of a restored ledger, and most lines of `status` | `status` itself, which gives the remedy beside each |
| What the wallet removes from a request, and each case of a repeat | [The specification](../docs/spec/wallet.md) |
| Moving to notes, and a restore onto disks of 0.2.0 | [The changelog](../CHANGELOG.md) |
| A chargeback | The new page on [abuse](../docs/sell/abuse.md) |
| The figures of 0.3.1 and 0.4.0, with their plot | [The figures of 0.4.0](figures-of-0.4.0.md) |
| What each seed of the simulator deals, the models' sizes, and the leaks that the tests of privacy must find, from the tests' README | [The simulator](simulator.md), [checking that nothing links calls](privacy-checks.md) |
| The store's formulas | [Earlier figures for capacity](earlier-capacity.md#the-stores-formulas-in-full) |
| The finer analysis of what each design shows, 3,000 words. The threat model keeps each kind of leak | The ends of the pages on [the relay](relay.md), [turns](fair-turns.md), [the store](arrival-order.md), [requests](privacy-checks.md), [notes](wallet-by-notes.md), [homes](homes.md), [sectors](routing-clients.md), [payouts](payouts.md), [paying in](paying-in.md) and [rotation](bridge.md) |

These were dropped, since the program does them unasked and says what it has done. Their reasons were already in the journal.

| What | Its reasons |
|---|---|
| The exact price of each kind of upkeep, and of following a rotation | [Purses](purses.md), [crossing in parts](rooms.md) |
| The seconds that each kind of failure takes | [Silent machines](silent-machines.md) |
| What the web wallet does when a tab closes, reloads or loses its storage | [The web wallet](web-wallet.md) |
| The wallet's files, and which can be made again | [Damage](wallet-damage.md) |
| Where a tag goes in each kind of id, and where a prompt's first line goes | [Affinity](affinity.md), [unchanged requests](unchanged-requests.md) |
| Each case of an MCP tool's charge, and of a Realtime session's | [MCP](mcp.md), [sockets](sockets.md) |
| How wallets and gateways of 0.4.0 and earlier behave | The changelog |

## What else a newcomer had met

The error for lack of funds named only `deposit-code`, and in the npm package a command that cannot open its storage. A slip in the price file was printed twice, since the error both quoted its source and returned it.
A full queue in the wallet blamed money. An idle gateway counted `unknown_route` several times a second, which was its relay asking for a list of homes that it did not have. Those are mended.

A relay on Linux before 5.4 gets no peer's window from the kernel, and so never finds its line full. That is safe, and the guide now says so. A backend's URL still cannot have a query, which `provision` and the settings say.
