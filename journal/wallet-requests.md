# What the wallet may change in a request

## The problem

0.2.0 kept a list of about seventy fields and removed the rest, with one line on stderr that no app shows. Requests replayed from other gateways' bug
reports lost `dry_multiplier`, `mirostat`, `enable_thinking` and `max_new_tokens`, came back with status 200, and were paid for. llama.cpp gave another
answer, and a cap of 20 became 4,096. In the other direction a list of headers to withhold let `Link`, `Refresh` and `ETag` through.

## Fields

| Option | Why not |
|---|---|
| Remove unknown fields | The fault above |
| Pass unknown fields | Clients add session ids under new names. Codex CLI now sends `client_metadata`, which no SDK that we read has |
| Let the price table list them | The provider writes it. So a route's `allow` can admit an unknown field, and never one that is known to identify |
| Refuse all unknown fields | Most new fields are switches, and each would stop an app for one bit of difference |
| **Three classes, with unknown booleans kept** | Chosen. A refusal names the field and both flags |

One list serves all dialects, because servers that copy an API borrow fields from the others, and a field that is harmless in one is
harmless in all. The vendors' names were read from `openai` 3.77 and `anthropic` 2.25. Anthropic's `diagnostics` holds the last reply's id and changes no
answer, so it is removed. `billing_policy` and `storage_routing` both identify and act, so they stay unknown.

## JSON-RPC ids

A client's counter orders its requests and links them. Random ids would do, but numbering from 1 gives every wallet the same bytes. The reply is spliced at
the ids' offsets, since parsing and printing it would round the 256-bit numbers that some chains return. Only `json-rpc` routes are renumbered. Going by the
body's shape would stop a provider from relabelling the route, but would alter a document that merely looks like a call, and a relabelling shows to everyone.

## Prices

Comparing the reserve with an earlier one misses a rise in any rate but the dearest, and comparing whole tables stops every call when one unused model
changes. So a request is quoted under both tables and compared rate by rate. That also catches a model that moves under `*`. A request that the accepted
table cannot price is measured against the first table that could, which is stored too: otherwise a new route could rise without end. Refusing renewals would
let a provider make credit expire by raising its fee, so they go on up to a cent.

## Real clients

Each ran with only a base URL and a key, in a network namespace that had nothing but loopback, against `dev --backend` and a stub backend.

| Client | Result |
|---|---|
| Claude Code 2.1.358 | Served. `metadata` was removed |
| Codex CLI 0.177.4 | Served. `client_metadata` and `prompt_cache_key` were removed. It first asked for a WebSocket, and retried our 404 five times in seven seconds. Status 426 ends that at once |
| The same with a model that it has no entry for | Adds `web_search`, which is refused with the flag that turns it off |
| `langchain-openai` 1.8.11, 1,000 documents | Served. Its tokenizer's vocabulary needs a download, so bytes stood for tokens |

Codex CLI puts an id with a time in it on every input item, and both agents put the working directory in the prompt. The wallet leaves prompts alone, so their sessions can be linked.
