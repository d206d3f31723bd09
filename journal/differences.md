# Events as differences

## The problem

A chat's answer of about 1.5 kB of text took 98 kB on each hop: 200 bytes of JSON around each token, and padding on top. At the target that is 200 Gbit/s from the gateways, and as much again from the relays.
Both also encrypt all of it, the gateway twice.

Compressing before encrypting is how CRIME and BREACH work, and R6 promises that sizes do not show tokens. So the question was which compression leaves the sizes alone.

## The options

| Design | |
|---|---|
| zstd or deflate over the stream | A size then depends on how much text has been seen before, which is the attack. Each stream would also hold a window |
| Each event as its changes from an earlier one, with the code padded as plain pieces are. This was the prototype, and gave about 25 kB | A token that equals the earlier one costs nothing. Worse, the rule that a size is kept while pieces fill a third of it fails at 20 bytes in 128, so each token's side of a step would show |
| The same, where a value that has once changed is always sent | Still shows whether the first two tokens are equal, and needs a history |
| **A form that follows from one event alone, and a size that follows from the plain size** | Chosen |

## The argument

1. **No text is compared.** A form has punctuation, members' names, eighteen listed values such as `id`, and the first digits of `created`. Any other string or number is sent whole, so an unknown member is safe.
   Only forms are compared, and only with the one before in the same reply. An event has none if a token could shape it: log probabilities have tokens as names, and a list of bytes is as long as its token.
   Nor has half an event, where text could pass for punctuation, or an event without `delta` or `choices`, such as a tool's result.
2. **A piece has one of two sizes,** the one that it had before or a small one that is a function of that. So a relay learns what it did before, and one bit: whether the piece fitted.
3. **That bit does not depend on usual tokens.** The small size is 96 bytes and an eighth of the rest, and what is not text takes 4 to 20 bytes of an event. So 96 bytes of text always fit.
   Where the form changes, the piece is judged as if it had 96 bytes of text. When longer text does not fit, the room doubles for the rest of the reply, so that happens a few times at most.

So sizes show no more than before, with these exceptions. What is new for a relay is a change of form that takes over about 30 bytes, such as the start of a tool call, is one large piece among small ones. Before, it showed only if the event grew by about 100 bytes. A switch from reasoning to text is usually below that.
Text of 96 to 220 bytes in one piece now shows once, where it showed before only for some lengths of the JSON around it. The gateway and the relay can also tell a wallet that asks from one of an earlier release.

`crates/seal/tests/differences.rs` draws chats in five servers' manners, and requires that two with the same plain sizes have the same new sizes. It found a leak in my first code: a string of 64 bytes has a wider length, which counted as form and tipped some pieces.
A second model reviewed the code and this argument. It had the reader's wait for an unfinished record bounded, and the holes' own bytes put into the tests.

## Asking

The request has a trailer, and the reply another first byte. A header would have counted against a request's limits, and a reply's header could come from a backend. Gateways of the release before read trailers and drop them.
All of it lies inside `crates/seal`, so every wallet and the lab got it with no change, and a resumed or parked answer is coded afresh from its offset.

## What it saves

Sealed bytes of about 345 events in 100 pieces, as a crowded gateway sends them, and of 310 events one by one. The tokens are prose, code, escapes and other scripts. These are counts from that test.

| In the manner of | Gathered: plain | As differences | One by one: plain | As differences |
|---|--:|--:|--:|--:|
| vLLM, llama.cpp | 102,920 | 23,092 | 124,620 | 46,752 |
| OpenAI's chat | 140,424 | 27,892 | 164,300 | 51,824 |
| Anthropic | 65,032 | 18,256 | 84,940 | 45,388 |
| The responses API | 114,952 | 24,596 | 124,620 | 46,752 |

So it is 0.20 to 0.28 under load. An idle gateway gets 0.32 to 0.53, since each piece keeps its 96 spare bytes and a tag.
