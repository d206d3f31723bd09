# A rotation pauses an allowance's owner for 25 s

It is open, and has no expected failure, since it was found after the code of 0.5.0 was frozen. The manual promises "a pause of seconds".

**How it showed.** In the recorder's scene `parts: crossing`, a holder's job got `allowance_waits` twelve times in 46 s, and gave up. The owner's proxy was running all the time. Nothing was charged for that job.

| Seconds from `rotate --now` to a wallet's next paid call | Lone proxies | Owner | Its second device | Its holder |
|---|--:|--:|--:|--:|
| That run, with about 20 wallets on four full cores | 20 to 36 | 52 | 51 | 52 |
| A run of `promises reopen`, likewise | 30 to 37 | 51 | 50 | 50 |
| Four wallets alone, each with four apps and one long call | 3 | 25 | 27 | 24 |

Each row is one run. So busy cores added about 25 s, in which each wallet checks two proving keys, and the other 20 s are the product's.

**Cause, by reading.** Holders get `SWITCH_GRACE`, which is 15 s, to close their own purses. The owner's calls seem to wait for that too. We did not try an allowance without a second device, or the reverse.
