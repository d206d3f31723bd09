# The wallet's way to its relays

## Which relay

Keeping to one relay, or to the nearest, needs the fewest connections. But a gateway sees which relay a call came by, so with `n` relays it would split
the users `n` ways. Every request therefore takes a random one, as it takes a random gateway. A user who prefers speed names a near one with `--relay`.

## Telling a dead relay from a slow model

A killed relay resets its connections, and costs nothing. A frozen or cut-off one is silent, and so is a model that thinks for minutes.

| Option | Why not |
|---|---|
| Wait for the look-up after 10 s of silence, as direct calls do | The goal is 3 s |
| hyper's keep-alive, which closes a connection whose ping is late | A hiccup of two seconds would cut every paid stream on it |
| Offer the spend to a second relay after a second | Every slow call would be sent twice, and meet `in_progress` |
| **Ping, and only stop giving that connection new streams** | Chosen. It needs the `h2` crate itself, since hyper hides pings |

After 0.8 s without a byte the wallet pings, and after 1.2 s more it asks the store, by another relay, whether the spend arrived. Only if it has not is the
stream given up. Any byte counts as an answer, since on a slow link a ping's reply queues behind tiles. Each relay gets a hurried try and later a patient one, so
a link with a round trip of seconds still works. The slowest of twelve calls, proof included, on a busy machine in the dev profile (`relayed::calls_pass`):

| The relay is | Stopped | Killed | Frozen |
|---|---|---|---|
| Seconds | 0.35 | 0.31 | 2.16 |

## HTTP/1.1

nginx without `http2` is the relay that people will try first, and without TLS nothing says beforehand which version a server speaks. So a cleartext
connection waits for the answer to a ping, and a relay that fails that gets one HTTP/1.1 connection for each request. Keeping those too would have been a
second pool, for a setting that one word in nginx's file avoids.

## A route that changes under a running process

`wallet gateways --socks5` used to exit 0 while `serve` went on calling directly. Refusing the command while another process runs would not cover the
library, and a signal needs a list of processes. Now each connection first looks at the `wallet` file's inode and time, which is two system calls. The list of relays is
kept in that same file, and not beside it, so that no missing file can send a wallet direct.

An old direct wallet moves only once a named relay has shown it a key. Moving on the list alone would strand a user whose firewall blocks the relay, with no way back but a command.

## A head from the future

`may_follow` asked only that numbers rise, so a wallet kept a head of height 1,000,042 through five honest fetches and named it in every spend. Requiring a new
leaf for each root refuses that head, but a provider can make a million leaves, or show the true next root early. The fault was that holding a head counted as
evidence that others have it. Now a spend needs its head to have been on offer at the latest fetch. Dropping back to the older head was turned down: the paths
have moved on, and a provider could then shrink a wallet's tree at will. The halt lifts by itself, because a gateway that is cut off from the ledger looks just the same.

Sealing keys have the same weakness and no paths, so there the wallet simply takes what is on offer, and counts the changes that are out of turn. The count is kept
only in memory. On disk, four restarts of a `dev` cluster would stop its wallet for an hour.
At first the count covered an hour whatever the period, and stopped everything. In chaos runs, which restart the whole ledger every minute or two, the wallet
then never collected its refunds. Now it covers one period, and stops only paid calls.

## A deposit's age in the time of a proof

The prover paid only for variables that differed from the last proof's. A new root changes the top of an old deposit's path and nearly all of a young
one's, so the time of the first proof after it showed the age. Padding the time would need a model of the machine. Sums now start from nothing whenever the
root or the deposit differs, which costs a first proof's time once for each root that a wallet proves under. Proofs made ahead use the checkpoint, which changes once in 16 roots.
