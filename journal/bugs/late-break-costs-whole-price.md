# A download that broke after an hour cost its whole price

It was a known issue of 0.5.0, which a model had found by reading.

**Cause.** A reply at one price was settled in full after an hour, so that no caller could keep one open until it broke.

**Fix.** One of known length stays open for a day, and after the first hour [a break costs the share that was sent](../causes.md#a-reply-that-is-late).

**Tests.** `a_late_reply_is_charged_in_full_only_at_its_last_deadline_and_is_cut_before_a_drain_ends` and `no_break_of_a_late_reply_makes_free_what_was_sent_or_charges_what_was_not`. It was not run for an hour on real processes.

**Left.** Event streams, replies of unknown length and those whose ticket goes first. They keep their row in the known issues, and `a_reply_that_breaks_off_after_it_is_overdue_costs_the_base_fee`.
