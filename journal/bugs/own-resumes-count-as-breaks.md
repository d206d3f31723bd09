# A wallet's own resumes used up its patience

A tester, which is a model, saw this once in eight runs of 0.5.0. We reproduced it only in the pure rules. A healthy backend paused a download for 560 s. A wallet with no relay gave it up, and was charged.

**Cause.** After each 10 s of silence the wallet resumes, which breaks the old link. If that break arrived before the new head, it counted as a connection that had failed, and 33 of them end a call.

**Fix.** A break does not count while a later try is awaited.

**Test.** `the_links_that_its_own_resumes_break_do_not_count_against_an_answer_that_pauses`.

**Cost.** None.
