# Purses and pages

## The problem

With notes a copy of the wallet cannot derive a nullifier from the secret, so the old way of catching up has nothing to look up from. It had also cost the most: a restored backup
looked up every spend since it was made, and linked them all, and two busy copies made 14 and 0 calls in 30 s. Strays, traces and meeting tickets were each added for one more way of being out of date.

The old wallet also planned each call by reading all lanes, and saved its whole state for each spend. That was lost beside a proof of 160 ms. At 4 ms and hundreds of lanes it would not be.

## What we built

[The rules](../docs/spec/wallet.md#purses) are one state machine for each device. What it knows is always some page plus spends followed from there, and all else counts only once the next page has it.
Each step follows afresh from the lanes, so a kill or an old snapshot leaves nothing to undo. Notes are opaque bytes to it, so the model needs no cryptography and the code no type parameter.

| Lanes | The rules' time for a call, in three runs | Written |
|---:|---|---:|
| 13 | 10.2, 10.6, 10.6 µs | 553 B |
| 393 | 10.9, 12.5, 12.4 µs | 553 B |
| 1,537 | 13.5, 14.3, 14.8 µs | 553 B |

That is 200,000 calls from `ask` to `release` with all polls and records, at `opt-level` 3 on a busy Xeon. Planning reads all lanes only while calls are short of money, or for upkeep.

## Where the plan changed

| Planned | Built | Why |
|---|---|---|
| Slips for payouts, in eight places | A common page binds the reference | Common pages are already in one order for all copies. Slips need eight shards up, two readings, and a survey of each ticket named. The price is that a payout costs a draw and two pages, so a wallet cannot withdraw to its last nano-dollar |
| Only the process that issued a merge's target sends to it | Any device may | Nobody spends the target before the source is settled, so a late second half is safe. A killed merge now goes on, where it cost two fees and began again |
| Worn lanes are refilled from the largest | They are merged, the smaller into the larger | A copy may drop a small lane as dust, and a transfer to it would be lost. New lanes are cheap, at 64 a spend |
| A common page lists each purse's first notes | It lists the draw's nullifier | 80 B for a purse, against 1,800. Twenty purses would have made every page the largest |
| 400 lanes in a purse | 256 | A listed note takes 217 B. So the last fifth of a burst of 300 waits for a second draw |
| A draw has 2, 4 or 8 lanes | Or 1 | Equal lanes cannot give one call most of the money without a merge |
| Pages 1, 2, … have fixed names | Page 0 draws a number for their names | After a lifetime with no page the numbers begin again, and could meet a page of the old series |
| Holders get a minute after a switch | 15 s | Every call of the crossing device waits as long, whenever some sleeping device has a purse |
| A draw takes what waiting calls need | Up to twice that | Counts are powers of two. With no slack, the last of 300 calls at 3 cents waited for five spends in place of four |

## What the model and the cluster found

| Fault | Found by | Fix |
|---|---|---|
| A slot with no records knew of no money, and so skipped its upkeep. All expired | 13 of the first 300 seeds | It reads the signpost first |
| A device with an old head found page 0 pruned, took that for "no page ever", and began a second series | 1 of 1,000 | Only a search of the signposts allows page 0, and only for a period |
| A signed spend stayed promised by the clock while epochs passed, and its lane was never renewed | 3 of 2,000 | It also ends when gateways would refuse it |
| `gather`, and later `withdraw`, closed each purse that a waiting call had just drawn, for fees and without end | Seeds that did not finish | Goals close only what existed, calls go first, and each may close eight times |
| **A device whose head was an epoch old ran into the second half of a merge.** Its look-up of the source stopped at its own epoch and found nothing, so it spent the target, and the transfer was lost | 1 of 30,000 | Another's merge or split is taken in only from a look-up |
| A program that only called let its common purse expire | Chaos, with epochs of 2 s | A call begins the upkeep that is due |
| `cancel` left the fee of a lost built-in call pending for ever | Chaos | It takes those back too. The model now requires that |
| A backup's first `balance` lacked a merge's transfer | The recorder. The model then failed 16 of 1,000 seeds | The check waits for the source's look-up. A half-followed purse counts at its upper bound |

The last three were missed because the model asked only about the end: it never ran a device without asking for upkeep, and never read a balance on the way.
The argument for the fifth was written down and wrong. It required the device's epoch to reach the target's birth, and forgot that a refused spend brings a refund ticket of any epoch.

With all of these fixed, 20,000 seeds hold: 1.8 million calls, 209,000 kills and 47,000 old snapshots. An earlier run of 30,000 also left 29 units uncrossed in one seed,
where the model allows 24 as dust. What is left beside a full gate stayed behind if it would not pay for a transfer and a merge. It now goes if it has a gate already, and the bound is the same.

With that and the [mended books](bugs/lone-wallets-books.md), seeds 0 to 99,999 held, in 27 minutes on four threads. After the later change to [asking about payouts](bugs/crossing-stops-asking.md), 4,000 were run again.

Fifteen mistakes are planted. Eleven are caught by storms, and four only by stories written for them. One more was dropped: sending to a gate with no page that gives it. No storm caught that in
400 seeds, and by argument only a change of fee can: gathering into one lane already puts the sends in order, unless one device takes a lane for dust that another can move. The rule stays for that case.
Paying for a purse's page from any lane loses no money either. It lets an old copy file an old list, and a closing then links 400 calls in place of under 256.

## Traps

- A free page name is a pseudonym. Never poll one, and never read the common purse for a call that can be paid without.
- Pages need their own store key and floors, the same in all generations, and none may ever be signed as a state.
- A lane's number comes from the ticket that split it. Two runs of one snapshot of a machine would draw the same random one. A page's nonce hashes its text for the same reason.
- An expired lane in an old copy says nothing. Its money may have moved on in spends that are pruned.
- A fee that the provider only names must drop no lane.
- A dead shard can hold up a common page. Draws must not wait for one.
- A provider can deny a page to force a long walk. After two periods the walk is made all the same, since the money would expire.

## Rejected

| Option | Why not |
|---|---|
| A diary that each copy replays | It needs nullifiers that the secret gives |
| One snapshot under one name | The name is a pseudonym |
| A page at each pause | It multiplies the store by up to ten |
| Stopping calls for a page | One shard could stop a wallet |
| One state for all processes, with a lease on each lane, as with Groth16 | Each spend would copy and save all lanes, and 300 waiting calls would each plan over 300 of them |
| The rules pick the salt's nonce, so that the sync overlaps the proof | The prover must redraw it until the state fits an element |
| A transfer to another owner | It finds no gate |
| A gate that can be used again | It needs a new kind of note, and only saves a wait |

## Not built

Homes other than 0, though notes and drafts carry one. Grants to allowances, though their mark is read and passed over. A gate passes under 2^48 nano-dollars, so a larger bridged deposit cannot cross a second time.

## A busy wallet's extra spends

A busy proxy had made 6% more spends than calls. In the model, with 64 calls at once, nearly all were merges of worn lanes, at three spends for each pair. Their number follows from the size of the lanes:
to keep spares, a head with $3 was split 64 ways, while the common purse had $150. A device with 48 lanes and no waiting call now opens none below half of the usual size, and draws instead.

| Deposit, and each call's charge of a 1 cent reserve | Built-in calls for 12,000 calls, before | After | With homes, before | After |
|---|---|---|---|---|
| $20, 0.7% | 123 | 69 | 121 | 58 |
| $20, 4% | 441 | 220 | 410 | 311 |
| $200, 40% | 1,784 | 348 | 738 | 505 |

Merging worn lanes into the head would save one spend in three, but only one at a time, and pages would wait for it. It was not built.

## Dust

A built-in call whose gateway dies is refunded in full, so a merge or a return can leave its own fee behind. Only the device that heard its page was filed reported that dust. After a lost answer, the history called it another copy's spending,
which reads as a stolen secret. Booking every small gap as dust would have hidden a real copy's fees. The common pages now carry the sum, so every device agrees on it.

## Longer runs

With homes and jobs that hang, 12,000 seeds found one fault. `gather` passed over a rest that was too small to move, and the balance kept its upper bound. It now closes every purse that may hold anything.
A run of 100,000 was stopped before it had reported. The model of crossings into notes held on 30,000 seeds.

## Why each rule is there

These are the reasons that [the specification](../docs/spec/README.md) does not give.

- **F3 Draw.** Devices then meet only in the common purse, at the cost of a retry.
- **F4 Purse pages.** A closing links the calls that the last page lacks, and a copy with an old head cannot file an older list.
- **F5 Close.** A lost device must not keep its money. Spending the head first stops a living holder, which cannot file its next page.
- **F6 Surprise.** The purse is being closed or has been copied. Two holders would keep spending each other's tickets, and following them links their calls.
- **F7 Upkeep.** No note is then over seven periods old, if some device runs in each half lifetime.
- **F8 Restore.** Old pages are pruned, so a search needs a recent place to begin.
- **F12 Dropping money.** A provider could name a high fee for a moment, and an old copy's lanes look expired after their money has moved on.
- **F14 Deadlines.** One job that hung would otherwise hold up every call behind it.
- **F15 Count.** The sum is exact while the holder is idle and never too low, while a closing would cost fees and stop the holder. It leaves out the purses of its wallet's running processes (F13). Every `balance` counts the rests that no process of its wallet is following.
- **F19 Witnesses.** Whatever went on from these records has spent one of those tickets or a common one, so a restored snapshot finds out that it is old.
- **F20 Books.** Each process has its own view of the common purse, so two would report one loss, with different amounts.
- **F21 Thrift.** Credit must not expire over a price rise, nor be spent on pages that nothing needs yet.
- **F22 Forgotten pages.** A reopened shard may lack its last pages and spends.
- **F23 Forgotten merges.** Only a device that had the target can spend it, and anything more in a stray was doubled by the store. A lane that proves to be a common one after all is followed through that move.
- **F24 Parts.** A call can run for an hour, and may itself wait for another.
- **F25 Long calls.** A tool may be waiting for a pong, an answer or a completion that the same wallet pays for.
- **F26 Overflow.** Each device hands out 2,400 codes at most, but none can count the others'. A page must not outlive what it names.
