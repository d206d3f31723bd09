# A direct wallet waits 15 s to connect to a silent gateway

It is open, and has no expected failure, since it was found after the code of 0.5.0 was frozen.

**How it showed.** In two runs of `promises single --homes --distance 40`, a direct wallet's call started 15.2 and 15.1 s after it was sent. Each had left within half a second of a region's isolation. Both were then served, and charged once.

**To see it.** Take the scene of `lost-home-holds-calls-up`, give the wallet `--direct`, and cut off the whole region. We ran eight apps on such a wallet and eight on a relayed one, once with each build:

| Calls that waited over 2 s | 1e89b94a | c3090bdd |
|---|---|---|
| Direct | Eight, for 15.0 to 15.1 s | Seven for 15.0 to 15.1 s, and one for 10.4 s |
| Relayed | Eight, for 14.6 to 17.6 s | One, for 8.6 s |

All were sent within 1.2 s of the cut.

**Cause, by reading.** 15 s is `CONNECT_TIME`. In `crates/client/src/net/way.rs`, only a relay or a sector's own name gets a hurried first try. A gateway's plain URL has the whole time to connect.
By then nothing has left, so another gateway could safely be tried at once. The bug should need no homes, but we did not try it without.
