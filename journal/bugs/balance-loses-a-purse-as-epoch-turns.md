# A page of a later epoch was read under an old head

**Found by** a tester, which is a model, on real processes: `balance-loses-a-purse-as-epoch-turns` and `rotation-makes-true-ticket-look-forged`.

**How it showed.** `balance --catch-up` showed $17.50 of $20 as current, and blamed another copy. After a rotation, a command called an honest gateway's signature wrong.

**Cause.** Another device filed a page in a new epoch while the command ran. Look-ups reach only to the head's epoch, so they found one half of a merge, and tickets were read with the old key.

**Fix.** The driver gets newer heads before it hands the rules such a page, and the reading fails for the moment if there are none. `serve` waits for its schedule, so that a provider cannot choose when it fetches.

**Tests.** The two scripts.

**Cost.** One fetch of heads, or up to 12.5 s in `serve`, when another device is an epoch ahead.
