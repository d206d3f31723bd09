# A page's seventh call waited ten minutes, though it never left

Script: `queued-page-hangs-at-stopping-relay`. A model found it by reading.

**Cause.** A `fetch` that fails does not say whether it has left, so a call follows a sign of life. With six requests open and no HTTPS that check was skipped, since it would time out in the browser's queue.
The call waited there in its place, and counted as having left.

**Fix.** With one relay, the call waits in the wallet until a connection is free, and then asks for the sign. With several, another relay already shows that its spend has not arrived.

**Cost.** One more round trip for such a call.
