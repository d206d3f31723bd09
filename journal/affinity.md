# Keeping a conversation on its server

## The problem

Each call went to the least busy server. With four servers that each keep their own state, a 30-turn agent paid 1.9 times as much for its input, and most calls with `previous_response_id` failed.
Gateways share nothing, and must learn no link from whatever fixes this.

## Which server

A model in Python, with 48 gateways and 64 servers, compared these:

| | Turns on the same server | Busiest over mean | With 30% on one salt |
|---|---:|---:|---:|
| Least busy | 2% | 1.2 | 1.2 |
| A hash of the salt | 100% | 1.5 | 20.6 |
| The hash, with a bound on each gateway's own load | 27% | 1.3 | 1.7 |
| **The first `1 + 4n` by the hash** | 100% | 1.5 | 1.5 |

Routing by the prompt's start would take a guesser to the victim's cache, and a salt for each wallet is a pseudonym.

The same simulation then ran the real code. The hard case is not the busiest salt but one with 3 to 5% of the calls, of which each gateway sees about one at a time and often none.

| Busiest over mean, by the share of one salt | 1% | 3% | 5% | 30% |
|---|---:|---:|---:|---:|
| Ties go to the first in the order | 1.55 | 1.76 | | |
| The same, and a salt that overlapped three times is not alone for 30 s | 1.53 | 1.62 | 1.75 | |
| Ties are drawn | 1.54 | 1.67 | 1.66 | 1.42 |
| **Both** | 1.51 | 1.50 | 1.59 | 1.42 |

Breaking ties by the order looked kinder to the cache. But a gateway sees most servers as idle, so all 48 chose the same one.

Wallets salt every model call, so the hash also replaced "least busy" for lone calls, and a frozen server would have kept its full share. A server is therefore passed over once it has four deviations more than
the others' mean, plus three. Chance almost never gets there, which is what sank the tighter bound in the first table.

A shared cache needs no salt to keep callers apart, but it still lives on one server. So wallets now send one there too, and the gateway takes it out.

## A prompt that grows without its answers

The wallet reused a salt only for a request that repeats a prompt and its answer. An app that only appends messages got a fresh salt each turn: 82% cached, against 95%.
Reusing it for any longer prompt would link two conversations that begin alike. It is now reused if the request repeats a whole earlier one and both have the same `prompt_cache_key`, by which the app asks for just that. The key itself is still not sent.

## Ids

| Option | Against |
|---|---|
| Send everything with state to one server, as filters were | That server carries it all, and adding one could move everything |
| Ask each server until one knows the id | Ids that count from 1 exist on all of them |
| The wallet remembers which salt made which id | A provider that gives two conversations one id learns from the next salt whether one wallet has both. It also finds no server after the pool has changed |
| Encrypt the whole id | Clients check prefixes such as `resp_`, and the reply would have to be held until the id is whole |
| **Append an encrypted tag** | Ids are 31 or 63 characters longer |

- The design refused ids with no tag. Users hold such ids from earlier releases and from a pool of one, and 0.3.1's manual lets them be used. They go to the first server. So a backend whose ids can be guessed is as open as it was.
- Tags come off before the quote. Taken off after it, a tagged key or model name could have made the backend run something else than was priced.
- A call for a server that has left is claimed and settled at zero. Refused before its claim, it would leave the wallet a spend to cancel, for the base fee.
- Items get tags because some SDKs send `item_reference` in place of the item. Others send the item with its id, so there a lost server is no error.
- A reply's declared length is not passed on once tags may lengthen it. A wallet would have taken the reply for whole too early.

## Filters and long batches

Once filters are spread, a client's batch of polls names several servers. So the gateway can send one request in parts, and that also ends the refusal of viem's default batches of up to 1,000 calls.
Raising `max_batch` would have sent backends ten times what their operators had allowed. Splitting in the wallet would have cost a proof and a base fee for each part.
Parts go one after another, which keeps the order of transactions and needs one connection.

## Results

Twelve agents on four and then five servers, through three gateways and beside one busy salt:

| | Turns that failed | Bill over one server's |
|---|---:|---:|
| Before | 67 of 192 | 1.67, for the rest |
| After | 0 | 1.05 |

316 recorded exchanges with real vendors, replayed through a pool of three, had the same bills and the same requests as before, and the same replies but for their tags.
