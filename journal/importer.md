# The importer

Wallets had two ways to hold money: purses of notes, and lanes of Groth16 tickets. Every feature of paying had to be written and tested twice, or refused for one of them. Now only purses pay.
What is left of the lanes is [an importer](../docs/groth16.md), and all credit that any release stored still reaches notes.

## What was chosen

| Problem | Options | Choice |
|---|---|---|
| When to import | A new command; on opening; before whatever needs the money | The last. A command would be a new step for every user, and opening a wallet sends nothing |
| How it resumes | A record of its progress; jobs that follow from the lanes alone | The latter, as before. An old code can be funded late and a backup put back, so an import is never over for good |
| Processes that share a directory | A lease for each lane; one lock | One lock. Leases, forecasts and takeovers existed so that calls could run side by side. Another process takes the lock after 15 s without a pulse, so a suspended one holds up nobody |
| Jobs at once | Six, as before; one | One. A kill then undoes one merge at most, and no job can meet another |
| Time in the rules | Rests and waits by the clock; none | None. A run asks no question twice and passes over what fails, so it ends. The wallet decides when to make the next |
| Sending a spend | The calls' courier; a loop of its own | A loop of 25 lines. A built-in call has no answer to resume, and the courier now knows one kind of spend |
| The stored form | A new version; the old one | The old one, with times written as 0. A user whose provider has not moved can go back to the earlier wallet |
| A gateway under Groth16 | Serve built-in calls only; refuse to start | Refuse, and name the step. One that started would look healthy and sell nothing |
| References of old payouts | Forget them; read slips and salts | Read them. Otherwise a repeated `withdraw` would pay twice. Every other old voucher has lapsed with its generation, so none is ever asked for again |

The rules for copies that cross at once (K7's meetings, holds and leads) stay whole. They are most of what is left, and dropping any loses money in the model.

## The two known losses

A backup that meets a merge by 0.3.0 must find its source, which that merge does not name. The search stopped for good after 1,024 tickets of a lane. It now goes on from there at each `balance --catch-up`, so it
reaches any distance. If the store has also forgotten how the source's lane began, its name is 48 random bits, and no search can find it. That half stays.

A voided voucher that a late wallet loses is the ledger's limit, and the importer changes nothing there.

## Tests

Tests that ran under both schemes keep their run for notes. Those of paying, leasing and withdrawing from lanes went with that code. Those of crossing, copies and lost payouts moved to `wallet-import`, whose model
has a small old wallet to make awkward states with. `wallet/import.rs` has the rest on real processes.

The models of paying once ran on the lanes' planner. They now have a store and lanes with no money, and still catch their twelve planted mistakes.

The rigs of the ledger, store and relay make a deployment of version 1 by hand. They keep it, since such deployments still exist, and none of them reads a proof.
