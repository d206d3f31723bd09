# A slow app lost a funded subscription

A tester, a model, found it. Script: `slow-app-loses-funded-subscription`.

**How it showed.** An app that stored ten logs a second was closed after 1,000 of 1,500, with "no instalment came in time". Its wallet had $200.

**Cause.** The gateway's ask lies among the notifications, which the wallet read only as fast as its app.

**Fix.** A session reads up to 16 MiB ahead of its app, and passes all of that on before its close.

**Cost.** An app that leaves while it is so far behind has paid for what it did not read. One that is further behind for 30 s is still closed.
