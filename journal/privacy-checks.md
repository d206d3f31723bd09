# Checking that nothing links calls

The rules P1 to P4 had been followed by reading, and one test looked at a wallet's headers. Nothing had searched the servers,
or set two wallets side by side. The tests are in `crates/quietmeter/tests/privacy`.

## What they found

The servers kept nothing: about 40,000 patterns in 5 MB of files, logs and metrics, at the trace level. Reading the code
turned up the faults below. The comparison of two wallets was then run on the unfixed wallet, and named nine fields, which
come down to the first four.

| Fault | Fix |
|---|---|
| The gateway's name went out as typed. `Two.Invalid:443` showed in the TLS handshake, the SOCKS5 request and `Host` | Lower case, and no default port |
| Only a body's outer keys and white space were made uniform. `\u00e9`, `\/`, `1.0` and the order of `role` and `content` named the library | One spelling of strings and of outer numbers, and sorted keys in messages |
| `anthropic-beta` kept its order and spaces | Sorted |
| A `GET` had a content type from one app and none from another | None without a body |
| `user` and `metadata` were removed only on routes priced by the token, and the provider writes the prices | The vendors' paths are cleaned however they are priced |
| Only the systemd unit turned core files off | Each node does so itself |

Printing the whole body afresh would have been simpler. But a schema's order and a tool's arguments reach the model as text, so
they stay as they are, and the threat model lists them. So do settings such as `"stream": false`: whether a default may be
dropped depends on the backend.

## Comparing two wallets

Two honest spends differ in their epoch and root just because time passes. A tolerance for that would also let a
wallet's own root through. So the test lets credit age over three-second epochs, and then kills the ledger. Gateways go on in
one epoch under one root, and every field that is not random must be equal. The price is that the choice between the checkpoint
and the newest root is not tested here, since the test makes them one.

Wallets with a relay each would have different URLs, and so differ in `Host`. Each has its own SOCKS5 port instead, behind which
the test ends TLS. That records the handshake too, and the raw bytes of each request.

A random field fails if eight bytes of it recur, or if a bit is fixed for one wallet and not for the other. That finds
counters and tags. It would not find a slight bias, or a tag under a cipher.

Two real differences stay. A wallet that was away asks for older tiles, and the test asserts that it sees this.

The other appeared when `balance` began to look up one unspent ticket: the test failed, because the older wallet's search
started at a lower floor, that of a deposit it had not touched. Searching the whole lifetime every time would hide that, but
would cost each `balance` up to 365 sealed reads from a ration of 50 wide searches a second. It would gain little, since the
same nullifier shows the same floor when it is spent. So the test now lets a look-up start at any public floor, and at
no other earlier epoch. Built-in calls can differ in the same way; in this test both wallets have a lane of each age.

A second reading found that exception wider than its argument. It also dropped a start at the current epoch, which is no floor,
and it made a look-up with no start equal to one from a floor. Now only the floors are merged, and a new doctored field
checks it. The wallet passed the stricter test in five runs of five.

## Pairing records

