# Giving the purses' jobs their own states

## The problem

`Purses` had 30 fields, and was implemented across 34 files. Any of them could change a lane's money or purse through one closure. A closing was a stage and three flags, and a grant was four options.
What repairs a forgetful store was spread over three files, and the ordinary rules reached into its fields. Purses had had 243 of the 1,074 changes to source files since 0.4.0.

## What changed

| Part | Now |
|---|---|
| Lanes | Money changes only by `advance`, `end_hold` and `meet_again`, and purses by `move_to`. Each asserts what may happen, and every other edit is asserted to leave the money alone. A lane knows its key, so nothing iterates over pairs |
| Conservation | A spend that this device has won must turn its lane's value into exactly its charge and its notes. No record is saved that would not open again |
| Closing | `closure.rs`. A holder's own closing is a stage, so it cannot also be searching. Two flags are one `Pace`. The record's bytes are the same |
| Grant | Its `Ground` is an order or a debt, so none is owed to nobody, or has a name without an order |
| Crossing, withdrawal | Each step follows afresh from the lanes, so their `Stage` is worked out by a function that changes nothing, and then acted on |
| Repair | `repair/` owns its state. The other rules tell `mind` what they see. They still call it to take its turn in a check or a renewal, and ask it about a twin or a lane that seems listed |
| Circles | The encoding, and the types that pages hold, moved below their users. That and two moves broke ten of the sixteen pairs of files that imported each other. Six remain, around jobs and allowances |

**It is not shorter.** The rules grew by about 210 lines, for the assertions, the enums and the one entry. Little was repeated, and a search for unused items found none to delete. `Purses` has 26 fields.

**A trap.** Conservation is not asserted in an allowance. Its pages are its holders' word, and one that gave a transfer a false amount would have stopped the owner's process.

| Considered | Why not |
|---|---|
| Totals of all money that came in and went out of `Lanes` | Lanes are given up and found again all the time, so the totals would only repeat each edit |
| Stages that are saved, for crossing and withdrawing | A killed device would have something to undo |
| A `Clock` type for ticks and alarms | It makes a hundred lines longer, and rules out no state |

## The check

`QUIETMETER_DIGESTS=1` has each world of the model print a hash of its trace, its saved records and its alarms. All 10,937 worlds of the model's tests, but for the searches for planted mistakes and the crowds, gave the same hashes before and after.

The main storm held on seeds 0 to 99,999 before. Afterwards, with the [fix for full purses](bugs/full-purse-never-closes.md) too, there was time for the first 30,000, which held.

## One view of the common purse was not built

Each process keeps its own copy of the common purse, and `notes/books.rs` finds what is missing by subtraction. One view, with `balance` and `history` as sums over postings, needs a new format:

- The common purse's record and lanes move out of the slots, with a lease on each lane that names its process. Today two processes simply collide at the store, as two devices do.
- Each posting gets an id that every process would derive alike: a ticket for a charge, dust or an expiry, and a payout's or grant's ticket for those. `Books` then loses its dozen running sums.
- Opening an old state merges its slots' views, and enters what the sums explain as one posting for each kind. Earlier releases must refuse the new state.
- Another copy's spending stays a difference, since no posting can be seen for it.
