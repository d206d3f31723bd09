# Rare seeds of the simulator

Found by sweeps of its first 20,000 seeds. None loses a user's money within the fault budget. Each message draws dice, so a new kind of message changes every seed's course. Each case therefore has a scene, and the numbers below no longer replay.

| Seed | What its trace shows | Outcome |
|---|---|---|
| 12479 | A newcomer got a waiver (S21), and lost its seat before the ledger had ended the cover. It later got that seat back, with the note still on its disk. So it stayed out of the new view, and asked the ledger to end the new cover. Another disk was lost meanwhile, and the shard stayed shut | A note binds no node that has been seated anew. Such a node counts as empty, so it is now just the newcomer that the model of waivers already has. `an_old_waiver_ends_no_later_cover` |
| 19718 | Beside a dead replica, a repeat stood fast for 2.5 s against an orphan's grant, whose lease ended meanwhile. Its own claim then kept the sweep out, and the refund came after 10.2 s | An attempt gives way once every rival's lease has ended. `a_repeat_beside_a_dead_replica_delays_no_refund` |
| 18658 | Two disks that had decided a refund were lost. The survivor held the winner's accept, which the reopened shard decided | The check was wrong. It let a forgotten charge be followed by a refund, and not the other way, though `reopen` warns of any second refund ticket |
| 8947 | A claim met a record that the horizon then passed. Its recovery tried 15 ballots, each refused as expired by every replica, and ended in "no majority" | A recovery ends as expired once a majority has said so, as settling already did. `a_recovery_that_the_horizon_overtakes_says_so_at_once` |
| 2048 | A peer was dead and not known to be. The living one waived a newcomer's cover, and the seat moved on. The ledger then ended the cover under the next newcomer, which needed the dead node to catch up | Open: `a_seat_that_moves_on_after_one_waiver_is_filled_beside_a_dead_node`. The living node cannot know that the dead one gave no waiver, so the first newcomer may have voted |
