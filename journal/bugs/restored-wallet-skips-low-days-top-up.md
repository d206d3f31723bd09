# A restored wallet skips one day's top-up

`restored-wallet-skips-low-days-top-up` was found by a tester, which was a model.

**How it shows.** A backup from before yesterday's automatic top-up is put back. The day is low and the cap has room, but nothing is paid until the next day.

**Cause.** The copy signs a nonce that is used, and then finds a deposit. A leaf has no date, so it cannot tell yesterday's payment from one that another device made this morning.

**It is open.** Paying in doubt would have two devices pay twice in a day, which is worse than a day's delay. `serve` now says that it skips the day. A fix needs the date of the nonce's use, from billing or the chain.
