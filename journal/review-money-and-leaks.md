# An independent check of generations, payouts and units

A model that wrote none of it read the bridge, generations, payouts, routes that sell by the unit, and the newer parts of the wallet and the relay. It looked for money
that is minted, lost or stranded, and then for anything that tells wallets apart. This is not an outside audit. It was mostly reading, with no load and no fault runs.
It fixed four faults itself, and another model then [read those fixes](#a-second-reading-of-the-fixes).

## What was wrong

| Fault, and how it was confirmed | Fix | Test |
|---|---|---|
| **Images were nearly free.** A request's `n` caps the charge, and any number above 0 passed. The sample table quoted `"n": 0.000001` at 40 nano-dollars in place of $0.04, and stable-diffusion.cpp's source reads that as one image. A backend that stops at an exponent, or takes `[9]` for 9, gives ten for one | A request's units are at least 1 and have no exponent. `n` is whole, and no list | `a_request_that_could_use_more_than_it_seems_to_is_refused` |
| **A provider could collect session ids by listing a header.** The wallet sent Codex's `x-codex-turn-metadata`, and `x-codex-turn-state`, which returns whatever the server put in it. Also, `page` or `cursor` in a name excused every other word, so `x-page-user-id` passed | Coding agents' headers and more words count as tags. Only `id`, `key` and `token` can be excused | The two in `meter/src/dialect/headers.rs` |
| **A restore could invent a switch.** It applies the end of a killed node's log, which may hold a switch that no majority took. If the cluster had gone past that epoch without it, deposits spent since then would be good again under the new store key. By reading: it takes a leader that dies in mid-`rotate`, and a later restore from that very node | Such an entry is left out, unless a later one shows that it was committed. Store nodes bring back a true switch, as they do for an older backup | `a_switch_at_the_end_of_a_log_counts_only_if…`, which tests the choice of entries and not a whole restore |
| One relay that altered a proving key failed a crossing's call with a final error, although another relay had the right key. The test failed so | A wrong hash counts against that source, and the next is asked | `an_altered_proving_key_is_fetched_from_another_source` |

Rounding a request's units up, in place of refusing them, would have changed what a missing report costs. For headers, sending none that is unknown would be the safe rule, and
[was turned down](selling.md#headers) for APIs that have their own. An unknown one is now judged by its value.

## A second reading of the fixes

| Fix | Result |
|---|---|
| Units | One gap. The test for "at least 1" came after rounding to millionths, so `0.9999999` passed, and a backend that cuts the fraction off would take it for 0, its own default. The spelling now decides, and the same test has that case |
| Headers | Right as far as names go, but no list of names can be complete. Unknown headers are now [judged by their values](selling.md#headers) |
| The restore | It holds. `Hurry` is proposed only after its switch was read back as committed. The code takes it as proof for every earlier notice, so one that a second `rotate` proposed between the two would be kept without proof. No test runs a whole restore from such a log |
| The proving key | It holds. The hash is checked for each source before anything is parsed, and a miss moves on to the next |

## A 401 that a caller provokes

Any 401 used to count against its server and raise the alert for a refused key. Leaving that to the health check would have lost the alert, since `/health` seldom needs a key. Trusting a good answer from
`/v1/models` would have lost it wherever that path is open. So the check asks for that path with the key and without, and overrules the calls only if the key makes the difference. A 403 never counted.

## What held

| Part | What was looked for |
|---|---|
| The bridge (K5, K6) | A second reading of a leaf, a second gate, a transfer that counts both at a gate and in its own generation, and a gate that is spent under both statements. The last has one nullifier and one store key |
| Admission (K3, K4) | A floor or epoch on the wrong side of a switch, a built-in path that reaches a backend, and a signature that misses the check of the epoch |
| Later seeds and trapdoors | Each is a hash of the authority's key and its own label, so one gives no other, and extending a hash gives no label. A bundle has only the seeds that were released. No two setups share a trapdoor. Whoever has `secrets/` can forge proofs in every later generation |
| Vouchers (W1 to W3, W5) | A served call that is cashed, two payees for one id, a refund before the id is closed, and a lapse that races a redemption or a restore |
| Crossing and withdrawing | A gate that is used by part of the money, a split in an ended generation, and a payout of a ticket that was seen with a request |
| One call, one ticket (C13) | A way from a spend that a relay holds to another ticket, or to "not run". The lane's lease lasts from the first offer to the verdict, and every other exit says that the call may have run |
| The relay's budget and splicing | Bytes that overtake earlier ones, pass a window, reach another caller or go uncounted, and locks taken in both orders. Data is spliced only while the stream's task holds none |
| Proofs made ahead, background lanes, rounds, notices and keys in the relay's cache, figures by model, the checkout link | Nothing beyond what the [threat model](../docs/threat-model.md) lists. A prepared proof is used once, and the relay never fetches because a wallet asked |

## What remains

| | With default settings? |
|---|---|
| A transcription that reports no seconds costs only the base fee, and the caller picks the model and format. The sample's route has one `unit_price`, so it sells them all. The manual now says to use `variants` | Yes, if the backend has such a model or format |
| An unknown header that a route lists is sent only if its value is [plain](../docs/sell/other-apis.md#headers): known words, and four digits or a date. That can still show an app's version or settings, and tags a user whose app keeps or echoes so small a number or a date. Up to 32 such headers add up. `accept`, `range` and `content-range` pass with any value | Yes, against a hostile provider, with such an app |
| A voucher that billing turns down stays locked, and one that lapses after the credit's lifetime is lost. The manual now gives billing a way to return it as credit | Only once payouts are on |
| A redemption whose answer is lost, then a rotation and a restore before billing tries again, can cost one wallet [its payout](payouts.md#the-ledger). Closing it would need the restored ledger to know which refunds gateways signed, and nothing records that | No: it takes a lost ledger within billing's time to retry |
| A caller who can provoke a 401 or 403 pays nothing. He gets that error's text at most, such as a moderation verdict, for one proof. Only on a backend that needs no key for `GET /v1/models` does a 401 also count against that server's rank and raise the alert for a refused key, and only if no good reply follows before the next check | Yes, but no work is sold |
| `request_units` takes a number or a list, and the gateway cannot know which the backend expects. One that reads `[600]` as 600 sells it for one unit | Only on such a route and backend |
| A thief with an old key can use up a relay's 500 spends a second of an ended generation at a gateway, and so slow honest crossings. Each takes him a true proof | Only after a theft |
| A relay keeps every announced proving key outside its budget, and a provider can announce 250 generations | Only against a hostile provider |
| If a restore leaves out a true planned switch whose epoch the same log then reaches, and is given only heads from before it, it can sign a head in the old generation. Every shard is still shut, but a wallet that sees that head halts until it is repaired | No: all of that within a log's unsynced end |
