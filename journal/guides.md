# Four guides in place of 24 pages

**The problem.** Each feature had brought its own page, and each fix a sentence. The 24 pages for users and operators had 48,400 words by `wc -w`, and mixed commands with numbered rules and timers.
A customer's part of payouts stood on the same page as the ledger's twelve rules, and a restore needed three pages open at once. The aim was four guides of 14,000 words in all, with no fact lost.

| Option | Outcome |
|---|---|
| Four files | Kept only for [recovery](../docs/recover.md), where one searches for an alert's name. Paying, selling and operating each have several kinds of reader, so each is a folder of four pages |
| Move rules, timers and the details of metering to the specification | Done, and the largest cut. It shortens the guides, and not the manual |
| Leave lists of commands and options to `--help` | Done for the wallet, the relay and `home`, after reading each help text |
| Leave the gateway's metrics to their help lines | Not done, since a dashboard is planned before a gateway runs |
| Reach 14,000 by packing sentences, or by dropping rare cases | Not done. The rare cases are those in which money is lost |

**The result is about 22,700 words, which misses the aim.** What is left is mostly settings, error codes, and the steps for 33 alerts and a dozen incidents.
It can shrink further only with the product. Dropping Groth16, or the seven ways to restore with something missing, would each remove a section.

A model then followed the guides on the rehearsal's eleven processes: a first call, an allowance, a payout, a lost disk, a restore, a stolen gateway and a recovery from the words. It also gave each example with a route to `provision`.
Two things in the old pages were wrong. The example of `per-unit` lacked the required `unreported_stream`. And `status --json` prints `"healthy":true` with no space, so a script that copied the manual's text waited for ever.

## Figures that left the guides

These were measured in debug builds or on busy machines, so they are too rough for the manual.

### The ledger

`quietmeter-lab deposits --count 1000000` makes that many deposits through the billing API of three nodes. Real wallets then
spend the first, the last and three random ones. These are two runs in the development profile, on one shared 32-core
machine, so take the speeds as a floor.

| What | Figure |
|---|---|
| Deposits a second | 4,700 and 6,200; 3,100 in the slowest quarter of a run |
| From a root to both gateways | At most 2.0 and 0.7 s |
| Disk | 150 bytes a deposit |
| Peak memory | 430 and 360 MiB |
| Restart | 0.7 and 0.6 s |
| Rejoin with an empty disk | 51 and 53 s |
| First backup, and one with nothing new | About 50 s, and under 1 s |

Nothing above 2 million deposits has been measured. By proportion, 200 million take 30 GB, minutes to restart and hours to copy to an
empty node, and the deposit rate then depends on the disk's random reads and writes.

### Batches of JSON-RPC

Fifty reads with viem through a relay took 94 ms in a batch and 5.8 s one after another. Those are medians of five, with `dev` and anvil.

### Keeping calls on their server

`tests/bugs/pool-scatters-conversations` runs 12 agents of 16 turns through three gateways, beside nine callers who share one salt. A fifth server joins four halfway.
The agents paid 1.05 times what one server bills, and the busiest server ran 1.5 times the mean number of calls.

`cargo test -p quietmeter-gateway --lib affinity -- --nocapture` simulates 48 gateways and 64 servers with 32 calls each, one of which is replaced every minute.
99.7% of turns stay on their server. With 0 to 30% of all calls on one salt, the busiest server has 1.4 to 1.6 times the mean load.
