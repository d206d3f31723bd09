# An independent check of sealed calls

A model that wrote none of it read the seal, the HTTP/2 crate, the relay, the gateway's sealed front, the ledger's keys and the wallet's way
through relays, against R1 to R7 and the five promises. It is not an outside audit. It found nine faults, and fixed them itself, so nobody else has checked
those fixes. None touched money. The arithmetic of X25519 on IFMA was not read: it rests on its tests against aws-lc.

## What was wrong

| Rule | Fault, and how it was confirmed | Fix | Test |
|---|---|---|---|
| R4 | **Keys were not erased.** Every type that held one wiped itself, but the ring crossed links as a plain message. After six turns, one gateway of two and all three ledger nodes still had the very first key whole in their memory, up to six copies of it | The ring travels wrapped to a one-time key of the asker's | `privacy erasure` |
| R5 | **A provider could still give one wallet its own root.** A refusal as stale or underpaid made a running wallet fetch heads at once, while all others waited for the schedule, and a relay passes a new root on within 100 ms. Eight refusals brought eight fetches in two periods | No refusal fetches heads. A stale call waits for the schedule | `no_refusal_brings_on_a_fetch_of_heads` |
| R5 | The next key by number was accepted however soon it came, so behind a relay with no cache each fetch could get its own key unnoticed. By reading | The key before the last must lead to the new one too | `keys_that_turn_too_fast_are_noticed…` |
| R3 | `init` shows the provider an address, and takes a list of relays from it. One with a higher number than everyone's was kept for good, in silence | A relay that shows an older list is reported | `a_list_of_relays_that_the_provider_made…` |
| R5 | Prices were fetched a minute after the last time, so each running wallet had its own lasting place in the minute. By reading | At the start of the clock's minute | None: it would take minutes |
| P2 | The age of heads was on a clock that stops while a laptop sleeps, so its first spend named a root from before. By reading | The clock that counts sleep | None: a test cannot put the machine to sleep |
| R7 | One byte of HPACK can name 4 KiB. A head was bounded and their sum was not: 228 kB took 400 MB and 0.6 s of one thread | Servers ask for no table, and allow 512 KiB from it for requests that left earlier | `a_peer_cannot_make_a_server_hold_much_for_little` |
| R7 | A peer that sent pings and read nothing held 8 MB a connection, where a gateway counts 768 KiB | It is cut off at 384 KiB, and 1 KiB for each open stream | The same |
| R7 | Unread replies held 500 KiB on a relay's connection, and one address could have 62,500 of those: 30 GB. Measured on 100 | An address has at most 4,096 connections | `connections_and_open_requests_are_few…` |

### Erasing

| Option | |
|---|---|
| Wipe each buffer on the way | Some are inside rustls and the framing library, and any new one would bring the fault back |
| An allocator that wipes what is freed | Every call would pay, and a buffer that is kept for reuse is never freed |
| **Wrap the ring to a key that the asker makes for one answer** | Chosen. It costs a key generation a second on each node, and the buffers see only ciphertext |

Reading the code had passed this rule. Only searching a process's memory showed the fault. The test looks for the ML-KEM half, without which nothing opens.
The X25519 half is 32 bytes that get copied across stacks, and the test does not require those to be gone. They were [erased later](bugs/old-sealing-key-stays-in-memory.md).

### A refusal as stale

| Option | |
|---|---|
| Fetch, and believe the refusal only if the root has really left the window | Heights are the provider's word, and 64 roots cost it nothing |
| Fetch before every spend until the next scheduled time | Where all others keep to the schedule, a fresh root is still a mark |
| **Wait for the schedule** | Chosen. At the default of a root in 2 s, a scheduled root is never stale. With roots under 200 ms apart and steady deposits, a call can wait up to 12.5 s |

A refusal as underpaid still fetches prices, or each honest rise would stop calls for a minute. A table for one wallet needs a rise on the way there or back, which is reported.

## What held

| Suspicion | Why it fails |
|---|---|
| The connection or stream to a gateway follows the caller | Four guessers got 487 to 535 of 1,000 right |
| A caller's headers, address or frames get through the relay | A caller that differs in all three arrives like any other |
| A wallet's tiles reach the provider | None did, while a wallet that had been away read the tree |
| Padding each event shows which side of a step a token falls on | A size is kept while events fit it: tokens of 1 to 80 bytes all travelled as 272 |
| A replayed request runs twice, or its reply reuses a key | The nullifier is spent, and each reply has its own nonce |
| A reply is cut short unnoticed, or two replies are spliced | The last chunk has its own label, and each reply its own key |
| A false outer error frees a spend or sends the wallet direct | It only puts the spend in doubt, and a relayed wallet's hops hold no gateway |
| A relay halts a wallet for good | That takes two signed heads that contradict each other. It can stop paid calls for a period by replaying old keys, which is cutting |
| A line break inside the seal reaches the backend | Sealed and direct heads pass the same check |
| Resets, endless continuations or settings exhaust a server | A reset stream counts until its work ends, and the others are limited. 200,000 random strings did not make the Huffman decoder panic |
| Sealed calls bend promises 1, 2, 4 or 5 | Behind the front there is one call path, and it begins only after the last chunk. `scan` finds no seal, key or address on any disk |
| The cache bends promise 3 | It adds 100 ms and the time to fetch tiles, and moves forwards at once |

## What remains

The [threat model](../docs/threat-model.md) has each of these. They follow from reading, and were not measured.

| | Why it stays |
|---|---|
| The provider can put a relay of its own on the public list | No wallet can tell who runs a server. `--relay` pins others |
| Roots 100 ms apart sort running wallets into 25 groups for ten seconds | A relay that showed all the same root for ten seconds would break promise 3 |
| A provider can time a wallet's round trip to its relay | A random pause before a retry was considered. But a bad chunk makes the wallet reset its stream at once, which tells the same |
| A stolen key had no date, so a relay could go on offering it | It did not stay: see [A key's last epoch](sealing.md#a-keys-last-epoch) |
| A node that is cut off keeps its keys | It cannot know that the others have moved on, and calls must outlast the ledger |
| A relay could deliver a refused spend later, so that a call ran twice on two tickets | It did not stay: see [One call, one ticket](wallet-core.md#one-call-one-ticket) |
| A relay's old heads date a deposit code back by up to 30 epochs | Epochs have no dates to check them against |
| One address could make a relay hold about 3 GB for a minute, and many addresses more | It did not stay: see [A budget of bytes](relay.md#a-budget-of-bytes) |
| Requests and answers stay in freed memory until it is used again | Wiping would cost every call |

## P2, reworded

P2 said that no connection is used twice. A wallet now keeps one to its relay, so the rule speaks of what a gateway receives, and the old wording stays for
wallets with no relay. Nothing is weakened: the gateway's connections are shared by all and drawn at random. `sealed` and `choice` would catch a mistake,
and each proves that on planted leaks. P1 now covers relays and sealing keys, and P3 says that no refusal moves the schedule.

## A second reading

The reviewer had written every fix, so another reader checked those, and the X25519 on IFMA, by reading alone. The arithmetic, the wrapped
handover of keys and the wait after a stale root were sound. Five lesser faults were found and fixed. The fourth and the fifth have tests of their own.

1. The wait for fresh heads could use up a call's time for retries, so that it failed without trying them.
2. With prices fetched on the minute, every other fetch could skip the list of relays.
3. The age of prices did not count the machine's sleep.
4. Keys that turned in quick pairs passed unreported, at four times the pace. The pace is now judged from the start of the run.
5. A connection with many open streams could still hold 16 MiB of unread answers to pings. Those are now counted by themselves.
