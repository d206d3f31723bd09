# Bounding a call's cost, and charging when nobody counted

## The problem

The wallet has to reserve before the backend runs, from the request alone, and the gateway has to
arrive at the same number. Afterwards the only trustworthy count is the backend's, which may never come.
Every choice here is from reasoning and from tests written to the vendors' formats. None was tried on paying users.

## Bounding the input

| Option | Why not |
|---|---|
| Run the model's tokenizer | The wallet would need every model's tokenizer and template, and a 10 MB prompt would be tokenized before anyone had paid |
| Bytes / 4 | Not a bound: random text comes close to a token a byte |
| The context length, always | A bound, but a one-line prompt would hold the price of 200,000 tokens, and parallel calls would empty a wallet with nothing spent |
| **A token a byte, plus the template** | Chosen. It holds about four times the true input cost, for the length of one call |

Links, files, images and stored conversations break that bound, so at first they all reserved the context
([dialects.md](dialects.md) has the finer rule). The search for
them matches keys loosely, because a false alarm only raises a reserve. My first rule for item references
was "an `id` without `content`, `name`, `function` or `output`". Writing the test showed that adding
`"name": ""` or `"content": null` hid a reference from it, so it now looks at the item's `type`.

## Making the backend read the request that was priced

We could forward only fields that we know. That breaks every new SDK feature and every vLLM extension, so
unknown fields pass, and the known ways to differ are closed one at a time: repeated keys, keys that match
loosely (Go folds case and the Kelvin sign; protobuf takes camel case), NUL in a key, numbers as strings,
the query string, and a content type that would make the body a form. The cost of this choice is that a
backend's own cost-raising switch gets through until somebody lists it. The charge is still capped by the
reserve, so the loss is the provider's, and `capped_charges_total` shows it.

The output cap is written to exactly one field. Writing all of them would need no setting, but a strict
backend refuses fields that it does not know. `max_tokens` is the default because local servers read it.

The first version compared each pair of keys by folding both. An unpaid 64 KiB request could then ask for
millions of steps on an I/O thread, so keys are now folded once.

## Hang-ups

The first release cancelled at once and guessed: a token an event, and input bytes / 4. I had turned down reading on,
because Stop would then save nothing. The guess proved far worse: see [stopped-calls.md](stopped-calls.md).

The relay first looked for a hang-up and then at the backend. If both had arrived, that billed an estimate
with the true count lying in the socket. It now reads the backend first.

## Streams

An event is searched for keys such as `"usage"`, which cannot occur inside a JSON string, where the quotes are escaped.
Only if an object follows is the event parsed, and then by structure, since a caller can make a model put
a `usage` key in a tool call's arguments.

I first treated an error event as the end of a stream, because the SDKs stop there. That dropped what
followed it, including the usage in `response.failed`. An error is now passed on like any other event.
