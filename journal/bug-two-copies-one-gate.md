# Two copies sent to one gate

Found by the wallet's model, once it ran two live copies with expiry.

## How it showed

Each of two copies could follow only one of two $10 deposits. At a change of key the first sent its money to a gate, and stopped. The second chose the same gate, and $10 was gone.

## Cause

The store shows a gate only once it is spent, and the lane that sent to it was one that the second copy could not follow. It was first thought that no wallet could see that.

## Fix

The store can decide between two copies wherever both know a ticket's number, and a ticket with index 0 needs no history. So each ended generation has a row of *meeting tickets*.
A copy that may have lost track of a lane sends two fees to the first that is unspent and merges them back, and only the ticket that this merge feeds may send to a gate.
A later copy finds that meeting ticket spent. Its refund ticket names the first copy's lane, which the code for stray transfers already follows. The later copy then sees
which gate was taken, or merges with that lane, and so gets that money back too.

- Sending all of the money through the meeting ticket would only move the collision there.
- One meeting ticket is not enough, since the first copy would never learn of the second.
- Preferring the gate of a lane's own deposit turns the scene green and mends nothing, since money moves between lanes.

## Tests

`two_copies_that_each_lost_track_of_other_money_send_to_different_gates` failed before, and now stops the first copy at every step.

The model had a flag, `crosses_blind`, which excused every collision at a gate for the rest of a run once any copy had crossed with credit expired, and then skipped that run's
other checks. It is gone, and 100,000 seeds pass with two live copies, restores, expiry and pruning. A copy lost track in 35,483 of them, and went to a meeting in 16,344.

## Cost

Three more base fees for each gate, and one more look-up, in a wallet in which more than dust has expired. Of two copies that reach one meeting ticket together, one loses the
fees that it sent there. The state has a new field.

## What is left

**Still open.** A copy that knows all of the money goes to no meeting, and neither does 0.3.0. If it stops between sending to a gate and spending it, and a code from before the change is funded
afterwards, a copy that has lost its money from sight can send that deposit to the same gate. It takes a copy that no longer counts that money as out of reach, since one that does leaves its gate alone.
Sending every wallet to a meeting would close this between new copies, and would raise the documented two fees of every plain crossing to five.
`a_late_deposit_keeps_out_of_the_gate_that_a_stopped_copy_has_sent_to` shows it, and is expected to fail.
