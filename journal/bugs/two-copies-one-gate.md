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

## A late deposit

A copy that knows all of the money goes to no meeting, and neither does 0.3.0. If it stopped between sending to a gate and spending it, and a code from before the change was funded
afterwards, a copy that had given the first one's money up could send that deposit to the same gate.

The idea that was dropped above is right for one kind of lane. Every release sends to a gate only once all the lanes that it knows are merged. So while a deposit's lane is still there, no copy has taken its gate:
one that knows the deposit must spend that lane first, and one that does not cannot name the gate. And if the lane has sent nothing elsewhere, no other money needs that gate.
Such a lane now goes to its own gate by itself, with no merge and no meeting, in a wallet that may have lost track of a lane or knows that a gate has been used. The second condition is for the stopped copy itself,
which could otherwise merge two late deposits and stop again. The mark that a lane is undivided follows it through its gate, for a second change of key.

The first version skipped every meeting for such a lane. `a_snapshot_finds_the_deposits_of_its_original_before_it_picks_a_gate` then failed, since a meeting is also where a wallet that has left deposits unsearched
hears of another copy's. So that wallet still takes its only lane there, and to its own gate afterwards.

The argument needs every copy to see the lane as alive, so the rule ends an epoch before a lifetime has passed since the code. It also opened a hole. A copy that caught up, and then slept until the lane expired,
still believed its old look-up and could take that gate. It now asks again.

| Test | Fails without |
|---|---|
| `a_late_deposit_keeps_out_of_the_gate_that_a_stopped_copy_has_sent_to`, over one switch and two | The rule |
| `late_deposits_that_the_stopped_copy_has_begun_to_move_keep_out_of_its_gate_too`, which stops that copy at every step | The rule |
| `a_late_deposit_takes_its_own_gate_after_a_meeting_too` | The choice of that gate after a meeting |
| `a_copy_that_slept_while_a_lane_expired_asks_again_before_it_takes_that_lanes_gate` | The second look-up |
| `two_copies_that_give_up_what_they_cannot_reach_destroy_no_money`, with random faults | Neither, in its usual seeds. It guards the new rule, and holds on 100,000 |

The rule costs no fee, since a gate costs what a merge does. Where credit has expired, it saves the meeting's three for a young deposit in one lane, so
`a_lane_that_had_expired_before_crossing_is_not_taken_for_a_newer_copys` asks for two fees again. The state has two more fields, and a lane that expires in mid-crossing is looked up once more.

## What that left

The late deposit was unprotected from the last epoch of that lifetime on, or if it was merged by 0.3.0 or by a third copy that caught up before the first sent. The stopped copy had to be stopped still.
`a_late_deposit_keeps_out_of_a_stopped_copys_gate_in_its_last_epoch_too` showed it.

Sending every wallet to a meeting would close this between new copies, and would raise the two fees for a gate that 0.3.0 documented to five for everyone. Wallets that do go to a meeting already pay that, as
`a_gate_costs_two_fees_also_where_deposits_are_unsearched` shows, which is expected to fail too. Without the meeting, two such copies lose all that one of them sends.

That was then tried in the model, by making every crossing due at a meeting. The scene above no longer loses its deposit. But eight other tests failed. Four count the fees, and one the meetings.
Two lanes that are too large to merge never finished crossing, a wallet that is killed every 24 spends made no progress, and the runs with unmarked merges and changes of key failed on most seeds, for a cause that was not traced.
Every wallet would take that path at every change of key, and a stopped copy that runs 0.3.0 would still go to no meeting. So it was undone.

## Late money takes the newest gates

The rule about undivided lanes argued from the lane, so it broke whenever the lane was merged or seemed expired. The same fact can be had from the tree. A copy that skips the meeting has merged every deposit
up to some leaf, and knows no later gate. So money that is apart from it comes from later leaves, and fits their gates, however it has been merged since. Two rules replace the old one, its two stored fields and its second look-up:

1. A copy that may have lost track always meets. It first fills the gates of codes that could have been funded after the switch, newest leaf first. The order is the tree's, since an old code can be funded after a newer one.
2. No copy merges or sends to a gate while a gate that it has sent to is unspent. Otherwise a late deposit joins the stopped copy's remainder, and a copy that follows that deposit holds more than the newest gates.

Cancelling still goes on beside an unspent gate, since it mixes nothing, and a call may be waiting for it. Filling all gates newest first would need no dates, but a wallet with many small deposits would pay five fees for each.

`late_money_is_conserved_wherever_copies_stop` lets three copies take turns, stops each anywhere, and funds old codes meanwhile. Without rule 1, 33 of its 1,000 seeds fail. It never met rule 2, which needs a remainder that fits only the gate that was taken. `a_late_deposit_does_not_join_what_is_left_beside_an_unspent_gate` builds that, and fails without the rule.

It costs three more fees for a young deposit in a wallet with expired credit, which now meets. And a crossing waits for a gate's shard before it merges again.
