# Only one of several choices was billed

Script: `second-choice-is-free`. Found by a tester of the meter's fixes, a model. It came from the fix of [choices-billed-twice](bug-cache-billed-twice.md).

**How it showed.** With `n` of 2 and each choice's own count beside its finish, one count was billed.

**Cause.** A count with no output beside it was taken for the whole call's whenever it covered the events, even after the counts had shown themselves to be apart. An older test had caught a case of this, and its input was changed to suit the fix, which was a mistake.

**Fix.** Once counts are apart, a choice's first count at its finish is its own. They are also apart if they leap between two finishes with no output between, fall behind the events by most of an earlier choice, or stand still across choices in a stream whose output is all hidden.

**Tests.** In the meter, `counts_at_each_finish_are_added_up_where_they_cannot_be_the_whole_calls`, and `running_counts_are_kept_for_each_choice` with its old input beside the new.

**Still open.** 100 events and then 200 tokens at each of two finishes are the same bytes from a server that repeats the call's total, at two tokens an event, and from one that counts each choice, at four. Adding them would bill the first server's callers twice, so they are billed once and marked as an estimate. The script's first case expects the sum, and still fails. An operator with the second kind of server sets `max_choices = 1`.