This was the first guesser. [A stronger one](arrival-order.md#the-guesser) has replaced it, and the disk no longer keeps this order.

Each guess sorts the records by one field and pairs neighbours. Its share of right pairs is set against 2,000 shuffles of the
owners. Six wallets, 144 records, and 16% by chance:

| Order | Wallets take turns | All call at once |
|---|---|---|
| Place in a live log | 82, 82, 76, 86% | 31, 26, 27, 24% |
| Arrival number within a shard, which tables keep | 31, 42, 37, 38% | 25, 24, 24, 29% |

These are the best of three disks and twelve distances, which flatters them: none in the second column is over 3.4 standard
deviations above chance. After sealing, the twelve guesses of three runs gave 10 to 24%, and at most 2.7. Turns of 12 calls would give 93%
if a log had the exact order of the calls. I expected that, and did not track down the gap.

All wallets draw from one mix of calls. One that always made a call of the same rare size would be paired by its charge, and
no format could prevent that while the audit needs each charge.

## Mistakes in the tests

Lowering a spend's reserve was meant to reach `payment_required`, and reached `invalid_spend`, because the proof covers the
reserve. It showed only because each marked request asserts which refusal it got. A chunked body with no line end made the
gateway wait out its two minutes, which was most of the scan's running time.

## What a wallet's requests still show

This is the analysis that [the threat model](../docs/threat-model.md) sums up.

Through a relay, the provider gets only the sealed ones, and can join them to a wallet's others only by their closeness in time.

| Sealed request | Shows the provider |
|---|---|
| A paid call | Its tier, and that the balance covers it. The root is up to ten seconds old under `serve` and fresh under `call`, which on a busy ledger tells the two apart |
| A reserve that is no tier | That the balance or a cap is nearly used up |
| A built-in call | That some wallet splits, merges, renews or cancels, though not the amount. It comes just before the calls that need it, or just after calls like them. A run announces a burst |
| A built-in call with a low floor | That its lane has lain unused: by default for 2 to 31 epochs, or for longer |
| A look-up | One nullifier and the epochs to search, which date its lane as a floor does. It follows a lost reply, ten seconds of silence, or ten seconds in which another process of the wallet has waited for that call |
| `balance` | Each open spend, and tickets that pay for no call |
| A deposit's first spend | It never pays for a call, so only timing ties the first call to it |
| Importing credit from before notes | The next nullifier of each old lane, and from a backup every one spent since. **Assume that this links all those calls** |
| A spend that is offered again | That it is the same call, and how soon the wallet tried again |
| A resume or a stop | Its own call's random token, how many such requests that call has had, and how much of its answer has arrived. One that comes by another relay shows that the wallet uses both |

| Request to the relay's cache | Shows the relay |
|---|---|
| Heads, keys and prices | That a wallet is running, or that a command has begun. A wrong clock shifts a wallet's place in the schedule |
| Tiles, after an absence | The size of the tree when the wallet last looked, to within 256 deposits. That dates its previous use, and for `call` a spend follows at once |
| Tiles of leaves, in a run | That the wallet awaits a deposit, and since when. Billing may know who took a code then. A restored copy reads each new leaf too, as does a wallet that has never missed more than 1,024 deposits or 32 epochs |

## Each test, and what it must also find

| Test | Does | Must also find |
|---|---|---|
| `sealed` | Records both sides of a relay while two wallets pay that differ in age, balance, history, app, address and HTTP/2. At the gateway, fixed fields must be equal, random ones show no pattern, and no tile is asked for | 17 doctored fields |
| The same, at the relay | No prompt, route or spend may be found, and all short requests have one size | Everything in the opened requests |
| `choice` | A coin picks one of two callers for each of 1,000 calls. Four guessers try to name it from the connection and the stream, and none may get 600 right | A favourite connection, connections in turn, and two ways of numbering streams |
| `sizes` | Streams tokens of 1 to 80 bytes, each in its own piece. The relay must see the same sizes | Tokens of 300 bytes |
| `erasure` | Waits until a sealing key has been replaced twice, and searches all the memory of a gateway and each ledger node for pieces of it | The newest key, in every one of them |
| `scan` | Sends marked values, direct and sealed, through success, refusal and failure, at the fullest logging. Searches all files, logs and metrics for them and the private sealing keys: as bytes, hex, base64 and numbers, reversed, shortened and hashed | 137 planted copies |
| `likeness` | As `sealed`, for the calls and tiles of two wallets with no relay, from the SOCKS5 greeting to the body | 16 doctored fields, a wallet run with `--allow-field user`, and one that returns after an absence |
| `pairing` | Reads six wallets' records from each store's disk, before and after sealing, and one engine's after 3,000 and 140,000 simulated calls. No order by field, place or number may beat a shuffle at placing calls, neighbours or turns | Four doctored fields, logs that were kept, and tables that number each record |
