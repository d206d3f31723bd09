# An allowance that two devices recalled at once was written off

**Found by** a model, at seed 850 of `no_holder_gets_more_than_its_allowance_and_the_rest_comes_back`. It has no script, since the window is one round trip between two devices.

**How it showed.** Every later visit called an honest allowance altered, and the next rotation wrote it off.

**Cause.** One visitor names a lane as a merge's source, and the other takes that lane under the owner's key. Whoever reaches the target then looks the source up, and cannot read its spend.
That was excused for a lane's own ticket, but not for a source. A holder's wallet failed at the same look-up.

**Fix.** A source in the common purse that was spent under another key ends its hold with no transfer. The taken note is found by following the source's own lane, as before.

**Test.** `a_merges_source_that_another_visitor_has_taken_does_not_alter_the_allowance`.

**Cost.** None.
