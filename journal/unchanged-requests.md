# A backend gets what the app said

## The problem

[Each prompt began with a line](cache-salts.md) unless the operator chose otherwise, and a request with no cap got 4,096. Both were safe on paper. With SmolLM2-135M on llama.cpp, 5 of 40 answers to "hi" began with `[ref`,
temperature 0 gave three answers, and 36 tokens were billed as 61. The line also broke Claude's signed thinking after a restart of the proxy, and the cap ended Codex sessions at their first compaction.

## One setting for the server

`server` sets the cache's method, the counts, and whether a stop cancels. The gateway publishes what follows from it, so older wallets need not know it.

| Server | Way | How that is known |
|---|---|---|
| vLLM | `cache_salt` | Its pull requests 20981 and 49498. Not run |
| SGLang | `cache_salt`, but its messages API has no such field | Its source. Not run |
| llama.cpp | `cache_prompt: false` | Run, with build 9222 |
| Anthropic | No `cache_control` | Its SDK |
| OpenAI | The mode `explicit` with no breakpoint, from GPT-5.6 on | Its SDK. What an older model does with that is not known, so it is no default |

**A wrong guess.** The switch was expected to work on all of llama.cpp's APIs. On `/v1/messages` a second call read 31 of its 32 tokens from the cache with `cache_prompt: false`, since that API copies only a few fields.
Refusing there would shut Claude Code out, and sharing is never allowed. So those calls keep the line, until the operator turns the cache off at the server and says `none`.

`provision` asks about a model with no method, and goes on. A refusal would also stop a renewal of certificates for every older price file, whose behaviour is safe.

## Keeping the line for signed thinking

| Option | Against |
|---|---|
| Derive the salt from the wallet's secret and the first exchange | The first turn has no answer yet, and its signature covers the line. From the prompt alone, two chats that begin with "hi" are linked |
| Keep the wallet's turns on disk | It stores hashes of prompts, and fails after an edit or on a second device |
| **Tag each signature with the encrypted salt** | A transcript cannot be sent straight to the vendor afterwards |

The tag needs no state, and links nothing that the signature did not. Gateways of the release before already take tags off any value of a model's request, and use their salt.

## The first tool's name

Some templates write a tool's name before its description, so a cache of short prefixes confirmed that name. Refusing tools until the operator declares a long prefix would break every agent under an older price file.
So a tool named after the hash goes first instead. A model could call it, which is why a declaration removes it.

## The cap

A reserve is rounded up to a tier, of up to three times the price. The gateway now spends that room on the cap. Raising the default to 32,768 would have locked eight times the money for every short chat.
A vendor refuses a cap past its model's limit, so an unknown limit is taken for 16,384. Sending no cap for a compaction would reserve $6 at $15 a million, where OpenAI's least cap of 20,000 reserves $0.30.

## What passes

The wallet judged only top-level fields. It now walks settings, messages and tools with the names from the vendors' SDKs, and leaves schemas, arguments and results alone.
What a model wrote is judged only at its top, since vendors add fields there weekly and some are signed. Another API's query is its request, so no list of what may pass can work there, and only keys are removed.

## Pings

Tomcat closed a connection at its twelfth ping, 240 s into a job. A connection with calls is now pinged once in five minutes. TCP's own probes keep a balancer from forgetting it.

## With real programs

| Run | Result |
|---|---|
| SmolLM2-135M on llama.cpp, ten paid chats at temperature 0 | One answer, the same as without the gateway, for 31 tokens of input and none from the cache |
| The same with no cap, in a context of 8,192 | A cap of 7,082 |
| A stream of the responses API, stopped after 10 of 300 tokens | The server was free within 0.2 s, after 11. The estimate left out the template's tokens |
| Claude Code 2.1.361 and Codex CLI 0.183.0, with the simulated backend and the line | Both finished, the first with a call of a tool. Codex has a turn's id and time on every item, which used to pass and is now removed |
| 316 recorded exchanges with vendors, before and after | The same status, charge and length of reply for each |

No real vendor was in reach, so signed thinking and compaction were tried only with mocks.

## What it costs

No round trip. A signature grows by 63 bytes, and the tool that goes first has about 130. A chat that gets the line has its reply walked once more, for signatures. The wallet reads a model's request once more at each depth. None of this was timed.
