# `deposit` said "nothing changed" of what it had just done

Script: `deposit-says-nothing-changed`. Found by the first independent check of 0.3.0.

**How it showed.** When the ledger stalled for 3.5 s, the first and only deposit to a code printed "already funded; nothing changed". An operator would then give the money back.

**Cause.** The client repeats a request that times out, and the command reported the repeat's answer.

**Fix.** The command asks about the code first, and says "already funded" only if it was so then.

**What lost.** Having the client report that it repeated would give only "may have". A random `payment` for each run would be exact, but would turn an operator's honest second run into a refusal.

**Test.** The script, since the case needs a leader that is stalled between taking a request and committing it.

**Cost.** One more request for each run. Two operators who fund one code in the same moment both read "deposited", and it is funded once.
