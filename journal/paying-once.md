# Paying once: one machine, saved with the spend

## The problem

Whether a request could be paid for again was decided in five files, over three kinds of memory: doubts in the state, an unsynced note for each call, and a list of cuts in
the process. Eight bugs had been fixed there one by one, and four more scripts failed on real processes. Each was a gap between two of those memories.

| Case | Gap |
|---|---|
| `kill-at-a-replys-end-pays-twice` | The note went before the reply's end, and was marked after the refund was saved |
| `restart-refuses-queued-retry` | A charge found its note by the digest, which twins share |
| A twin at a new proxy | It deleted the note of a call that a running proxy had yet to pay for |
| The date is set back | A note was aged by its file's date |

A crash of the machine lost the notes too, and the manual said so.

## The options

| Option | Syncs added to a call | Why not |
|---|---|---|
| A file for each call, which names its spend and its owner. This was the first design | 0 | A crash loses it. Once another command has collected the refund, the next proxy must look an old ticket up again |
| The same, synced | 2, with its directory | It doubles what a call waits for on the disk |
| An entry in the state, removed by a write of its own | 0 before the answer, and a write after | The next call of a loop waits behind that write |
| **An entry in the state, and an unsynced roll that says which apps are done** | 0 | Chosen |

An earlier entry rejected any crash-safe note because it "would add a write to every call". That was wrong. Two facts must never be lost: that a spend has left for an app, and how it was
decided. The wallet already syncs at both moments, so they ride along. The third fact, that the app needs no more, is safe to lose: that costs one refusal and no money.

A roll is a whole statement, "visits below n are over but for these", and not a log. So any older version is true and says less, a torn one says nothing, and it never needs trimming.
The next spend's write takes it in. After 2 to 4 s with no spend the proxy writes for that alone, so that the last request's hash does not stay on disk.

## What went wrong on the way

**`flock` says that a killed proxy is alive.** Linux frees it as it closes the file, among the sockets. A test process with 200 connections was killed, and the lock was tried as soon as
one of them had ended. It was still held 28 times of 30 if it had been opened before the sockets, and never otherwise. The repeat would then count as a twin, and be paid for. A POSIX lock is freed in an earlier pass,
and was held 0 times of 60. Its price is that a process must never open its own roll.

**The cancel counted as the call.** The first draft gave an entry the salt of every spend that a call had left open, its closing spend too. The old test of a hostile relay failed on seed 0.

**"Forget the call after its reply's end has left" refuses new calls.** The design accepted that as an instant. But the end wakes the app, which runs before the proxy goes on, and an old test that
kills the proxy upon a reply failed at once. Now the end is written to a corked socket that is set to close in good order, the roll is written, and the cork is pulled. A kill before the write cuts the reply and keeps the entry.
After it, the kernel delivers the end either way. In HTTP/1.0 the same holds of the close.

**A lane's lock with bytes in it stopped that lane for good.** The test that fills unsynced files with zeros found the proxy proving without end, since any length meant "taken over". Whoever gets the lock now empties it.

**Carrying times over a restart was not needed.** The steady clock starts again with the machine, so the time since an entry was stamped can only be understated.

## The model

`core/model/proxies.rs` puts apps and up to three proxies on the wallet's model, with its real lanes and its hostile relay. It has twins, hang-ups, kills, crashes that take each roll back to any
earlier version, and jumps of the date. It checks that no request runs more often than apps wanted it, that nothing is refused without a lost answer of its own, and that every entry goes in the end.
Twelve planted mistakes are caught.

The script of the kill at a reply's end waited for the deletion of a note, which no longer happens. It now kills the proxy before and after each write, rename, unlink and shutdown in turn, in HTTP/1.1 and 1.0.

## What it costs

- One unsynced write for each call, where there were a create, two writes and an unlink. The state grows by about 270 bytes for each call in flight.
- One more write of the state and its spare after a burst.
- A kill while a reply's end is corked, or a crash within 4 s of it, refuses one identical new call. So can an entry that has waited days for the next proxy, or is in a restored backup.
- A job whose proxy and gateway both died is now reported as one that may have run. It used to be run again.

A spend that gateways refused, that a relay delivers later, and whose gateway then dies, can still run beside its repeat, at no charge. Its ticket looks like that of a claim which an outage
left half made, and refusing those would turn each outage's 503 into a final error.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **U1 Saved with the spend.** No crash can come between them, and identical calls cannot be confused.
- **U2 Kept to the end.** Until then it may repeat.
- **U3 Owned.** Until then, the same request is a new call.
- **U6 No date.** A jump of the date would otherwise drop an entry before its repeat came.
- **U7 Never run.** There is nothing to pay twice for.
- **U8 Collected.** An app should not hang for ten minutes, and the answer is parked.
