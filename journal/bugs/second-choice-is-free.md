# Only one of several choices was billed

Script: `second-choice-is-free`. Found by a tester of the meter's fixes, a model. It came from the fix of [choices-billed-twice](cache-billed-twice.md).

**How it showed.** With `n` of 2 and each choice's own count beside its finish, one count was billed.

**Cause.** A count with no output beside it was taken for the whole call's whenever it covered the events, even after the counts had shown themselves to be apart. An older test had caught a case of this, and its input was changed to suit the fix, which was a mistake.

**Fix.** Once counts are apart, a choice's first count at its finish is its own. They are also apart if they leap between two finishes with no output between, fall behind the events by most of an earlier choice, or stand still across choices in a stream whose output is all hidden.

**Tests.** In the meter, `counts_at_each_finish_are_added_up_where_they_cannot_be_the_whole_calls`, and `running_counts_are_kept_for_each_choice` with its old input beside the new.

**The harder half.** 100 events and then 200 tokens at each of two finishes are the same bytes from a server that repeats the call's total, at two tokens an event, and from one that counts each choice, at four. No rule that reads one stream can bill both rightly. Two things tell more.

- A choice that stopped for its length, with a count of just its cap, has that count to itself. This is the easiest way for a caller to get equal counts.
- A server counts one way. The gateway notes for an hour that a server's counts for a model have fallen or lagged, which a total cannot do, and then adds up unclear ones too. Counts that match the events as a total wipe the note. It holds no more than a model's name and a time, in memory.

`equal_counts_are_added_up_while_their_model_is_known_to_count_each_choice` shows both, and was seen to fail without them.

**A leap was too little proof.** A later tester saw a total of 200, for 200 events, go to 240 at the second finish, and be billed as 440. Hidden tokens do that. So a leap from a count that matched the events was made unclear too. That was undone when the next tester saw two choices with their own counts, 100 and 150 after 95 events, billed as 150.
The two streams have one shape, so one of them is billed wrongly. Several tokens to an event are plain use. A total leaps only if hidden tokens are counted after the last output of every choice, which is far rarer, since reasoning comes first.
The tester's counts are now a case of the meter's test, seen to fail before. `a_whole_calls_count_that_leaps_by_hidden_tokens_is_billed_once` is expected to fail, and so is `own_counts_that_rise_by_a_few_tokens_are_added_up`, for a rise of 16 or less, which is no leap.

**Set aside.** Weighing the text: a caller can choose text that weighs little, and padding that weighs much would bill an honest caller twice.

**Still open.** Until a gateway has seen one telling call, unclear counts are billed once and marked as an estimate. Adding them up at first would bill the other kind of server's callers twice for good, since nothing that it sends disproves the sum.
The script now makes that call first, and fails. In its old order it passed whenever its control had reached the same gateway.

**Cost.** A server that changes its way of counting can overbill such calls for up to an hour.

## How it ended

The guesses are gone. The price file [declares how a backend counts](../declared-billing.md).
