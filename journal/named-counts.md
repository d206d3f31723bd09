# Billing what a report names

## The problem

A model that tested the meter sent it reports in the shapes of the vendors' current SDKs, and streams in small pieces.

| Case | Due | Billed |
|---|--:|--:|
| 9,000 tokens written to Bedrock's cache, counted only in the total | $0.034951 | $0.136201 |
| 9,000 tokens of Gemini's tool results | $0.028201 | $0.136201 |
| 9,000 tokens kept for 12 hours at OpenAI | $0.055201 | $0.034951 |
| Counts only in Bedrock's last event | $0.034951 | $0.001201 |
| 200 tokens sent letter by letter, under a cap of 500 | $0.003031 | The whole cap, and cut at 578 letters |

The reader knew a list of exact names, and took whatever else the total had for reasoning. The stream's meter took each event for a token.

## Counts

| Option | Result |
|---|---|
| Add the four names | Mends these cases. The next spelling is billed as output again |
| Bill all of an unexplained rest as input | Gemini's chat API and some proxies have reasoning only in the total, so most of such a call would be given away |
| **Fold each name, give it a class, and let the total say what comes on top** | One table serves snake and camel case. A rest is output only if the report does not count its reasoning |

A lifetime is read from its name, as `ttl_12h_tokens` or `1h`, so a new one needs no code. The names were checked against openai 3.80.0, anthropic 2.25.0, google-genai 3.13.0, mistralai 3.14.0,
groq 1.8.1 and botocore 1.45.16. That added Mistral's `connector_tokens`, Bedrock's `cacheDetails` and Gemini's audio.

## Events

Cutting a stream needs a count that is never too high, and an estimate needs one that is close. No single count is both.

- The cut goes by words, or by 16 letters where there are no spaces. A backend that ignores its cap can so run 16 times over it in Chinese. The provider bears that, where the caller used to.
- The estimate still takes an event for a token, and joins only single letters. The first version joined any short pieces of a word. It billed "Hi", "Hi" as one token, and would have given away much of a stream of code.

## What it costs

One pass over each event's text, which is a few bytes, and 24 bytes of state for a stream.

## One reader of lines

Four places each told an event's lines apart in their own way, and now share `events::Line`. The walker of JSON keeps its own test for `data:`, since it must follow an event of any size and holds none.
