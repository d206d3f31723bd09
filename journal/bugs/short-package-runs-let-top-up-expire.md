# A top-up expired under a program that made one call at a time

`short-package-runs-let-top-up-expire` was found by a tester of 0.5.0, which was a model.

**How it showed.** A Node.js program made one call in each third of a lifetime, and exited. Its wallet had been topped up with $50 before 80,000 deposits of others. Every call succeeded, and the $50 expired.

**Cause.** A long search for deposits runs beside calls, and saved nothing until its end. The command waits for it after its answer, but a program of the package just ends. So each run began a longer search anew.

**Fix.** It has two parts, since saving alone promises nothing to a program that runs for a second in each month.

- The search saves after each 16,384 leaves. It gets the tree's edge at that size from tiles and checks it against the signed root, so a portion is as sure as the whole. The portions end at the same places for every wallet.
  No head says in which epoch a portion ends, so the rest keeps the age of the backlog's start. The state's format is unchanged.
- The first call in an epoch waits for a backlog that is a quarter of a lifetime old, and for the upkeep of what that finds. It does so in a proxy too: the package's wallet also says that it stays running, and nothing tells the two apart.
  If the search fails, the call goes ahead.

**Tests.** `a_search_that_is_cut_off_keeps_what_it_found_and_goes_on_from_there`, and `a_call_finds_among_many_deposits_that_of_a_device_which_has_only_paid_in`, whose wallet does nothing after its call.

**Cost.** After three months away from a busy provider, the first call waits until the wallet has [read the new leaves](renew-lets-other-devices-deposit-expire.md). Each portion takes a few more small tiles and one write.
