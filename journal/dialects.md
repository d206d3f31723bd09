# Reading what real servers send, and refusing by cost

## The problem

Of 1,135 recorded exchanges with real vendors, 0.2.0 billed 54 wrongly. Its lists of fields, caps and events lay in seven
files. Each API now has one module, and the rest of the meter knows only a `Dialect`.

## A reader that never gives up

Usage was read into `serde` structs. One member of an unexpected type anywhere in them, a repeated key, or Python's `-Infinity` in a
logprob lost the whole usage, and the call was billed by estimate.

| Option | Why not |
|---|---|
| `serde_json::Value` | It still refuses `NaN` and half a surrogate pair, and builds a tree of a 78 MiB embeddings reply |
| Raw values in structs | Still strict about the JSON as a whole |
| **Step over members by their brackets and quotes** | Chosen. About 100 lines, with no allocation, and it gives the byte ranges needed to take a member out |

Requests are still read strictly, since there a second reading is an attack.

An event is first glanced at, colon by colon, for the keys that matter. I first let any `error` key in a chunk fail the stream. Azure's content
filter puts one inside a healthy choice, which would have made such calls free, so the structure is now checked whenever the glance finds one.

## Refusing by cost

Lists of dear values went stale: `priority` was refused and `fast` passed. Open-ended values now have a list of the free ones. The same
change made tools that the client runs free, without which Codex CLI could not start. Tool search runs on the server but has no fee, so it
passes. In the recordings it raised a call's input to 2.6 times the request's bytes, hence the threefold reserve.

Patterns in `methods`, such as `debug_*`, are refused and not supported. `v1/prices` could not state them, and a reserve that it justifies must be
accepted, so anyone could have paid the `*` price.

## Reserves for images

Tokens go by pixels, and a few bytes of WebP can hold any number of them, so no function of the bytes is a true bound. Reading each format's header would
put image parsers on the unpaid path. An image reserves a token a byte, between a quarter of `image_tokens` and all of it. A 3-byte image fell from 200,000 tokens to 4,096.
A blank image of many pixels can cost the provider up to four times its reserve, and tells its sender nothing.

## A cap that fits

vLLM refuses a request whose prompt and cap exceed its context, and we know only an upper bound of the prompt. A cap from a likely length would
fail on dense text. So a cap is added only when it is sure to fit. Otherwise none is sent, and the reserve covers a full context of output.

## Two reserve rules

A 0.2.0 wallet reserves by the old rule, which is sometimes lower than the new. Accepting the lower of the two for the same request would let anyone
send an uncapped request on a reserve for 4,096 tokens. So the gateway quotes again by the old rule, and that quote writes the old cap.

## What the glance costs

Looking at every colon of every chunk cost 390 ns an event against the old meter's 56, or 54 µs on a stream of 160 events, which is a tenth of a call.
A chunk of plain text is now told by three substring searches, and costs about 140 ns. One with running counts is read in full, for about 1.1 µs (the old meter: 0.75).
These are the best of 3,000 runs on a very busy machine.

## Replaying the recordings

316 exchanges from pydantic-ai's test recordings went through a wallet's proxy and a mock backend. A separate script worked out each bill.

| | Served | Same events | Right bill | Refused |
|---|---|---|---|---|
| 0.2.0 | 265 | 264 | 249 | 51 |
| Now | 301 | 301 | 301 | 15 |
| Now, with the wallet of 0.2.0 | 265 | 265 | 265 | 51 |

Of the 15, 13 ask for code execution, a web or file search, or an advisor model. One names an MCP server, whose tokens nothing bounds. One is a `background` call
without a stream, whose reply has no usage.

One reply stopped the script: OpenRouter counted 2,161 of 2,168 tokens as both written to Gemini's cache and read from it. I had let the read win. Its own `cost`
came out exactly only with both rates, so the script and the meter now charge both.
