# After a proxy's kill, a repeat could be refused twice

Rank 3.

**Found by** CI, where `a_download_that_was_settled_before_the_kill_is_not_paid_for_again` failed. On busy cores it failed 12 times in 100.

**How it showed.** The manual says that a repeat is refused once, and that the request after it pays again. If the killed proxy had not yet saved the refund ticket, that request was refused too.

**Cause.** The next proxy learnt the call's fate only when the repeat came. It told the app as if an answer had just been lost, and a lost answer guards against one more repeat.
In 0.4.0 a download's ticket came in its head, so the test never went that way. Since calls are settled last, the ticket races with the kill.

**Fix.** An app whose proxy has gone has seen its call fail, whenever the fate is learnt. `Entry::effect` in `once.rs` gives it the plain refusal of a repeat.

**Cost.** That refusal does not name the charge. `history` has it.

**Tests.** The three tests of `is_repeated_after_a_restart` now ask a third time, and always go that way. The one that was tried failed without the fix. The test that CI caught is unchanged, but for its message.
The model counted refusals of refunded calls by their wording, and now counts them by the store's record.

**Wrong guess.** That the repeat had been paid for, or the large request had timed out. CI kept only the test's name.
