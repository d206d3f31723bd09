# A slow app lost a funded subscription

A tester, a model, found it. Script: `slow-app-loses-funded-subscription`.

**How it showed.** An app that stored ten logs a second was closed after 1,000 of 1,500, with "no instalment came in time". Its wallet had $200.

**Cause.** The gateway's ask lies among the notifications, which the wallet read only as fast as its app.

**Fix.** While its app is behind, the wallet says so every 5 s with an empty piece. The session then waits up to ten minutes for its instalment.

**What failed.** The first fix read up to 16 MiB ahead of the app, and paid what it found there. A tester, a model, then stopped the proxy: 12,000 logs were charged and 2,869 arrived (`read-ahead-is-charged-and-lost-at-stop`). That was worse than the bug.

**Cost.** A caller can keep a session idle and unpaid for ten minutes, where it had 30 s.
