# A newcomer's trial of the manual

The manual was accurate, and too compressed to use in an incident. So a model that had not seen the code followed the README, deployed from the manual
alone, and caused each failure that it could. Only then did it open the source, to trace one call. It fixed what it had stumbled on, so the fixes are not independent of the trial.

The cluster ran on loopback from `provision` and `run`, in the development profile: a relay, two gateways, three store nodes, three ledger nodes and two simulated backends.

## What was done

| | |
|---|---|
| From the old manual | The README. Deploying and paying. One backend dead, and both. A store node killed, wiped, damaged and revoked. Two killed, and `vouch`. Two wiped, and `reopen`. Each gateway and the relay killed. A ledger node wiped, two killed, two wiped, and `restore`. Different and unreadable prices. Billing's certificate revoked, and its API by curl. `rotate`, and `rotate --now` |
| After the fixes | The new rehearsal. A frozen backend, and a refused key. Prices with `secrets/` away. An outside relay. A store node and a ledger node replaced. A payout. A power cut with one node missing. A restore with `write-off` and replayed vouchers. A store node that cannot write. `wallet run`. The checkout's tutorial |
| With bundles copied by hand | A planned rotation, and a stolen gateway. A power cut with a ledger node missing. A damaged ledger file. Every relay gone. A restore that loses deposits, and the audit that then fails |
| Not caused | A filling or slow disk, expiring certificates, overload, memory pressure, an old backup, a gateway cut off by the network, and a peer of 0.2.0. Nor were systemd, nginx or the lab's long commands run. The first two have checks in `tests/` |

Every audit passed, but for the one that was meant to fail. The README's commands worked as written.

## Stumbles

| Stumble | Fix |
|---|---|
| The manual's `health = "/health"` got 404 from the simulated backend. `status` called both backends down while they served calls, and advised starting them. The cause was only in a gateway's log, and the cluster could never be `healthy` | The simulated backend answers `/health`. `status` and the runbook point to the log |
| With every backend dead, `status` said that the pool's other servers were taking the calls | It says what a pool with none left does |
| With two ledger disks empty and all three nodes running, `status` advised starting them, four times | A rejoining node's advice points to a table with a row for each thing that it can wait for |
| An unreadable price file raised an alert, and `status` said nothing of it | It has a note |
| The steps to deploy were prose. The relay came after `found`, the price file had no sample, and nothing led to a first call | Eight numbered steps, and `ops/rehearsal.toml` |
| `status` says "benched and covered", "seats" and "horizon", which only the store's rules explained | A glossary, and "Reading status" |
| The runbook was sorted by alert, and had no steps for a lost disk, a lost machine, a power cut or a dead relay. They lay in four other pages | Incidents come first, found by what one sees |
| `reopen` pauses payouts, and its steps did not say so | They do |
| `status` exits with 0 when the cluster needs attention | Documented, since scripts may rely on it |
| The trace stopped at the refund's signature, and skipped the store's client and the way back through the seal. "A front implements `Caller`" left out `Upload`, and "a dialect is one module" left out `Api` | The table has each hop, and "Where things go" each step |
| Five pages were missing from the README's index, and three links were dead | `cargo test -p quietmeter --test manual` checks links, indexes, paths, crates, commands and options |

Left as it is: a call fails at once when its only relay has just started and has no copies yet. It costs nothing.

## One word, one meaning

| Was | Is | Why |
|---|---|---|
| A SIMD "lane" | A *slot*, in modules called `simd` | "Lane" is a wallet's money in every user's page. "Way" and "element" already meant other things here. Older journal entries still say "lane" |
| `pace.rs`, twice | `io_thread.rs` in the gateway, `timers.rs` in the ledger | They had nothing in common |
| `Answer` | `BackendReply` in the gateway, `Success` in the ledger's protocol | The wallet's is public, and keeps the name. `Response` was tried first, and is the ledger's `Result` around it |
| `Search` | `Evictor` in the memory budget, `Scanner` in the privacy tests | Neither is a search of the store |
| `Chore`, `Shelf` | `Routine`, `Scratch` | Neither said what it was |
| In the wallet: `Desk`, the sentinel, chores, `pacing.rs`, `Pace`, and `Search` twice | `Leases`, the next payer, upkeep, `patience.rs`, `Urgency`, `Filed` and `DepositSearch` | Each now says what it is |
| The crate `backend` | `simulated-backend` | A real backend is the provider's own. The role in a topology keeps its name |

"Sealed" still names both an encrypted call and an old epoch's file. Users see both, so the glossary tells them apart.

## Sleeps in tests

Each `sleep` in the tests was read. Most run on paused time, space the polls of a condition, or shape a load. Two stood in for a condition.
The ledger's test of leftover nodes slept for 3 s, and now waits until the restored node has refused the old leader. The wallet's `height_used`
still gives a proof 500 ms to be made ahead, since nothing outside the wallet shows that it has been. On a slow machine that weakens the test, and cannot fail it.
