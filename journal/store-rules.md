# Where the store's rules left the plan

The plan's rules S1 to S10 had been model-checked for three replicas. Writing them as whole state machines changed
seven things. Each has its argument here, and a check that would catch it being wrong.

## The store sees keys, not nullifiers (S1)

The plan sent nullifiers to replicas and shortened them only when sealing. Then a sealed record cannot be compared with
a live one without the secret, and a rejoin needs two ways to name a record. Hashing at the gateway gives one 112-bit
name in all tiers, and store nodes need no secret at all. The gateway knows the nullifier whenever it signs, and the
sweep never signs. 112 bits leave room for the rest of a sealed record in 64 bytes; the odds are in docs/spec/store.md.
Check: a frozen vector in `crates/store-core/tests/formats.rs`.

## Ask the nearest majority first (S1, S3)

At full fan-out a message costs about as much as its system calls, and the third answer never shortens a call. Asking
two replicas makes 8 messages and 4 synced writes a call where three make 12 and 6. The price is a hedge timer, and
that the third replica has to learn settlements another way, which the cursors needed anyway. A replica that was late
is asked *in addition* to a majority until it is again among the first to answer, so a silent node delays only the calls
that were under way. The hedge grows with the measured service time, or a busy store would get half as much again.
Asking everyone was not built, so the saving is counted, not measured.

The tempting mistake is to give up at the first refusal: two attempts that split the first two replicas would both
lose. Check: the planted bug "an attempt gives up at its first refusal", caught at seed 8.

## A recovery proposes any accept that it has seen (S4)

The plan proposes a full refund whenever phase 1 shows no value. But a wallet may ask for its ticket at another gateway
a millisecond after getting it, before the decided mark has travelled, and must not be told "in progress". So a look-up
that sees an accept has to override S5. With the plan's rule, a user who hammered look-ups while their call was being
settled could then meet one accept, get promises from the other two replicas, and have the call for free.

Proposing the highest accept seen *anywhere* closes that. It is safe because every accept is a real proposal: if a value
is chosen, all later proposals carry it, and phase 1 shows one that late. It also gives an overtaken winner a way to
finish with its own charge. Check: the model lets a recovery start from any stored accept; its "live calls" searches
assert that the charge is what gets signed.

## Gateways push heartbeats (S5)

The plan had a replica ask the claim's owner before promising, and gateways re-introduce their calls to a restarted
replica. That is two mechanisms, and the replica must remember owners. One is enough: the gateway names its running
calls to all members every 1.25 s, and a replica keeps only a deadline. It covers restarts and moves with no extra
case, and no replica ever links a claim to a gateway. It costs about 16 bytes per open call, per replica, per beat.
Check: a scripted hour-long call with a replica wiped or restarted every two minutes.

## Five replicas need more than "any three sources" (S8, S9)

The plan lets a rejoiner read any three of the other four, and lets a rejoining disk be a source. Together these survive
only one rollback, the same as three replicas: a, b and c grant; a and b come back from backups; each reads the other, d
and e; a second attempt wins. Found by argument, then written as
`of_five_replicas_two_may_come_back_from_backups`, which fails under the plan's rule. Now a rejoin needs three
caught-up sources, or all four seats with three whole. The cost: after a power cut all five must return or be vouched
for. For three replicas nothing changes.

## Views are not stored (S8)

The plan has a source adopt a view durably. But a process never votes in a view older than its own start, and the ledger
gives each start a higher one than all before. So memory is enough, and a fence needs no sync. The horizon comes with
the view, and is not stored either. Check: neither the model nor the simulator ever stores a view.

## Rot during a rebuild must not kill the shard (S9)

As first built, a failed checksum made the whole disk blank. Writing the table of faults showed what that means: a new
replica reads every file of its peers, which is exactly when old rot is found. Then two of three are blank, neither can
finish, and the shard is down for good while the third holds every record. The simulator could not see it, since it
counts two damaged seats as beyond the budget.

The disk still knows the totals of the epoch that it lost. It now keeps them, and is whole again once it has copied back
a set with the same totals. That is nearly certain for a sealed epoch. For a live one the third replica may have a few
more or fewer, and the shard still stops. Check:
`rot_that_is_found_during_a_rebuild_is_made_good_only_by_the_very_same_settlements`.

## Left as it is

A shard that loses two of three disks never comes back, and there is no command to accept the loss.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **S3 Settle.** Two different refund tickets would mint credit. Finding equal accepts on a majority is not enough, since a rejoin copies accepts.
- **S4 Recover.** A dead gateway's callers must get their tickets. Going by the promises alone would let a well-timed look-up make a finished call free.
- **S5 Leases.** A look-up could otherwise have a running call refunded in full.
- **S6 Look-ups.** Look-ups are free, so they must not fill disks. And a wallet that wrongly hears "not found" stops following its money there.
- **S9 Sources.** Every earlier majority then has a member among the sources.
- **S19 Peers.** One stolen certificate must not reach every shard, delete live records or file records that never expire.
- **S20 Tenancy.** Every start ousts the node's last process, which also exits with 78, so two could otherwise oust each other for ever.

A key has 112 bits. For a year at 250,000 calls a second on 1,200 shards, the odds that some ordinary spend meets another ticket's record are 5 in 10^14, or 1 in 10^11 if every spend searched the whole year.
Those that one of 10^12 deliberate look-ups finds another ticket's record are 1 in 10^12.
