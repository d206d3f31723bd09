# Sealing calls: the cipher, the padding and the keys

## The problem

With default settings 0.2.0 showed the provider every call's address, which says both who is calling and which calls belong
together. To keep connections from linking calls too, a wallet opened a new one for each. 70 ms from its gateway, a first byte took
222 ms against 73 without payment, and the handshake doubled the server's cost (376 µs against 188). Oblivious HTTP through a
relay answers all three. [relay.md](relay.md) is about the relay, and this is about what travels through it.

## The cipher

Today's TLS is already hybrid, so a seal of X25519 alone would have been a step back. X-Wing is the hybrid that HPKE has a number for.

| Opening a request of 1 KiB, on a busy Zen 5 | µs |
|---|---:|
| The `ohttp` crate 0.8, on RustCrypto | 130 |
| **HPKE's key schedule written out, on aws-lc-rs** | 49 |
| Of that, X25519 | 25 |
| Of that, ML-KEM-768 | 16 |
| ML-KEM from libcrux, with the key unpacked once, on AVX2 | 10, but 32 without AVX2, and 21 if not unpacked |
| X25519 from graviola | 25 |
| A hybrid rustls handshake without sockets, for scale | 141 |

The library would have cost more than verifying the proof, so about 200 lines follow the RFCs on primitives that rustls already
brings. The `ohttp` and `bhttp` crates open what we seal and seal what we open, in the tests. libcrux would save 6 µs for 69 more packages
in the lock file and a second switch on the processor. graviola stops on processors without AVX2 and ADX, which we support.

A gateway reads the whole sealed request and then opens it where it lies. Opening chunk by chunk would find a forgery sooner, but the
proof covers the whole body, so nothing could be done with the early chunks.

A seal is a wrapper around any front's reply. I expected to need a sealed front beside the HTTP/1.1 one, and then saw that a stock
nginx as the relay speaks HTTP/1.1 to us. As a wrapper it works over both, for no more code.

## Padding a stream

The length of an event gives away the length of its token, and a run of those gives away much of a text. Binary HTTP allows padding
only after a message's end.

| Option | Why not |
|---|---|
| Comments in the event stream | Only for one media type, and the wallet would have to tell our comments from the backend's |
| A framing of our own inside the body | Other clients of Oblivious HTTP would need code for it |
| Empty chunks, or HTTP/2 padding | The relay sees through both |
| **Lengths written wider than they need be** | Chosen. A byte of content can take up to nine, and every decoder reads it unchanged |

Its limit is that a piece can grow only ninefold, so those under about 30 bytes fall into smaller classes.

My first rule rounded each piece up to 256 bytes. Events are a fixed frame plus a token, so whenever the frame ends just below a step,
every event shows whether its token is short or long. The size is now kept for as long as pieces fit it, and is chosen with 96 bytes to
spare. The test tries every frame from 40 to 400 bytes and wants one size for tokens of 1 to 60.

## Where the keys live

All gateways must open the same key, it must be signed by something that a wallet has pinned, and it must be on no disk.

| Option | Why not |
|---|---|
| Derived from a seed in the gateway's bundle | A stolen bundle would open every recorded call |
| A key for each gateway | Wallets would differ by key, and a relay could not move a call to another gateway |
| In the ledger's log | The log is a disk |
| Only the public half in the log | A second path for the private half is needed anyway, and the log would then say nothing new |
| **In the ledger nodes' memory, copied among them** | Chosen. Losing all of them costs a new key |

The period follows from the epoch's length, which the deployment's id pins. As a setting, a provider could have made it a second, and
each key would then mark the few wallets that fetched it.

Prices had no signature, and a relay must not be able to change them. The head key is the only pinned key that signs documents, but
gateways load prices by themselves and must not hold it. So each period's secret also has a signing key for prices. Sending the table
through the ledger would have stopped price changes while the ledger is down, and hidden gateways whose tables differ.

Wallets do not insist that numbers rise. That rule is what let one head from the future mark a wallet for good.

## A key's last epoch

A relay that had stolen one key could offer it for ever, and read the calls of wallets that used no other relay. R4 asks that no call stops while the ledger is down, so a key cannot simply expire.

| Option | Why not |
|---|---|
| A date, held against the wallet's clock | An outage longer than the date stops every call, and so does a wrong clock |
| The current key's number in each head | It would bound a theft to hours. But 0.2.0 wallets read heads, and a head changes only with a root or an epoch |
| A signed list of newer keys | The relay withholds it, and nothing else depends on it |
| **The last epoch of the key, signed with it** | Taken |

Heads are the one thing that a relay cannot withhold for long, since gateways refuse a spend of a past epoch. And epochs stand still exactly when keys do. The bound is coarse: up to three days
with daily epochs, one of them because a new generation can cut an epoch short. So a running wallet also reports a key that has not turned in three periods. It does not stop, since that is what an outage looks like.
