# Three seeds of 20,000

Found by sweeps of the simulator's first 20,000 seeds. None loses a user's money within the fault budget.

| Seed | What its trace shows | Outcome |
|---|---|---|
| 12479 | A newcomer got a waiver (S21), and lost its seat before the ledger had ended the cover. It later got that seat back, with the note still on its disk. So it stayed out of the new view, and asked the ledger to end the new cover. Another disk was lost meanwhile, and the shard stayed shut | Open: `an_old_waiver_ends_no_later_cover`. To drop the note sooner changes a rule of safety, and needs the model first |
| 19718 | Beside a dead replica, a repeat stood fast for 2.5 s against an orphan's grant. Its own claim then kept a lease for over a second more, and the refund came after 10.2 s | Open: `a_repeat_beside_a_dead_replica_delays_no_refund` |
| 18658 | Two disks that had decided a refund were lost. The survivor held the winner's accept, which the reopened shard decided | The check was wrong. It let a forgotten charge be followed by a refund, and not the other way, though `reopen` warns of any second refund ticket |
