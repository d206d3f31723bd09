# `deposit` said "nothing changed" of what it had just done

Scripts: `deposit-says-nothing-changed`, found by the first independent check of 0.3.0, and `raced-deposits-all-say-deposited`, found by a tester of the first fix.

**How it showed.** When the ledger stalled for 3.5 s, the first and only deposit to a code printed "already funded; nothing changed". An operator would then give the money back.

**Cause.** The client repeats a request that times out, and the command reported the repeat's answer.

**What failed.** The first fix asked about the code beforehand, and said "already funded" only if it was so then. Two operators in one moment seemed too rare to matter.
A tester showed that overlapping commands then all said "deposited": $130 reported, and $50 held.

**Fix.** The ledger's answer stands, unless the code was unfunded at the start and a try of this very command went unanswered. Then the command says that it deposited,
unless another deposit came in the same moment, which is all that can be known.

**What lost.** A random `payment` for each run would be exact. But billing's later deposit for a code that was funded by hand would then be refused, where today it is a repeat.

**Tests.** The first script, since its case needs a leader that stalls between taking a request and committing it, and
`of_overlapping_deposits_to_one_code_only_one_says_plainly_that_it_was_made`. For the second case it was the script that was seen to fail.

**Cost.** One more request for each run.
