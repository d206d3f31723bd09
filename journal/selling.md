# Selling by the unit, listed headers, and state in JSON-RPC

## The problem

With a price for each call, one second of audio cost what 750 did, and ten images what one did. A job API lost its `Location`, speech with a
`Content-Length` was held until its last byte (1,852 ms against 25), and with two Ethereum nodes half of a filter's polls missed.

## Finding the units without holding the reply

| Option | Why not |
|---|---|
| Read the reply whole, as for a chat | Nothing would flow, and ten images are tens of megabytes for each open call |
| Pass it on and keep a copy | The same memory. It also needs one reader for JSON, one for JSON lines and one for events |
| **Follow the JSON as it passes, keeping only the current pointer** | Chosen. One reader of 170 lines serves all three, in a few hundred bytes. A property test holds it against `serde_json` |

A reply that flows cannot carry its ticket in the head, so the ticket is a trailer. Wallets already took those. A caller that takes none still gets JSON whole,
since half a document is of no use to it and its ticket is.

A short reply that broke off used to cost the base fee, because it was held. To keep that, such a reply is now settled at its end. That opened a trick:
read slowly until the backend gives up, and keep nine images of ten for the base fee. Reading the backend ahead of the caller would close it, at the cost of the memory above. So
the gateway adds up how long the caller has held it back, and past 5 s a break is no longer the backend's fault.

In HTTP/2 a trailer can follow a declared length. The gateway took such a body as finished at its last byte, and would have missed the report.

## What a request fixes

I first planned one setting, which would count a number's value or a string's characters. Then `"n": "9"` is one character to us and nine images to a lenient
backend. So there are two settings, and each refuses the other's type.

| A bound for a transcription | Why not |
|---|---|
| The file's bytes, at the lowest bit rate | It is no bound. FLAC holds an hour of silence in a few kilobytes, and the provider would bear the difference |
| The length in the file's header | A parser for each format on the unpaid path, and a header can lie |
| **`max_units`** | Chosen. The sample's hour holds $0.36 for the length of one call |

OpenAI's `text`, `srt` and `vtt` replies have no duration, so by the rule for a missing report they would be free to anyone who knew. The gateway could ask for
`verbose_json` and write the subtitles itself, but not every model has that format, and the answer would no longer be the backend's. They are refused unless the operator allows them.

One `unit_price` would sell a large image of the dearest model for the price of a small one, hence `variants`. The table of models was no place for them: it has no sizes or qualities, and 0.2.0 reads it.

A form's boundary is in a header, which quotes never saw. Passing the header in would let it disagree with the body. The boundary is read from the body's first line, and the gateway writes the header to match.

## Headers

| How the digest knows which headers count | Why not |
|---|---|
| The wallet names them in a header of its own | It would survive a change of the list. But whoever sends a spend from `sign` would have to add that header |
| All headers | Every client and balancer adds some |
| **Those that the route lists, if present, after the body** | Chosen. A request without any keeps its digest, so 0.2.0 still pays. Shortening a list fails calls for up to a minute |

curl adds `Accept: */*`. Listing `accept` would then have broken every script that signs a request and sends it with curl, so that value counts as absent.

A fixed list of harmless headers would be the safest rule for the wallet, and would make the feature useless for an API with a header of its own. What is known
to identify is dropped whatever the provider says. The question is what to do with an unknown name that the route lists.

| Option | Why not |
|---|---|
| Send it, with a note on stderr | The first rule. A [review](review-money-and-leaks.md) found session headers that the patterns missed, and the next app will have others. Nobody reads a proxy's stderr |
| Send it if it is short, or spelled like words | `jsmith` and `anns-laptop` are both |
| Let the route list the values that it takes | The provider would list its users' names |
| **Send it if it is a few words of the wallet's own list, with four digits or a date** | Chosen. Versions, page sizes and formats pass. Cursors, idempotency keys and an API's own words now need `--allow-header` |

Four digits allow a page of 1,000. They also allow a small customer number under a name that the patterns miss, which the threat model lists.

For `Location` I considered turning any URL whose path has a price into that path. A CDN's URL with the same path would then go to the wrong server. The gateway shortens its backend's URLs, the wallet those of its gateways, and the rest are dropped.

A 303 was a failure, at the base fee. With `Location` passing, every job of such an API would have been nearly free, so it is a success on routes that list that header.

## State in JSON-RPC

| Option | Why not |
|---|---|
| A cookie or a session header | It names the caller |
| Hash the filter's id | The node picks the id after the gateway has picked the node |
| Write the node's number into each id | It would spread the load. But the gateway must know where each method keeps its ids, and rewrite both directions |
| Ask every node | A paid call would run more than once |
| **The first server that is up, by address** | Chosen. Gateways agree without a word between them |

Calls that fail in a row do not move it, as they move other calls, since any user could then make everyone's filters vanish. Ethereum's filter methods are the default, because an operator
who does not know of the setting is the one who would be bitten.

## Two wrong bills

A 401 cost the base fee, though no caller can send the backend a key. It now costs nothing, as a call that reaches no backend does. A 403 is harder: vendors use it for a key without
permission, and some for a prompt that moderation refuses. Telling them apart means reading each vendor's messages. The rules err in the caller's favour, so it is free too. A caller who can provoke a 403
gets calls that do no work for no fee, and each still costs it a proof. They are counted as `misconfigured`.

A Brotli or zstd reply that nobody asked for had no readable usage, so it counted as failed. It was still passed on, unmetered and unsearched for the key: an app that could unpack it had its answer for the base fee,
and any other paid that for nothing. Refusing it for free would have been less code, but would have left the provider unable to sell. Both are now unpacked, by the library that also does gzip. An encoding that is still unknown costs nothing.

## What it costs a chat

The headers that a route may list are read before the route is known, so they must be kept for every request. As a further pass over the head, that cost 100 ns a call
(413 to 517). One pass for all of a request's headers won it back. A chat's head now takes 420 ns against 430 before, and its quote 1,385 against 1,365. These are the best of 5,000 alternating
rounds of 100 on a very busy machine, where runs differed by up to 45 ns, and a whole call costs over 200,000.
