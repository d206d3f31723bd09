# Moving money between lanes without losing it

A transfer is lost if its target ticket is spent without it. Nothing in the circuit or the store prevents that, so
the wallet must, through kills, late messages and backups restored at any point. The rules are in one pure module
(`crates/wallet/src/core/lanes`), and a seeded test runs it against a model store that checks C1 to C5 from its own
knowledge. At the end of each run, balance plus expired plus charged must equal the deposits, and nearly all of the
balance must be spendable in one call.

## C12 is kept more strictly than first planned

The plan was to hold a merge's target in the write that saves its refund ticket. Reasoning about backups showed a gap
before any code existed. A backup taken while the target's previous spend is out contains that spend but not the
hold. Restored, it collects a refund that it recognizes as its own, sees no sign of another copy, and spends the
ticket that the original has meanwhile sent money to.

| Option | Cost |
|---|---|
| Catch up in all lanes after any collected refund | Every `sign` and every kill would show the provider all of the wallet's next nullifiers |
| Save the hold with the attempt, one write earlier | None. Any backup has either both or neither, and with neither it meets a spend that is not its own |

The second was built. With the first plan planted (the hold honoured only by the task that sent the spend), the
default 1,000 seeds lose money, for example seed 112. Ignoring holds altogether fails too.

Two further choices follow from the same worry.

- Only the task that has just been issued the target may send to it. The right to do so is a value that is never
  saved. A hold found on disk is ended by spending the source with no transfer, which wastes two base fees after a kill.
- A hold names a ticket that was issued before its target, so holds cannot form a cycle.

## What the model found

The first version passed every directed test, and worked against a real cluster, backups included.

| Seed | What happened | Fix |
|---|---|---|
| 50, 122, 380, 604 | A backup taken halfway through catching up trusted the lanes that it had already checked. It dropped a transfer whose target it did not reach | First try: check again if some transfer's target was not reached |
| 332, 15948, 16280 | The first try was half of it. The stale lane can also be the *source*, and then there is no transfer to notice | Catching up ends only with a pass over all lanes that meets nothing new. It costs one more look-up for each lane |
| 314 | A source whose shard had just failed was never used to end its hold, so a call was refused with the money there | Such lanes are the last resort for this too |
| 7391 | A source expired one epoch before its target, and held it until the target expired as well | An expired source ends its hold once no merge of it can be accepted |
| 96051 | An expired target was written off before its transfer was collected, so that money was counted nowhere | A held lane is not written off |

Those seeds are of the code as it then was. Now 100,000 seeds pass, with 3.8 million answered calls and 4.1 million merge
steps, in 27 s on 12 cores. The model drops built-in calls that are on their way when a backup is restored, which is the
limit stated in the manual. It has one process, and no pruning.

## Lane sizes

Halving the one free lane for each new call is the simplest doubling, but 20 long calls in a row would leave a
millionth of the balance free. So a lane gets 1/256 of the whole balance, or two reserves, and for a burst the largest
lane sends out half of what is lacking at a time while the pieces are halved in parallel. 64 calls from one deposit
cost exactly 64 base fees, in the model and on real processes.

Transfers could ride on paid calls for nothing. They arrive only when the call ends, though, which is too late for a
burst, and a merge riding on a long call would hold its target all that time. They were not built.

## Fees that were kept on purpose

- `sign` splits first. A signed spend may never be sent, and the only way to get money out of its lane is to void it.
  Without the split a second `sign`, or a `call`, would have to.
- A ticket that a gateway has seen with one request is cancelled before its lane pays for another. Proving it again
  for the new request would be free, and would link the two. A retry of the same request does reuse it.

## Knowing that a wallet is a backup

`balance` on a restored backup must not show the old figure. Looking up every lane on each `balance` would be
right always, and would hand the provider the wallet's next nullifiers each time. Instead the state file records its own
inode and birth time, which no copy keeps. That misses disk snapshots and the original of a copy. Those are still
safe, since they catch up at their first spent ticket, and the model restores its backups with no such hint.

That left `balance` wrong in those two cases, which [old-wallets.md](old-wallets.md) takes up.
