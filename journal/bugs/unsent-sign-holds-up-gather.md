# `gather` waited a minute beside a spend from `sign`, and blamed the wrong thing

**Found by** a tester, which is a model: `unsent-sign-holds-up-gather`. Its fixer, also a model, then found that a spend which *had* been sent stopped every `gather` too, until `balance` or `cancel` ran.

**Cause.** Every goal that stalled was reported as waiting for a call. And `gather` never looked a signed spend up, so its minute of waiting could end no other way.

**Fix.** `gather` looks each signed spend up once. If one is still unsent when all else is done, it fails at once, and names that spend and `cancel`. It cancels nothing itself, since someone may be about to send it.
The first fix only changed the message, which was then false for a spend that had been sent.

**Tests.** `gather_collects_a_signed_spend_that_was_sent_and_names_one_that_was_not`, and `a_gather_waits_for_no_signed_spend_and_collects_one_that_was_sent` in the model.

**Cost.** One look-up for each open signed spend, which `balance` makes too.
